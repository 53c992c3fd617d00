package rpc

import (
	"fmt"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A path with a wrong MTU carries small messages, and stalls a connection at its first large one. So the messages that
// decide who leads and who votes are padded. For example, a link that drops frames of over 1,500 bytes fails every probe.

// PaddingBytes fills a jumbo frame.
const PaddingBytes = 9000

// ProbePadding has PaddingBytes bytes.
var ProbePadding = strings.Repeat("0", PaddingBytes)

// Inspection is the answer of one node, or why there was none.
type Inspection struct {
	Address string
	Reply   *wire.InspectReply
	Err     error
}

// IsComplete reports whether the node has answered with an open disk.
func (i Inspection) IsComplete() bool { return i.Err == nil && i.Reply.DiskID != 0 }

// InspectNodes asks all of addresses at once.
func (c *Caller) InspectNodes(addresses []string, request *wire.Inspect, done func([]Inspection)) {
	c.InspectEach(addresses, func(int) *wire.Inspect { return request }, done)
}

// InspectEach is InspectNodes with a request for each index of addresses.
func (c *Caller) InspectEach(addresses []string, buildRequest func(index int) *wire.Inspect, done func([]Inspection)) {
	if len(addresses) == 0 {
		done(nil)
	}
	results, remainingCount := make([]Inspection, len(addresses)), len(addresses)
	for index, address := range addresses {
		Call(c, address, buildRequest(index), 2*c.config.GetHeartbeatInterval(), func(reply *wire.InspectReply, err error) {
			results[index] = Inspection{Address: address, Reply: reply, Err: err}
			if remainingCount--; remainingCount == 0 {
				done(results)
			}
		})
	}
}

// MaxNamedNodes limits the addresses in a message.
const MaxNamedNodes = 8

// FormatAddresses lists at most MaxNamedNodes of addresses, and counts the others.
func FormatAddresses(addresses []string) string {
	if len(addresses) > MaxNamedNodes {
		return fmt.Sprintf("%s and %d more", strings.Join(addresses[:MaxNamedNodes], ", "), len(addresses)-MaxNamedNodes)
	}
	return strings.Join(addresses, ", ")
}
