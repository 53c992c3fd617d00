package transport

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	// chainNodeVariable holds "POLLER,NEXT_ADDRESS,CREDENTIALS_PATH" in a child process.
	chainNodeVariable    = "RINGKV_TEST_CHAIN_NODE"
	chainConnectionCount = 50
	chainRatePerSecond   = 15000
	simulatedFsyncTime   = 200 * time.Microsecond
)

func TestMain(m *testing.M) {
	settings := os.Getenv(chainNodeVariable)
	if settings == "" {
		os.Exit(m.Run())
	}
	fields := strings.Split(settings, ",")
	if err := runChainNode(fields[0], fields[1], fields[2]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// chainNode forwards writes to the next node, or, if it is the last, to a client.
// A write with an Incarnation first waits for a simulated sync.
type chainNode struct {
	loop      *Loop
	next      eventloop.Connection
	clients   []eventloop.Connection
	unsynced  []*wire.Write
	isSyncing bool
}

func (n *chainNode) HandleClose(eventloop.Connection, error) {}

func (n *chainNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	write, isWrite := message.(*wire.Write)
	switch {
	case !isWrite:
		n.clients = append(n.clients, connection)
		connection.Send(message)
	case n.next != nil:
		n.next.Send(write)
	case write.Incarnation == 0:
		n.sendToClient(write)
	default:
		n.unsynced = append(n.unsynced, write)
		n.loop.Defer(n.startSync)
	}
}

func (n *chainNode) sendToClient(write *wire.Write) {
	n.clients[write.RequestID%uint64(len(n.clients))].Send(write)
}

func (n *chainNode) startSync() {
	writes := n.unsynced
	if n.isSyncing || len(writes) == 0 {
		return
	}
	n.unsynced, n.isSyncing = nil, true
	delay := unix.NsecToTimespec(int64(simulatedFsyncTime))
	n.loop.RunBlocking(func() { _ = unix.Nanosleep(&delay, nil) }, func() {
		n.isSyncing = false
		n.startSync()
		for _, write := range writes {
			n.sendToClient(write)
		}
	})
}

func runChainNode(pollerName, nextAddress, credentialsPath string) error {
	credentials, err := security.Load(credentialsPath, nil)
	if err != nil {
		return err
	}
	node := &chainNode{loop: newLoop(testPollers[pollerName])}
	defer node.loop.Close()
	network := NewNetwork(node.loop, newTLSConfig(credentials))
	if nextAddress != "" {
		node.loop.Call(func() { node.next = network.Dial(nextAddress, node) })
	}
	listener, err := network.Listen("127.0.0.1:0", credentials.Authorize(node, nil))
	if err != nil {
		return err
	}
	fmt.Println(listener.GetAddress())
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// startChainNode returns the node's address, and a function that stops it and returns its CPU time
// and its voluntary context switches.
func startChainNode(b *testing.B, settings ...string) (string, func() (time.Duration, float64)) {
	command := exec.CommandContext(b.Context(), os.Args[0])
	command.Env = append(os.Environ(), chainNodeVariable+"="+strings.Join(settings, ","), fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0)))
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	address, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(b, err)
	return strings.TrimSpace(address), func() (time.Duration, float64) {
		require.NoError(b, input.Close())
		require.NoError(b, command.Wait())
		usage, _ := command.ProcessState.SysUsage().(*syscall.Rusage)
		return command.ProcessState.UserTime() + command.ProcessState.SystemTime(), float64(usage.Nvcsw)
	}
}

// BenchmarkChain sends 200-byte writes, with Poisson arrivals, through two node
// processes and back to the client. -cpu sets the nodes' GOMAXPROCS.
func BenchmarkChain(b *testing.B) {
	for _, variant := range []string{"plain", "fsync", "tls"} {
		for pollerName := range testPollers {
			b.Run(variant+"/"+pollerName, func(b *testing.B) { runChainBenchmark(b, pollerName, variant) })
		}
	}
}

func runChainBenchmark(b *testing.B, pollerName, variant string) {
	write := wire.Write{Record: record.Record{Key: "player/1234567", Value: make([]byte, 200)}}
	credentialsPath := ""
	switch variant {
	case "tls":
		credentialsPath = generateNodeCredentials(b)
	case "fsync":
		write.Incarnation = 1
	}
	credentials, err := security.Load(credentialsPath, nil)
	require.NoError(b, err)
	lastAddress, stopLastNode := startChainNode(b, pollerName, "", credentialsPath)
	firstAddress, stopFirstNode := startChainNode(b, pollerName, lastAddress, credentialsPath)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	loop := NewLoop()
	defer loop.Close()
	network, client := NewNetwork(loop, newTLSConfig(credentials)), newRecordingHandler()
	var connections []eventloop.Connection
	for range chainConnectionCount {
		connections = append(connections, dialAndSend(network, firstAddress, client, &wire.Hello{}))
		dialAndSend(network, lastAddress, client, &wire.Hello{})
		receiveValue(b, client.messages)
		receiveValue(b, client.messages)
	}

	sendTimes, latencies, done := make([]time.Duration, 0, b.N), make([]time.Duration, 0, b.N), make(chan struct{})
	receiveWrite := func(_ eventloop.Connection, message wire.Message) {
		reply, _ := message.(*wire.Write)
		if latencies = append(latencies, loop.Now()-sendTimes[reply.RequestID]); len(latencies) == b.N {
			close(done)
		}
	}
	nextSendTime := loop.Now()
	var sendDueWrites func()
	sendDueWrites = func() {
		for nextSendTime <= loop.Now() && len(sendTimes) < b.N {
			write.RequestID = uint64(len(sendTimes))
			sendTimes = append(sendTimes, loop.Now())
			connections[loop.Random().IntN(len(connections))].Send(&write)
			nextSendTime += time.Duration(loop.Random().ExpFloat64() * float64(time.Second) / chainRatePerSecond)
		}
		if len(sendTimes) < b.N {
			loop.After(nextSendTime-loop.Now(), sendDueWrites)
		}
	}
	loop.Call(func() {
		client.onMessage = receiveWrite
		sendDueWrites()
	})
	<-done

	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
	firstCPUTime, firstSwitchCount := stopFirstNode()
	lastCPUTime, lastSwitchCount := stopLastNode()
	b.ReportMetric(float64((firstCPUTime+lastCPUTime).Microseconds())/float64(b.N), "node-cpu-us/op")
	b.ReportMetric((firstSwitchCount+lastSwitchCount)/float64(b.N), "node-switches/op")
}
