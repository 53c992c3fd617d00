package main

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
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
	slowLink   atomic.Pointer[slowLink]
}

// slowLink is a rate that all connections of a proxy share, and a delay before each read is forwarded.
type slowLink struct {
	mutex         sync.Mutex
	bitsPerSecond float64
	delay         time.Duration
	idleTime      time.Time
}

func (l *slowLink) waitForTransmission(byteCount int) {
	l.mutex.Lock()
	wait := max(0, time.Until(l.idleTime)) + time.Duration(float64(8*byteCount)/l.bitsPerSecond*float64(time.Second))
	l.idleTime = time.Now().Add(wait)
	l.mutex.Unlock()
	time.Sleep(wait + l.delay)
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
		if link := p.slowLink.Load(); link != nil {
			link.waitForTransmission(byteCount)
		}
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
