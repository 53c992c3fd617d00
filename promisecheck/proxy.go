//go:build linux

package main

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

// proxy forwards the connections that others dial to one node. The node's own dials bypass it,
// so a stall is an asymmetric partition. A symmetric one involves every proxy.
type proxy struct {
	listener  net.Listener
	node      *process
	partition *atomic.Pointer[partition]
	// stall is held exclusively to stop forwarding.
	stall sync.RWMutex
	// resetCount is incremented to close each open connection at its next data, which is lost.
	resetCount atomic.Int64
}

// startProxy serves until its listener is closed.
func (c *cluster) startProxy(node *process, targetAddress string) *proxy {
	listener, err := net.Listen("tcp", node.address)
	requireNoError(err)
	p := &proxy{listener: listener, node: node, partition: &c.partition}
	go func() {
		for {
			accepted, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			requireNoError(err)
			go func() {
				target, err := net.Dial("tcp", targetAddress)
				if err != nil {
					accepted.Close()
					return
				}
				go p.forwardBytes(accepted, target, accepted)
				p.forwardBytes(target, accepted, accepted)
			}()
		}
	}()
	return p
}

func (p *proxy) forwardBytes(source, destination, accepted net.Conn) {
	defer source.Close()
	defer destination.Close()
	initialResetCount := p.resetCount.Load()
	buffer := make([]byte, 32<<10)
	var passedPartition *partition
	for {
		byteCount, err := source.Read(buffer)
		for current := p.partition.Load(); current != nil && current != passedPartition; current = p.partition.Load() {
			if passedPartition = current; current.isBlocking(accepted, p.node) {
				<-current.healed
			}
		}
		p.stall.RLock()
		isReset := p.resetCount.Load() != initialResetCount
		p.stall.RUnlock()
		if err != nil || isReset {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			return
		}
	}
}
