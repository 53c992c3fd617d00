package cut

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

type copyLimitHost struct{ Host }

func (copyLimitHost) GetCopyLimitBytes() int64 { return 1 << 20 }

func TestChangesMayPassTheOrdinaryLimitUntilThoseOfAResyncArePublished(t *testing.T) {
	const ordinaryKeyCount = 100
	p := NewParticipant(nil, copyLimitHost{}, ordinaryKeyCount*changedKeyBytes)
	voted := []wire.SnapshotRange{{Span: getAllSlots()[0]}}
	for index, round := range []struct {
		description           string
		changeCount           int
		expectedOverflowCount uint64
	}{
		{"a resync in one round", 3 * ordinaryKeyCount, 0},
		{"the round that reads the changes of the resync", 2 * ordinaryKeyCount, 0},
		{"a round with a smaller backlog", 1, 0},
		{"an ordinary round", 2 * ordinaryKeyCount, 1},
	} {
		claim := &wire.SnapshotCommand{Since: wire.CutNumber{Counter: uint64(index + 1)}}
		p.archive.changes.startInterval(wire.CutNumber{Counter: uint64(index + 2)}, voted)
		p.archive.changes.dropPublished(claim.Since)
		p.updateCopying(claim, voted)
		for keyIndex := range round.changeCount {
			p.HandleSaved(0, fmt.Sprint(keyIndex), record.Version{}, false)
		}
		require.Equal(t, round.expectedOverflowCount, p.GetOverflowCount(), round.description)
	}
}
