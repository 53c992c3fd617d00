package writers

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// encodeTable returns every stored field of table.
func encodeTable(t *testing.T, table *Table) string {
	data, err := json.Marshal(table)
	require.NoError(t, err)
	return string(data)
}

func TestAdoptionNeedsEveryInheritedName(t *testing.T) {
	table := newTestTable()
	market, heir, rescuer := table.startWriter("market"), table.startWriter("zone-1"), table.startWriter("zone-2")
	require.Equal(t, wire.StatusOK, table.applyAdoption(&AdoptionChange{Adopter: heir, Target: market}).Status)
	before := encodeTable(t, &table.Table)
	reply := table.applyAdoption(&AdoptionChange{Adopter: rescuer, Target: heir, WriterPatterns: [][]string{{"*"}, {"zone-*"}}})
	require.Equal(t, wire.StatusDenied, reply.Status)
	require.Equal(t, before, encodeTable(t, &table.Table))
	require.Equal(t, wire.StatusOK, table.applyAdoption(&AdoptionChange{Adopter: rescuer, Target: heir, WriterPatterns: [][]string{{"market", "zone-*"}}}).Status)
}

func TestRefusalOfAnEndedWinnerIsNotDefinite(t *testing.T) {
	table := newTestTable()
	target, winner, loser := table.startWriter("target"), table.startWriter("winner"), table.startWriter("loser")
	table.applyAdoption(&AdoptionChange{Adopter: winner, Target: target})
	table.closeWriter(winner)
	table.closeWriter(loser)
	require.True(t, table.applyAdoption(&AdoptionChange{Adopter: winner, Target: target}).MayBeApplied)
	require.False(t, table.applyAdoption(&AdoptionChange{Adopter: loser, Target: target}).MayBeApplied)
}

func TestWithdrawalPrecedesOrUndoesItsOpen(t *testing.T) {
	table := newTestTable()
	table.formatVersion = wire.FormatVersion4
	running := table.startWriter("zone")
	open := func(openID uint64) wire.CommandReply {
		return table.applyWriterOpen(&OpenChange{Name: "zone", OpenID: openID, Guard: &wire.OpenGuard{SeenEpoch: table.Writers.Get("zone").Epoch}})
	}
	table.applyWithdrawal(&OpenChange{Name: "zone", OpenID: 1})
	require.Equal(t, wire.StatusPreempted, open(1).Status)
	require.Equal(t, running.Epoch, table.Writers.Get("zone").Epoch)

	require.Equal(t, wire.StatusOK, open(2).Status)
	table.applyWithdrawal(&OpenChange{Name: "zone", OpenID: 2})
	require.Zero(t, table.Writers.Get("zone").getFence(), "replicas of 0.4 fence no running writer without a lease")
}

func TestFullTableOfAdoptionsDropsNoEntry(t *testing.T) {
	table := newTestTable()
	rescuer := table.startWriter("rescuer")
	for index := range MaxAdoptionBytes / 200 {
		table.Adoptions = append(table.Adoptions, record.Adoption{Name: fmt.Sprintf("%0200d", index), LastEpoch: 1, Owner: "rescuer", DecisionEpoch: 1})
	}
	target := table.startWriter("target")
	before := encodeTable(t, &table.Table)
	require.Equal(t, wire.StatusOverloaded, table.applyAdoption(&AdoptionChange{Adopter: rescuer, Target: target}).Status)
	require.Equal(t, before, encodeTable(t, &table.Table))
	require.Equal(t, []string{fullAdoptionsAdvice}, table.ListWarnings())
}

func TestRemovalKeepsTheAdoptionThatDecidedAHeldOne(t *testing.T) {
	table := newTestTable()
	market, heir, rescuer := table.startWriter("market"), table.startWriter("heir"), table.startWriter("rescuer")
	table.applyAdoption(&AdoptionChange{Adopter: heir, Target: market})
	table.applyAdoption(&AdoptionChange{Adopter: rescuer, Target: heir})
	table.removeAdoptions([]Identity{heir})
	require.Equal(t, wire.StatusOK, table.applyAdoption(&AdoptionChange{Adopter: rescuer, Target: heir}).Status)
	table.removeAdoptions([]Identity{market, heir})
	require.Empty(t, table.Adoptions)
	require.Equal(t, wire.StatusOK, table.applyAdoption(&AdoptionChange{Adopter: rescuer, Target: heir}).Status, "the winner may repeat its request")
}
