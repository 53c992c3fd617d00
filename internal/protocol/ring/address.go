package ring

import (
	"net"
	"net/netip"
	"strings"
)

// IsSameAddress reports whether two HOST:PORT addresses differ at most in their spelling, as [FD00:0::A3]:07000 and [fd00::a3]:7000 do.
// It looks up no name. A ring keeps the spelling that each node advertises.
func IsSameAddress(a, b string) bool {
	// Only the case can differ in other addresses, and a ring of 1,000 nodes is searched often.
	hasOtherSpellings := func(address string) bool { return strings.HasPrefix(address, "[") || strings.Contains(address, ":0") }
	return strings.EqualFold(a, b) || (hasOtherSpellings(a) || hasOtherSpellings(b)) && canonicalizeAddress(a) == canonicalizeAddress(b)
}

func canonicalizeAddress(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return address
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.ToLower(host), strings.TrimLeft(port, "0"))
}
