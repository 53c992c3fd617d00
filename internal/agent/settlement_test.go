package agent_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// deleteCommands has the format of each command that deletes a key, and its reply if that key is absent.
var deleteCommands = [][2]string{{"DEL %s", ":0"}, {"UNLINK %s", ":0"}, {"DEL name/other %s", ":0"}, {"GETDEL %s", "$-1"}, {"EXPIRE %s 0", ":0"}}

// Only a saved tombstone outranks an earlier write of unknown outcome that a minority holds.
func TestDeleteOfAnAbsentUnownedKeySavesATombstone(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	connection := connectRaw(t, startAgent(t, agent.Config{
		Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), UnownedPrefixes: []string{"name/"},
	}))
	client, err := ringkv.Connect(t.Context(), cluster)
	require.NoError(t, err)
	defer client.Close()
	for index, test := range deleteCommands {
		key := fmt.Sprint("name/", index)
		connection.requireReplyLine(fmt.Sprintf(test[0], key), test[1])
		// A plain read of another client may miss the tombstone until its lag covers the reply.
		var item ringkv.Item
		for replyTime, isCurrent := time.Now(), false; !isCurrent; time.Sleep(pollInterval) {
			elapsed := time.Since(replyTime)
			require.Less(t, elapsed, testTimeout, "the wait for a current read")
			item, err = client.Get(t.Context(), key)
			require.NoError(t, err)
			require.False(t, item.Found)
			isCurrent = !item.Version.IsZero() || item.Lag < elapsed
		}
		require.NotZero(t, item.Version, test[0])
		connection.requireReplyLine(fmt.Sprintf(test[0], "owned"), test[1])
		connection.requireReplyLine("SETNX "+key+" 1", ":1")
		connection.requireReplyLine("DEL "+key, ":1")
	}
}

// No tombstone reaches the cluster, so each reply other than an error is too early, whenever it is sent.
func TestDeleteOfAnAbsentUnownedKeyFailsUnlessItsTombstoneIsSaved(t *testing.T) {
	t.Parallel()
	relayAddress, err := ringkvtest.Start(t, ringkvtest.Config{}).AddRelay()
	require.NoError(t, err)
	proxy := startTombstoneProxy(t, relayAddress)
	address := startAgent(t, agent.Config{
		Client: ringkv.Config{Relays: []string{proxy.address}, Timeout: testTimeout}, WriterName: "zone", WriteTimeout: time.Second, UnownedPrefixes: []string{"name/"},
	})
	for index, test := range deleteCommands {
		t.Run(test[0], func(t *testing.T) {
			t.Parallel()
			connection := connectRaw(t, address)
			// A command that times out before it sends its tombstone proves nothing, and is repeated.
			for attempt, startTime, isDropped := 0, time.Now(), false; !isDropped; attempt++ {
				require.Less(t, time.Since(startTime), testTimeout, "the wait for a tombstone")
				key := fmt.Sprintf("name/%d/%d", index, attempt)
				connection.requireReplyLine(fmt.Sprintf(test[0], key), "-")
				_, isDropped = proxy.droppedKeys.Load(key)
			}
		})
	}
}

// tombstoneProxy forwards plaintext connections to a relay, without the writes of tombstones.
type tombstoneProxy struct {
	address     string
	droppedKeys sync.Map
}

func startTombstoneProxy(t *testing.T, relayAddress string) *tombstoneProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	proxy := &tombstoneProxy{address: listener.Addr().String()}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialed, err := net.Dial("tcp", relayAddress)
			if err != nil {
				_ = accepted.Close()
				continue
			}
			go func() {
				defer accepted.Close()
				_, _ = io.Copy(accepted, dialed)
			}()
			go func() {
				defer dialed.Close()
				_ = proxy.forwardFrames(dialed, accepted)
			}()
		}
	}()
	return proxy
}

// forwardFrames follows the layout of package transport, until a connection fails.
func (p *tombstoneProxy) forwardFrames(destination io.Writer, source io.Reader) error {
	const preambleBytes, headerBytes, lengthBits, acknowledgementType = 8, 4, 30, 2
	_, err := io.CopyN(destination, source, preambleBytes)
	for err == nil {
		frame := make([]byte, headerBytes)
		if _, err = io.ReadFull(source, frame); err != nil {
			return err
		}
		if header := binary.BigEndian.Uint32(frame); header>>lengthBits != acknowledgementType {
			frame = append(frame, make([]byte, header%(1<<lengthBits))...)
		}
		if _, err = io.ReadFull(source, frame[headerBytes:]); err != nil {
			return err
		}
		// A frame without a whole message does not decode, and is forwarded.
		message, _ := new(wire.Codec).Decode(frame[headerBytes:])
		if write, isWrite := wire.Unwrap(message).(*wire.Write); isWrite && write.Record.Deleted {
			p.droppedKeys.Store(write.Record.Key, true)
		} else {
			_, err = destination.Write(frame)
		}
	}
	return err
}
