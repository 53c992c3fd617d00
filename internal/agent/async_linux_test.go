package agent_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// batchingSocket buffers its writes until the next read, so that several TLS records share a TCP segment.
type batchingSocket struct {
	*rawConnection
	unsent []byte
}

func (s *batchingSocket) Write(bytes []byte) (int, error) {
	s.unsent = append(s.unsent, bytes...)
	return len(bytes), nil
}

func (s *batchingSocket) Read(buffer []byte) (int, error) {
	s.send(string(s.unsent))
	s.unsent = nil
	return s.TCPConn.Read(buffer)
}

func TestFlushInABufferedTLSRecordRepeatsTheFailure(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := security.GenerateCluster(directory, security.IssueOptions{})
	require.NoError(t, err)
	cluster := ringkv.Config{
		Addresses:       ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3, CredentialsDirectory: directory}).GetAddresses(),
		CredentialsFile: filepath.Join(directory, "writer.pem"),
	}
	_, err = openWriter(t, cluster, "other").Put(t.Context(), "foreign", nil)
	require.NoError(t, err)
	address := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
	for attempt := range 20 {
		socket := tls.Client(&batchingSocket{rawConnection: connectRaw(t, address)}, loadClientTLS(t, cluster.CredentialsFile))
		reader := bufio.NewReader(socket)
		callCommands := func(commands ...string) (replies []string) {
			for _, command := range commands {
				_, err := io.WriteString(socket, command+"\r\n")
				require.NoError(t, err)
			}
			for range commands {
				reply, err := reader.ReadString('\n')
				require.NoError(t, err)
				replies = append(replies, reply)
			}
			return replies
		}
		require.Equal(t, []string{"+OK\r\n"}, callCommands(fmt.Sprint("RKV.OPEN zone-", attempt)))
		callCommands("RKV.MARK")
		mark, err := reader.ReadString('\n')
		require.NoError(t, err)
		flush := "RKV.FLUSH " + strings.TrimSpace(mark)
		// The reply to SET follows the failure of RKV.SETASYNC, which is repeated until its reply precedes that failure.
		for reply := ""; reply != "+OK\r\n"; {
			reply = callCommands("RKV.SETASYNC foreign 1", "SET foreign 1")[0]
			require.Regexp(t, `^(\+OK|-NOTOWNER)`, reply)
		}
		require.Equal(t, []string{"+PONG\r\n"}, callCommands("PING"))
		for _, reply := range callCommands(flush, flush, flush) {
			require.Contains(t, reply, "-NOTOWNER")
		}
		require.Contains(t, callCommands(flush)[0], "-NOTOWNER")
	}
}
