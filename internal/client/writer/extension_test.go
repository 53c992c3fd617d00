package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const slowSaveTime = 20 * time.Millisecond

// heldWrite is a Write that the test answers itself.
type heldWrite struct {
	*wire.Write
	node       *scriptedNode
	connection eventloop.Connection
}

func (h heldWrite) answer(status wire.Status) {
	h.connection.Send(&wire.WriteReply{RequestID: h.RequestID, Status: status})
}

func (h heldWrite) save() { h.answer(h.node.applyWrite(h.Write)) }

// startSlowWriter returns a writer that owns "k", and has learned that a save takes slowSaveTime.
func startSlowWriter(t *testing.T) (*scriptedCluster, *writer.Writer) {
	c, w := startWriter(t)
	for _, node := range c.nodes {
		node.replyDelay = slowSaveTime
	}
	for range 100 {
		require.NoError(t, c.run(w, "put k old").Err)
	}
	c.writes = nil
	return c, w
}

// sendRecords submits each group of operations once the record of the previous group is outstanding.
func (c *scriptedCluster) sendRecords(w *writer.Writer, groups ...[]string) (calls []*call, held []heldWrite) {
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if isWrite {
			held = append(held, heldWrite{write, node, connection})
		}
		return isWrite
	}
	for index, group := range groups {
		for _, text := range group {
			calls = append(calls, c.submit(w, text))
		}
		c.runUntil(func() bool { return len(held) > index })
	}
	c.intercept = nil
	return calls, held
}

func requireIncreasingVersions(t *testing.T, calls []*call) {
	var previous record.Version
	for index, completed := range calls {
		require.NoError(t, completed.Err)
		require.Positive(t, completed.Version.Compare(previous), "operation %d has version %v", index, completed.Version)
		previous = completed.Version
	}
}

func TestHotKeyDoesNotWaitForItsPreviousWrite(t *testing.T) {
	c, w := startSlowWriter(t)
	var calls []*call
	for index := range 200 {
		calls = append(calls, c.submit(w, fmt.Sprint("put k ", index)))
		c.world.RunFor(time.Millisecond)
	}
	c.waitFor(calls...)
	requireIncreasingVersions(t, calls)
	for _, completed := range calls {
		require.Less(t, completed.latency, slowSaveTime*3/2, "simulated time")
	}
	require.Equal(t, "199", c.getValue("k"))
	require.Less(t, len(c.writes), 50, "the puts of one interval must coalesce")
	require.Zero(t, c.dispatcher.GetStats().PendingBytes)
}

func TestEachRecordAcknowledgesTheWritesUpToIt(t *testing.T) {
	c, w := startSlowWriter(t)
	calls, held := c.sendRecords(w, []string{"put k a"}, []string{"put k b"}, []string{"put k c"})
	held[1].save()
	c.waitFor(calls[0], calls[1])
	require.False(t, calls[2].isDone)
	held[0].answer(wire.StatusPreempted)
	held[2].save()
	c.waitFor(calls...)
	requireIncreasingVersions(t, calls)
	for index, write := range held {
		require.Equal(t, write.Record.Version, calls[index].Version)
	}
}

func TestOnlyPlainPutsOverlap(t *testing.T) {
	for _, pair := range [][2]string{{"put k a", "delete k"}, {"delete k", "put k a"}, {"put k a", "release k b"}, {"put k a", "acquire k"}} {
		c, w := startSlowWriter(t)
		first, second := c.submit(w, pair[0]), c.submit(w, pair[1])
		c.world.RunFor(slowSaveTime)
		require.Len(t, c.writes, 1, "%q", pair)
		c.waitFor(first, second)
		requireIncreasingVersions(t, []*call{first, second})
	}
}

// A recovery copies one of three outstanding records, or the value before them.
func TestVersionsOfOverlappingRecordsAreOrderedWithTheRecoveredOne(t *testing.T) {
	for appliedCount, precedingCount := range []int{0, 1, 3, 4} {
		c, w := startSlowWriter(t)
		calls, held := c.sendRecords(w, []string{"put k a"}, []string{"put k b", "put k c"}, []string{"put k d", "put k e"})
		for _, write := range held[:appliedCount] {
			require.Equal(t, wire.StatusOK, write.node.applyWrite(write.Write))
		}
		c.recoverRecord("k")
		recovered := c.getRegister("k").newest.Version
		c.writes = nil
		held[2].answer(wire.StatusUnknown)
		c.waitFor(calls...)
		requireIncreasingVersions(t, calls)
		for index, completed := range calls {
			require.Equal(t, index < precedingCount, completed.Version.Compare(recovered) < 0, "operation %d with %d records applied", index, appliedCount)
		}
		require.Subset(t, []string{"e"}, c.listWrittenValues(), "an earlier record was repeated")
	}
}

func TestOverlappingWriteFailsDefinitelyOnlyIfItWasRefused(t *testing.T) {
	for status, expected := range map[wire.Status]error{wire.StatusPreempted: writer.ErrNotOwner, wire.StatusUnknown: writer.ErrOutcomeUnknown} {
		c, w := startSlowWriter(t)
		calls, held := c.sendRecords(w, []string{"put k a"}, []string{"put k b"})
		require.False(t, w.CanWithdraw(&calls[1].operation))
		held[0].save()
		c.overwrite("k", "taken", record.Writer{Name: "other", Epoch: 9})
		held[1].answer(status)
		c.waitFor(calls...)
		require.NoError(t, calls[0].Err)
		requireOnly(t, calls[1].Err, expected)
		require.Equal(t, "taken", c.getValue("k"))
	}
}

func TestRefusalOfOneRecordLeavesTheOthersUncertain(t *testing.T) {
	for refusedIndex := range 2 {
		c, w := startSlowWriter(t)
		calls, held := c.sendRecords(w, []string{"put k a"}, []string{"put k b"})
		c.refuseWrites(wire.StatusUnavailable)
		held[refusedIndex].answer(wire.StatusUnavailable)
		c.world.RunFor(5 * time.Millisecond)
		w.Cancel(&calls[0].operation, session.ErrUnavailable)
		w.Cancel(&calls[1].operation, session.ErrUnavailable)
		requireOnly(t, calls[0].Err, writer.ErrOutcomeUnknown)
		requireOnly(t, calls[1].Err, writer.ErrOutcomeUnknown)
		require.Zero(t, c.dispatcher.GetStats().PendingBytes)
	}
}

// The second record is lost. Phase 1 finds the first, which shows that the second was never saved.
func TestAcknowledgedRecordNoLongerHidesTheOutcomeOfTheNext(t *testing.T) {
	c, w := startSlowWriter(t)
	calls, held := c.sendRecords(w, []string{"put k a"}, []string{"put k b"})
	held[0].save()
	c.waitFor(calls[0])
	// An earlier epoch of the name stands for any owner that the writer may replace only if its batch is unsaved.
	c.getRegister("k").newest.Owner.Epoch--
	c.getRegister("k").promise++
	held[1].answer(wire.StatusUnknown)
	c.waitFor(calls[1])
	requireIncreasingVersions(t, calls)
}
