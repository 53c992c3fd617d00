package writers

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// drawFormat4Change returns a change of name that a leader of either release can propose during an upgrade.
func drawFormat4Change(random *rand.Rand, table *Table, name string) *Change {
	epoch := table.Writers.Get(name).Epoch
	target := Identity{Name: name, Epoch: epoch - min(epoch, random.Uint64N(4)/3)}
	switch random.IntN(8) {
	case 0, 1:
		return &Change{EndedWriters: []Identity{target}, EndCause: EpochEnd(random.IntN(4))}
	case 2:
		return &Change{Writer: &OpenChange{Name: name, OpenID: max(1, target.Epoch+random.Uint64N(8)/7), IsWithdrawal: true}}
	case 3:
		return &Change{ConfirmedFences: []Identity{{Name: name, Epoch: epoch + random.Uint64N(3)}}}
	case 4:
		return &Change{Adoption: &AdoptionChange{Adopter: Identity{Name: "a", Epoch: table.Writers.Get("a").Epoch}, Target: target}}
	}
	open := &OpenChange{Name: name, OpenID: table.LastWriterEpoch + 1 + random.Uint64N(8)/7, LeaseMilliseconds: random.Int64N(2), IsRetirement: random.IntN(50) == 0}
	open.Guard = &wire.OpenGuard{SeenEpoch: epoch, IsTool: random.IntN(4) == 0, RetryID: random.Uint64N(3), CanConfirm: true}
	if random.IntN(3) == 0 {
		open.ExpectedEpoch = &target.Epoch
	}
	return &Change{Writer: open}
}

// During an upgrade, replicas of both releases apply the same entries. Tables that differed would later issue different epochs.
// Release 0.4 has computed the expected digest, for the same changes and without its field RestoredState.
func TestTableOfFormatVersion4EqualsTheTableOfThePreviousRelease(t *testing.T) {
	digest := sha256.New()
	encoder := json.NewEncoder(digest)
	applyChange := func(table *Table, change *Change) {
		reply := table.ApplyChange(change)
		require.NoError(t, encoder.Encode([]any{reply.Status, reply.Epoch, table.WriterBytes}))
	}
	for seed := range uint64(400) {
		random, table := rand.New(rand.NewPCG(seed, 0)), NewTable()
		table.RaiseFormatVersion(0, wire.FormatVersion4)
		for range 40 {
			applyChange(&table, drawFormat4Change(random, &table, []string{"a", "b", "b", "c"}[random.IntN(4)]))
			require.NoError(t, encoder.Encode([]any{table.Writers, table.Adoptions}))
		}
	}
	// These names overflow the table, so both releases must evict the same ones.
	random, table := rand.New(rand.NewPCG(1, 1)), NewTable()
	table.RaiseFormatVersion(0, wire.FormatVersion4)
	for index := range 2 * maxFormat4WriterBytes / 250 {
		name := fmt.Sprintf("%0250d", index)
		applyChange(&table, &Change{Writer: &OpenChange{Name: name, LeaseMilliseconds: random.Int64N(2), Guard: &wire.OpenGuard{}}})
		applyChange(&table, &Change{EndedWriters: []Identity{{Name: name, Epoch: table.LastWriterEpoch}}, EndCause: EpochEnd(random.IntN(4))})
		applyChange(&table, &Change{ConfirmedFences: []Identity{{Name: name, Epoch: table.LastWriterEpoch + random.Uint64N(8)}}})
	}
	require.NoError(t, encoder.Encode(table.Writers))
	require.Equal(t, "35d5a4ba75271ed7197d25f79018fe0a23a06ee165fd88506fd731af88f2d370", fmt.Sprintf("%x", digest.Sum(nil)))
}
