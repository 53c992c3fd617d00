package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/replica/paxos"
	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/wire"
	"github.com/helmsgate/ringkv/internal/writer"
)

func TestFullTableOfWriterNamesRefusesOnlyNewNames(t *testing.T) {
	t.Parallel()
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3, keys: []string{"key"}, maxPaddingBytes: 1}
	drawn.node.Storage.SegmentBytes, drawn.node.Controller.DemoteAfter = 16<<20, 3000*millisecond
	result := runScenario(drawn, Options{}, func(c *cluster) {
		c.startWriter("zone")
		isFull := false
		filler := c.operator.process.Dial(c.machines[0].address, discardingHandler{})
		c.onMessage = func(_, _ string, message wire.Message) {
			reply, isReply := message.(*wire.FenceReply)
			isFull = isFull || isReply && reply.Status == wire.StatusNoSpace
		}
		for index := range paxos.MaxWriterTableBytes / record.MaxWriterNameBytes {
			filler.Send(&wire.Fence{Writer: record.Writer{Name: fmt.Sprintf("%0*d", record.MaxWriterNameBytes, index), Epoch: 1}})
		}
		c.waitUntil("a full table", func() bool { return isFull })
		c.advanceTime(1000 * millisecond)

		c.onMessage = func(_, _ string, message wire.Message) {
			if table, isTable := message.(*wire.WriterEpochs); isTable {
				require.Len(t, table.Writers, 1, "equal tables are not sent")
			}
		}
		c.stopNode(c.machines[1], killProcess)
		c.startNode(c.machines[1])
		c.waitUntilHealthy()
		successor := c.startWriter("zone")
		write := successor.submitWrite(history.Put, "key", 0)
		c.waitUntil("a write under a known name", func() bool { return write.Outcome == history.Saved })

		adopted := record.Writer{Name: "adopted", Epoch: 1}
		filler.Send(&wire.ExtendedListOwned{ListOwned: wire.ListOwned{Writer: successor.writer.GetIdentity()}, Following: []record.Writer{adopted}})
		c.onMessage = func(_, _ string, message wire.Message) {
			if table, isTable := message.(*wire.WriterEpochs); isTable {
				require.NotEqual(t, adopted.Name, table.Writers[0].Name, "a listing adds no name to a full table")
			}
		}
		c.advanceTime(1000 * millisecond)

		var refusal error
		successor.dispatcher.OpenWriter("new", writer.Options{}, func(_ *writer.Writer, err error) { refusal = err })
		c.waitUntil("the refusal of a new name", func() bool { return refusal != nil })
		require.ErrorIs(t, refusal, session.ErrTooLarge)
	})
	require.NoError(t, result.Err)
}

type discardingHandler struct{}

func (discardingHandler) HandleMessage(eventloop.Connection, wire.Message) {}
func (discardingHandler) HandleClose(eventloop.Connection, error)          {}
