package writers

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestDuplicateOpenNeverAdvancesTheName(t *testing.T) {
	applied := NewTable()
	first := &OpenChange{Name: "zone", OpenID: 1}
	firstEpoch := applied.applyWriterOpen(first).Epoch
	require.Equal(t, firstEpoch, applied.applyWriterOpen(first).Epoch)

	conditional := &OpenChange{Name: "zone", OpenID: 2, ExpectedEpoch: &firstEpoch}
	reply := applied.applyWriterOpen(conditional)
	require.Greater(t, reply.Epoch, firstEpoch)
	require.Equal(t, reply, applied.applyWriterOpen(conditional))

	for _, refused := range []*OpenChange{first, {Name: "zone", OpenID: 3, ExpectedEpoch: &firstEpoch}} {
		require.Equal(t, wire.StatusFenced, applied.applyWriterOpen(refused).Status)
		require.Equal(t, reply.Epoch, applied.Writers.Get("zone").Epoch)
	}
}

func TestRecentOpensAreBounded(t *testing.T) {
	applied := NewTable()
	for index := range uint64(MaxRecentOpens + 10) {
		applied.applyWriterOpen(&OpenChange{Name: "zone", OpenID: index + 1})
	}
	require.Len(t, applied.RecentOpens, MaxRecentOpens)
	require.Zero(t, applied.findRecentOpen(10))
	require.NotZero(t, applied.findRecentOpen(11))
}

// The expected state follows from the confirmed epochs alone, whatever the order of the other opens, withdrawals and lapses.
func TestRandomOpensLeaveTheStateOfTheLastConfirmedWriter(t *testing.T) {
	for seed := range uint64(2000) {
		random, table := rand.New(rand.NewPCG(seed, 0)), newTestTable()
		var lastConfirmedEpoch uint64
		isAbandoned := false
		for range 20 {
			current := table.Writers.Get("zone")
			writer := Identity{Name: "zone", Epoch: current.Epoch - random.Uint64N(min(max(current.Epoch, 1), 3))}
			isOpen := writer.Epoch == current.Epoch && current.isOpen()
			switch action := random.IntN(5); {
			case action == 0 || current.Epoch == 0:
				guard := &wire.OpenGuard{SeenEpoch: current.Epoch, IsTool: random.IntN(4) == 0, CanConfirm: true}
				table.applyWriterOpen(&OpenChange{Name: "zone", OpenID: current.Epoch + 1, Guard: guard, LeaseMilliseconds: random.Int64N(2)})
			case action == 1:
				if table.applyConfirmedOpen(writer); isOpen && !current.IsTool {
					lastConfirmedEpoch, isAbandoned = writer.Epoch, current.LeaseMilliseconds > 0
				}
			case action == 2:
				table.applyEpochEnd(writer, endByLapse)
			case writer.Epoch != lastConfirmedEpoch:
				table.applyWithdrawal(&OpenChange{Name: "zone", OpenID: writer.Epoch})
			default:
				table.applyEpochEnd(writer, endByStop)
				isAbandoned = isAbandoned && !isOpen
			}
			if state := table.Writers.Get("zone").State; state != wire.WriterAlive {
				require.Equal(t, isAbandoned, state == wire.WriterLeaseLapsed, "seed %d", seed)
			}
		}
	}
}

func TestAdoptionConfirmsItsAdopter(t *testing.T) {
	table := newTestTable()
	adopter := Identity{Name: "adopter", Epoch: table.applyWriterOpen(&OpenChange{Name: "adopter", LeaseMilliseconds: 1, Guard: &wire.OpenGuard{CanConfirm: true}}).Epoch}
	require.Equal(t, wire.StatusOK, table.applyAdoption(&AdoptionChange{Adopter: adopter, Target: table.startWriter("zone")}).Status)
	table.applyEpochEnd(adopter, endByLapse)
	require.Equal(t, wire.WriterLeaseLapsed, table.Writers.Get("adopter").State)
}
