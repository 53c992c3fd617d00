package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestAdoptionListsThePreviousOwnerAndEndsNoLoss(t *testing.T) {
	for _, adopter := range []string{"seller", "other"} {
		entry := Entry{Owner: "buyer", Lineage: record.Lineage{FormerOwners: record.FormerOwners{record.HashName("seller")}}}
		entry.applyAdoption(adopter)
		adopted := record.Header{Owner: record.Writer{Name: entry.Owner}, Lineage: entry.Lineage}
		require.Equal(t, adopter, entry.Owner)
		require.True(t, adopted.HasFormerOwner("buyer") && adopted.HasFormerOwner("seller"), adopter)
		require.False(t, adopted.HasFormerOwner("other"), adopter)
	}
}
