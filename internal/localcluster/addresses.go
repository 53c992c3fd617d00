package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
)

// The ports lie below the ephemeral range and the ports of package ringkvtest, so that
// no outgoing connection takes the port of a stopped node. They also lie below the fixed ports of package compatibility, from 11900.
const (
	firstPort  = 7168
	blockSize  = 64
	blockCount = 73
)

// allocator hands out the ports of the blocks that this process has reserved. A UDP socket
// on a block's first port keeps other processes' allocators out of the block.
var allocator struct {
	sync.Mutex
	reservations      []net.PacketConn
	nextPort, endPort int
}

// FormatAddresses returns count loopback addresses with consecutive ports from basePort.
func FormatAddresses(basePort, count int) []string {
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = "127.0.0.1:" + strconv.Itoa(basePort+index)
	}
	return addresses
}

// AllocateAddresses returns up to 64 free loopback addresses with consecutive ports. No other
// call, in this process or another, returns them until this process has ended.
func AllocateAddresses(count int) ([]string, error) {
	if count > blockSize {
		return nil, fmt.Errorf("allocate %d addresses: expected at most %d", count, blockSize)
	}
	allocator.Lock()
	defer allocator.Unlock()
	for {
		if allocator.nextPort+count > allocator.endPort {
			if err := reserveBlock(); err != nil {
				return nil, err
			}
		}
		addresses := FormatAddresses(allocator.nextPort, count)
		allocator.nextPort += count
		if !slices.ContainsFunc(addresses, isInUse) {
			return addresses, nil
		}
	}
}

func reserveBlock() error {
	for _, block := range rand.Perm(blockCount) {
		basePort := firstPort + block*blockSize
		if reservation, err := net.ListenPacket("udp", FormatAddresses(basePort, 1)[0]); err == nil {
			allocator.reservations = append(allocator.reservations, reservation)
			allocator.nextPort, allocator.endPort = basePort, basePort+blockSize
			return nil
		}
	}
	return errors.New("allocate addresses: every block of loopback ports is reserved")
}

func isInUse(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err != nil || listener.Close() != nil
}
