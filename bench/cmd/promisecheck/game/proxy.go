package game

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
)

// One in transactionsPerCut transactions loses its connection.
const transactionsPerCut = 25

// startProxy forwards the connections of the socket that it returns to socketPath. It closes some before a transaction or before its reply,
// so that clients reconnect and repeat commands as their defaults say.
func startProxy(socketPath string) (proxyPath string, err error) {
	proxyPath = socketPath + "-proxy"
	if err := os.Remove(proxyPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	listener, err := net.Listen("unix", proxyPath)
	if err != nil {
		return "", err
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				panic(err)
			}
			go forwardConnection(client, socketPath)
		}
	}()
	return proxyPath, nil
}

func forwardConnection(client net.Conn, socketPath string) {
	agent, err := net.Dial("unix", socketPath)
	if err != nil {
		client.Close()
		return
	}
	copyUntilCut := func(destination, source net.Conn, isCut func([]byte) bool) {
		// The agent's end closes first, so that the agent sees the close before the client's next connection.
		defer client.Close()
		defer agent.Close()
		for buffer := make([]byte, 64<<10); ; {
			length, err := source.Read(buffer)
			if err != nil || isCut(buffer[:length]) {
				return
			}
			if _, err := destination.Write(buffer[:length]); err != nil {
				return
			}
		}
	}
	var dropsReply atomic.Bool
	go copyUntilCut(client, agent, func([]byte) bool { return dropsReply.Load() })
	copyUntilCut(agent, client, func(request []byte) bool {
		if !bytes.HasSuffix(bytes.ToUpper(request), []byte("\r\nEXEC\r\n")) || rand.IntN(transactionsPerCut) != 0 {
			return false
		}
		dropsReply.Store(true)
		return rand.IntN(3) == 0
	})
}
