package socket

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"

	"github.com/helmsgate/ringkv/internal/runtime/oserror"
)

// socketMode lets the agent's user and group connect to a Unix socket.
const socketMode = 0o660

func bindAddress(address string) (net.Listener, string, error) {
	path, isUnix := strings.CutPrefix(address, "unix:")
	if !isUnix {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, "", err
		}
		return listener, listener.Addr().String(), nil
	}
	if path == "" {
		return nil, "", fmt.Errorf("listen address %q has no path", address)
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, "", err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, "", err
	}
	if err := os.Chmod(path, socketMode); err != nil {
		return nil, "", errors.Join(err, listener.Close())
	}
	return listener, address, nil
}

// removeStaleSocket deletes path if it is a socket that a killed agent left behind.
func removeStaleSocket(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		socket, err := net.Dial("unix", path)
		if err == nil {
			return socket.Close()
		}
		if errors.Is(err, oserror.ConnectionRefused) {
			return os.Remove(path)
		}
	}
	return nil
}
