package main

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"
)

func TestOutputHasNoControlCharacters(t *testing.T) {
	t.Parallel()
	const text = "\u009b2J\x7f\u202e\x1b[H\r\U000e0041"
	cluster := startCluster(t, 3, "")
	cluster.run("put", "--writer", text, "key"+text, text).requireSuccess()
	cluster.requireConvergence()
	require.Equal(t, text, *decodeJSON[itemJSON](t, cluster.run("get", "--json", "key"+text).requireSuccess()).Value)
	for _, arguments := range [][]string{
		{"scan", "key"}, {"scan", "--json", "key"}, {"get", "--json", "key" + text}, {"writer", "list"}, {"writer", "list", "--json"},
		{"put", "--writer", "other", "key" + text, "v"}, {"import", text}, {"leave", text}, {"--" + text},
		{"node", "--log-format", "json", "--data-dir", "/dev/null/" + text},
	} {
		command := cluster.run(arguments...)
		command.waitForExit()
		output := command.stdout.String() + command.stderr.String()
		require.Contains(t, output, "2J", "%q", arguments)
		require.False(t, strings.ContainsFunc(output, func(r rune) bool { return !unicode.IsPrint(r) && r != '\n' && r != '\t' }), "%q printed %q", arguments, output)
	}
}

func TestNodeOutlivesItsLogPipe(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"closed", "full"} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		if state == "closed" {
			require.NoError(t, reader.Close())
		} else {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(pollInterval)))
			_, err = writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
		executable, err := os.Executable()
		require.NoError(t, err)
		address := allocateAddresses(1)[0]
		node := exec.CommandContext(t.Context(), executable, "node", "--data-dir", t.TempDir(), "--listen", address)
		node.Env, node.Stderr = append(os.Environ(), runMainVariable+"=1", credentialsVariable+"="), writer
		require.NoError(t, node.Start())
		require.NoError(t, writer.Close())

		// The node logs its start and each refused connection, and must go on answering.
		for range 3 {
			waitUntil(t, "the node sends its preamble", func() bool {
				connection, err := net.Dial("tcp", address)
				if err == nil {
					defer connection.Close()
					_, _ = connection.Write([]byte("GET / HTTP/1.0\r\n\r\n"))
					_, err = connection.Read(make([]byte, 1))
				}
				return err == nil
			})
		}
		startProcess(t, nil, "status", "--cluster", address).requireFailure("cluster")
		require.NoError(t, node.Process.Signal(syscall.SIGTERM))
		require.NoError(t, node.Wait(), "the pipe is %s", state)
	}
}
