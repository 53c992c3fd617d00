package barrier

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model is the complete log of events. A table may refuse more than it only after keyCount events that the barrier does not cover.
func TestTableAgreesWithAnUnboundedLog(t *testing.T) {
	const keyCount, connectionCount = 8, 3
	type event struct {
		connectionIndex int
		// writerID is empty for a write, and key for an unknown one.
		writerID, key string
	}
	type issuedBarrier struct {
		text                       string
		connectionIndex, logLength int
	}
	outcomeCounts := map[string]int{}
	for seed := range uint64(300) {
		var (
			random, table = rand.New(rand.NewPCG(seed, 0)), NewTable(keyCount)
			connections   []*Connection
			log           []event
			issued        []issuedBarrier
		)
		for id := range uint64(connectionCount) {
			connections = append(connections, table.NewConnection(id+1))
		}
		for range 200 {
			index, key, writerID := random.IntN(connectionCount), strconv.Itoa(random.IntN(12)), []string{"A", "B"}[random.IntN(2)]
			switch choice := random.IntN(100); {
			case choice == 0:
				connections[index].RecordUnknownWrite()
				log = append(log, event{index, "", ""})
			case choice < 30:
				connections[index].RecordWrite(key)
				log = append(log, event{index, "", key})
			case choice < 50:
				table.RecordAcquisition(writerID, key)
				log = append(log, event{index, writerID, key})
			case choice < 60 || issued == nil:
				issued = append(issued, issuedBarrier{connections[index].NewBarrier(writerID).String(), index, len(log)})
			default:
				chosen := issued[max(len(issued)-1-random.IntN(8), 0)]
				barrier, isValid := Parse(chosen.text)
				require.True(t, isValid)
				require.Equal(t, chosen.connectionIndex == index, connections[index].HasIssued(barrier))
				index, provenLength := chosen.connectionIndex, chosen.logLength
				isUnsafe := slices.Contains(log[provenLength:], event{index, "", key}) || slices.Contains(log[provenLength:], event{index, "", ""}) ||
					slices.ContainsFunc(log[chosen.logLength:], func(e event) bool { return e.writerID == barrier.WriterID && e.key == key })
				switch err := connections[index].CheckKeys(barrier, []string{"unused", key}); {
				case isUnsafe:
					require.Error(t, err, "seed %d", seed)
					outcomeCounts["refused"]++
				case errors.Is(err, ErrUnknownKeys):
					require.Greater(t, len(log)-provenLength, keyCount, "seed %d", seed)
					outcomeCounts["forgotten"]++
				default:
					require.NoError(t, err, "seed %d", seed)
					outcomeCounts["allowed"]++
				}
			}
			require.LessOrEqual(t, len(table.writes.current)+len(table.writes.previous), 2*keyCount)
		}
	}
	require.Len(t, outcomeCounts, 3)
}

func TestWritesOfOtherConnectionsInvalidateNoBarrier(t *testing.T) {
	table := NewTable(4)
	trader, loader := table.NewConnection(1), table.NewConnection(2)
	trader.RecordWrite("gold")
	barrier := trader.NewBarrier("A")
	for index := range 100 {
		loader.RecordWrite(strconv.Itoa(index))
	}
	require.NoError(t, trader.CheckKeys(barrier, []string{"gold"}))
}

func TestAcquisitionsOfAnotherWriterInvalidateNoBarrier(t *testing.T) {
	const keyCount = 4
	table, keys := NewTable(keyCount), []string{"{payer}"}
	connection := table.NewConnection(1)
	table.RecordAcquisition("trader", keys[0])
	barrier := connection.NewBarrier("trader")
	for index := range 4 * keyCount {
		table.RecordAcquisition("loader", strconv.Itoa(index))
	}
	require.NoError(t, connection.CheckKeys(barrier, keys))

	// The table drops this acquisition, and then its writer.
	table.RecordAcquisition("trader", keys[0])
	for index := range 8 * keyCount {
		table.RecordAcquisition("loader"+strconv.Itoa(index/(4*keyCount)*index), strconv.Itoa(index))
		require.Error(t, connection.CheckKeys(barrier, keys), "after %d acquisitions", index+1)
	}
}
