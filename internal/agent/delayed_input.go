package agent

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// minClientTimeout is the shortest time in which a client is taken to give up on a command.
	minClientTimeout = 10 * time.Millisecond
	// maxGenerationKeys bounds each of the two generations of writeStamps.
	maxGenerationKeys = 100_000
	// minBacklogBytes is less than one full TCP segment. A client whose kernel has a backlog sends more in each round trip.
	minBacklogBytes = 500
	// maxVerificationTime bounds verifyOpen for a client that never stops sending.
	maxVerificationTime = time.Second
)

// errUnverifiedWrite means that a write must be repeated after verifyOpen.
var errUnverifiedWrite = errors.New("the write needs a check that its connection is open")

// writeStamps records which connection last wrote each of the recent keys. All its times are the agent's uptime.
type writeStamps struct {
	// mutex is held from the check of a write until it is submitted.
	mutex       sync.Mutex
	generations stampGenerations
}

// stampGenerations has the current generation, and then the previous one.
type stampGenerations [2]struct {
	start time.Duration
	// stamps is indexed by hashTarget.
	stamps map[uint64]writeStamp
}

type writeStamp struct {
	connectionID int64
	writtenAt    time.Duration
}

// hashTarget keeps a writer name apart from the key with the same bytes.
func hashTarget(kind targetKind, name string) uint64 {
	if kind == targetWriterName {
		return ^xxh3.HashString(name)
	}
	return xxh3.HashString(name)
}

func (g *stampGenerations) addStamp(kind targetKind, key string, stamp writeStamp) {
	if len(g[0].stamps) == maxGenerationKeys {
		g[1] = g[0]
		g[0].start, g[0].stamps = stamp.writtenAt, nil
	}
	if g[0].stamps == nil {
		g[0].stamps = map[uint64]writeStamp{}
	}
	g[0].stamps[hashTarget(kind, key)] = stamp
}

// findContendedKey returns one of keys that a connection other than connectionID was the last to write, at or after since.
func (g *stampGenerations) findContendedKey(kind targetKind, keys []string, connectionID int64, since time.Duration) (key string, isFound bool) {
	for _, key := range keys {
		hash := hashTarget(kind, key)
		stamp, isStamped := g[0].stamps[hash]
		if !isStamped {
			stamp, isStamped = g[1].stamps[hash]
		}
		if isStamped && stamp.connectionID != connectionID && stamp.writtenAt >= since {
			return key, true
		}
	}
	return "", false
}

// delayedInput orders the writes of a TCP connection, and its RKV.OPEN commands, which fence writes.
//
// TCP delivers a close after the input that precedes it, which a retransmission or a full window can delay. So at
// any time after verifiedAt the client may have sent a command, closed after a timeout, and written again on another connection.
type delayedInput struct {
	// socket is nil for any other connection.
	socket *net.TCPConn
	// verifiedAt is the last uptime at which the client had evidently not closed the connection.
	verifiedAt time.Duration
	// stampsAtClose is nil until verifyOpen finds the close. writeOrder has the writes after that.
	stampsAtClose *stampGenerations
}

func (s *server) newDelayedInput(socket net.Conn) delayedInput {
	stream, isTCP := socket.(*net.TCPConn)
	if !isTCP || s.writeStamps == nil {
		return delayedInput{}
	}
	// No client has given up within minClientTimeout, which also covers the kernel's rounding of the age.
	age := max(getConnectionAge(stream)-minClientTimeout, 0)
	return delayedInput{socket: stream, verifiedAt: max(time.Since(s.startedAt)-age, 0)}
}

// stampWrite calls submit, which must not block, unless its write of names may be older than another connection's.
func (c *connection) stampWrite(kind targetKind, names []string, submit func()) error {
	input, shared := &c.delayedInput, c.server.writeStamps
	if input.socket == nil {
		submit()
		return nil
	}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	now := time.Since(c.server.startedAt)
	if stamps := input.stampsAtClose; stamps != nil {
		if input.verifiedAt < stamps[1].start {
			return errors.New("other connections wrote too many keys to remember after this one may have sent the command and closed")
		}
		if key, isFound := stamps.findContendedKey(kind, names, c.id, input.verifiedAt); isFound {
			return fmt.Errorf("another connection used the %s %.64q after this one may have sent the command and closed", kind, key)
		}
	} else if now-input.verifiedAt >= minClientTimeout {
		// A new generation needs a verification too, or the connection's own writes could displace the stamps that it needs.
		if _, isFound := shared.generations.findContendedKey(kind, names, c.id, input.verifiedAt); isFound || input.verifiedAt < shared.generations[0].start {
			return errUnverifiedWrite
		}
	}
	for _, key := range names {
		shared.generations.addStamp(kind, key, writeStamp{c.id, now})
	}
	submit()
	return nil
}

// stampVerifiedWrite is stampWrite for a caller that may block, and orders its writes of name itself.
func (c *connection) stampVerifiedWrite(kind targetKind, name string) error {
	return c.repeatUntilVerified(func() error { return c.stampWrite(kind, []string{name}, func() {}) })
}

// submitOrderedWrite calls submit, which must not block, if both orderWrite and stampWrite allow a write of connection.keys.
func (c *connection) submitOrderedWrite(submit func()) error {
	var stampError error
	orderError := c.orderWrite(targetKey, c.keys, func() { stampError = c.stampWrite(targetKey, c.keys, submit) })
	return cmp.Or(orderError, stampError)
}

// repeatUntilVerified calls write again after verifyOpen, while it returns errUnverifiedWrite.
func (c *connection) repeatUntilVerified(write func() error) error {
	for {
		if err := write(); !errors.Is(err, errUnverifiedWrite) {
			return err
		}
		c.verifyOpen()
	}
}

// verifyOpen reads ahead until the client has no backlog, and sets verifiedAt, or stampsAtClose if a close follows that input.
func (c *connection) verifyOpen() {
	input := &c.delayedInput
	for deadline := time.Now().Add(maxVerificationTime); ; {
		c.input.readAhead()
		receivedBytes := getReceivedBytes(input.socket)
		unreadBytes, _ := getQueueLengths(input.socket)
		if waitForHangup(input.socket) {
			break
		}
		// The time precedes the count, which shows any input that arrives during a pause of the agent.
		now := time.Since(c.server.startedAt)
		hasBacklog := uint64(unreadBytes)+getReceivedBytes(input.socket)-receivedBytes >= minBacklogBytes
		if !hasBacklog || c.input.isFull() || time.Now().After(deadline) {
			input.verifiedAt = now
			return
		}
	}
	c.server.writeOrder.collectHangups(c.id)
	shared := c.server.writeStamps
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	input.stampsAtClose = new(shared.generations)
}
