package agent

import (
	"cmp"
	"errors"
	"net"
	"slices"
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

// writeStamps records which connection last wrote each of the recent keys, in the current generation
// and then the previous one. All its times are the agent's uptime.
type writeStamps [2]struct {
	start time.Duration
	// stamps is indexed by hashTarget.
	stamps map[uint64]targetStamps
}

// targetStamps has a target's last write, and the last that has ended and may have been applied.
type targetStamps struct{ submitted, applied writeStamp }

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

// addStamp records the submission of a write, and returns the generation that has it.
func (g *writeStamps) addStamp(hash uint64, stamp writeStamp) map[uint64]targetStamps {
	if len(g[0].stamps) == maxGenerationKeys {
		g[1] = g[0]
		g[0].start, g[0].stamps = stamp.writtenAt, nil
	}
	setEntry(&g[0].stamps, hash, targetStamps{stamp, g[0].stamps[hash].applied})
	return g[0].stamps
}

// isLater reports whether s is the write of a connection other than connectionID, at or after since.
func (s writeStamp) isLater(connectionID int64, since time.Duration) bool {
	return s != writeStamp{} && s.connectionID != connectionID && s.writtenAt >= since
}

// findLaterWrite reports whether the last submitted write of a target is later, as for writeStamp.isLater,
// and whether the last that may have been applied is. g may be nil.
func (g *writeStamps) findLaterWrite(hash uint64, connectionID int64, since time.Duration) (isSubmitted, isApplied bool) {
	if g == nil {
		return false, false
	}
	current, previous := g[0].stamps[hash], g[1].stamps[hash]
	return cmp.Or(current.submitted, previous.submitted).isLater(connectionID, since), cmp.Or(current.applied, previous.applied).isLater(connectionID, since)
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
	stampsAtClose *writeStamps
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

// checkStamps returns errUnverifiedWrite if a write of names at the uptime now depends on whether the
// connection is open, and another error if it has closed and the stamps that it needs are gone.
func (c *connection) checkStamps(kind targetKind, names []string, now time.Duration) error {
	input, shared := &c.delayedInput, c.server.writeStamps
	isContended := func(name string) bool {
		isSubmitted, _ := shared.findLaterWrite(hashTarget(kind, name), c.id, input.verifiedAt)
		return isSubmitted
	}
	switch {
	case input.socket == nil:
	case input.stampsAtClose != nil:
		if input.verifiedAt < input.stampsAtClose[1].start {
			return errors.New("other connections wrote too many keys to remember after this one may have sent the command and closed")
		}
	case now-input.verifiedAt >= minClientTimeout:
		// A new generation needs a verification too, or the connection's own writes could displace the stamps that it needs.
		if input.verifiedAt < shared[0].start || slices.ContainsFunc(names, isContended) {
			return errUnverifiedWrite
		}
	}
	return nil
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
		unreadBytes := getUnreadBytes(input.socket)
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
	c.server.writeOrder.runLocked(func() { input.stampsAtClose = new(*c.server.writeStamps) })
}
