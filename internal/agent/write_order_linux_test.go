package agent

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/order"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/socket"
)

// pausedAgent has a listener whose connections no goroutine accepts or reads, as in an agent that has just been resumed.
type pausedAgent struct {
	t        *testing.T
	listener *socket.Listener
	order    writeOrder
	lastID   int64
}

func newPausedAgent(t *testing.T, address string) *pausedAgent {
	listener, _, err := socket.OpenListener(address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	hangups, err := socket.NewHangupPoller(listener)
	require.NoError(t, err)
	t.Cleanup(hangups.Close)
	table := order.New(order.Config{HasDelayedCloses: listener.Addr().Network() == "tcp"})
	return &pausedAgent{t: t, listener: listener, order: writeOrder{hangups: hangups, startedAt: time.Now(), table: table}}
}

func (a *pausedAgent) dial() net.Conn {
	dialed, err := net.Dial(a.listener.Addr().Network(), a.listener.Addr().String())
	require.NoError(a.t, err)
	a.t.Cleanup(func() { _ = dialed.Close() })
	_, err = dialed.Write([]byte("unread"))
	require.NoError(a.t, err)
	return dialed
}

func (a *pausedAgent) accept() *writeGate {
	a.lastID++
	require.NoError(a.t, a.listener.WaitForConnection())
	accepted, gate, err := a.order.acceptConnection(a.listener, a.lastID)
	require.NoError(a.t, err)
	a.t.Cleanup(func() { _ = accepted.Close() })
	gate.input = socket.NewInput(accepted, budget.New(1<<30, time.Minute, func() int64 { return 0 }).GetShare(budget.ReadAhead), time.Minute, func() {})
	gate.input.RaiseLimit()
	gate.stream = &pipeline.Stream{}
	return gate
}

// runForEachWriteState runs test with a write that is saved at once, and with one that never completes.
func runForEachWriteState(t *testing.T, test func(t *testing.T, write func(gate *writeGate, key string) error)) {
	for name, isComplete := range map[string]bool{"complete": true, "submitted": false} {
		t.Run(name, func(t *testing.T) {
			test(t, func(gate *writeGate, key string) error {
				gate.order.collectHangups()
				targets := hashKeys([]string{key})
				write, err := gate.tryWrite("shared", targets, func() {})
				if err == nil && isComplete {
					gate.order.completeWrite(write, targets, nil)
				}
				return err
			})
		})
	}
}

func TestWriteOfClosedConnectionIsRefused(t *testing.T) {
	path := "unix:" + filepath.Join(t.TempDir(), "s")
	runForEachWriteState(t, func(t *testing.T, write func(*writeGate, string) error) {
		for _, address := range []string{"127.0.0.1:0", path} {
			a := newPausedAgent(t, address)
			a.dial()
			live := a.accept()
			require.NoError(t, write(live, "before"))
			remote := a.dial()
			closed := a.accept()
			require.NoError(t, remote.Close())
			require.NoError(t, a.dial().Close())
			a.dial()
			require.NoError(t, write(live, "after"))
			closedInBacklog, liveInBacklog := a.accept(), a.accept()
			for _, gate := range []*writeGate{closed, closedInBacklog} {
				require.ErrorContains(t, write(gate, "after"), "another connection")
				// On TCP, a write that precedes the connection by less than the kernel's resolution may count as later.
				if gate.tcpSocket == nil {
					require.NoError(t, write(gate, "before"))
				}
				require.NoError(t, write(gate, fmt.Sprint("own", gate.id)))
			}
			require.NoError(t, write(liveInBacklog, "after"))
			closed.close()
			closedInBacklog.close()
			require.Empty(t, a.order.listClosedIDs())
		}
	})
}

func TestCloseBehindAFullWindowIsFound(t *testing.T) {
	const pipelineBytes = 200 << 10
	runForEachWriteState(t, func(t *testing.T, write func(*writeGate, string) error) {
		a := newPausedAgent(t, "127.0.0.1:0")
		a.dial()
		remote := a.dial().(*net.TCPConn)
		live, closed := a.accept(), a.accept()
		require.NoError(t, remote.SetWriteBuffer(pipelineBytes))
		_, err := remote.Write(make([]byte, pipelineBytes))
		require.NoError(t, err)
		require.NoError(t, remote.Close())
		time.Sleep(order.MinClientTimeout)
		require.NoError(t, write(live, "contended"))
		require.Empty(t, a.order.listClosedIDs(), "the close has arrived")
		require.ErrorContains(t, write(closed, "contended"), "another connection")
	})
}

func TestWriteBeforeTheAcceptCountsAsLater(t *testing.T) {
	runForEachWriteState(t, func(t *testing.T, write func(*writeGate, string) error) {
		a := newPausedAgent(t, "127.0.0.1:0")
		a.dial()
		live, remote := a.accept(), a.dial()
		time.Sleep(5 * order.MinClientTimeout)
		require.NoError(t, write(live, "contended"))
		closed := a.accept()
		require.NoError(t, remote.Close())
		require.ErrorContains(t, write(closed, "contended"), "another connection")
	})
}
