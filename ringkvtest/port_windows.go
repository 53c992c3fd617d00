package ringkvtest

import (
	"errors"
	"io"
	"net/netip"
	"os"

	"golang.org/x/sys/windows"
)

type socket windows.Handle

func (s socket) Close() error { return windows.Closesocket(windows.Handle(s)) }

// reservePort binds a UDP socket to address. net.ListenPacket would set an option that Wine lacks.
func reservePort(address string) (io.Closer, error) {
	var version windows.WSAData
	if err := windows.WSAStartup(0x0202, &version); err != nil {
		return nil, os.NewSyscallError("WSAStartup", err)
	}
	handle, err := windows.WSASocket(windows.AF_INET, windows.SOCK_DGRAM, windows.IPPROTO_UDP, nil, 0, windows.WSA_FLAG_NO_HANDLE_INHERIT)
	if err != nil {
		return nil, os.NewSyscallError("WSASocket", err)
	}
	parsed := netip.MustParseAddrPort(address)
	if err := windows.Bind(handle, &windows.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())}); err != nil {
		return nil, errors.Join(os.NewSyscallError("bind", err), socket(handle).Close())
	}
	return socket(handle), nil
}
