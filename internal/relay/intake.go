package relay

import (
	"maps"
	"slices"
	"strings"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// intakeCostPerKey is the cost of a key in the gate and the cache, in keys of the feed.
const intakeCostPerKey = 2

// intake handles the requests of streams in the feed's slices of loads. Each key of a request later costs a load from a node, and a subscription and a comparison in the
// feed, so those arrive in slices too. The clients of a failed relay thus delay the writes and changes of the others by a few slices, and not by all their keys.
// Clients take turns, so a new watch of one key waits for one request of each loading client. See journal/decisions/view-moves.md.
type intake struct {
	// remainingCost is what the gate may still subscribe, compare or release. Between two slices, it handles up to immediateCost on arrival.
	remainingCost, immediateCost int
	// clients have unread messages, or have closed since.
	clients deque.Deque[*client]
	// releases holds the subscriptions of closed streams, for each of which the cache still has a reference.
	releases deque.Deque[map[watchTarget]bool]
}

func (i *intake) hasCapacity() bool { return i.remainingCost > 0 }

func (g *gate) chargeIntake(keyCount int) {
	if g.intake.remainingCost -= max(intakeCostPerKey*keyCount, 1); !g.intake.hasCapacity() {
		g.feed.ScheduleIntake()
	}
}

// receiveStreamMessage keeps the order of the messages of sender. Past Config.MaxBytes it handles them all, which ends the streams that do not fit.
func (g *gate) receiveStreamMessage(sender *client, message wire.Message) {
	received, isWaiting := newHeldMessage(message, g.loop.Now()), sender.unread.Len() > 0
	sender.unread.PushBack(received)
	g.streamBytes += received.byteCount
	g.stats.HeldRequestCount++
	for sender.unread.Len() > 0 && (g.intake.hasCapacity() || g.getUsedBytes() > g.config.MaxBytes) {
		g.handleUnreadMessage(sender)
	}
	if !isWaiting && sender.unread.Len() > 0 {
		g.intake.clients.PushBack(sender)
	}
}

func (g *gate) takeUnreadMessage(sender *client) heldMessage {
	taken := sender.unread.PopFront()
	g.streamBytes -= taken.byteCount
	g.stats.HeldRequestCount--
	return taken
}

func (g *gate) handleUnreadMessage(sender *client) {
	taken, keyCount := g.takeUnreadMessage(sender), 0
	if request, isRequest := taken.message.(*wire.StreamRequest); isRequest {
		keyCount = len(request.Keys)
	}
	g.chargeIntake(keyCount)
	g.handleStreamMessage(sender, taken)
}

// releaseSubscriptions takes the subscriptions of s, which has closed.
func (g *gate) releaseSubscriptions(s *stream) {
	g.addSubscriptionBytes(s, -s.subscriptionBytes)
	g.intake.releases.PushBack(s.subscriptions)
	s.subscriptions = nil
	g.releaseClosedStreams()
}

func (g *gate) releaseClosedStreams() {
	for g.intake.hasCapacity() && g.intake.releases.Len() > 0 {
		released := g.intake.releases.PopFront()
		for _, target := range slices.SortedFunc(maps.Keys(released), compareTargets) {
			g.cache.release(target)
		}
		g.chargeIntake(len(released))
	}
}

// runIntake is feed.Config.RunIntake. It releases first, so that the closed streams, which gate.streamBytes omits, are bounded by the open ones.
func (g *gate) runIntake(maxCost int) (cost int, hasMore bool) {
	g.intake.remainingCost = maxCost
	g.releaseClosedStreams()
	for g.intake.hasCapacity() && g.intake.clients.Len() > 0 {
		if next := g.intake.clients.PopFront(); next.unread.Len() > 0 {
			if g.handleUnreadMessage(next); next.unread.Len() > 0 {
				g.intake.clients.PushBack(next)
			}
		}
	}
	cost, hasMore = maxCost-g.intake.remainingCost, !g.intake.hasCapacity()
	g.intake.remainingCost = min(g.intake.remainingCost, g.intake.immediateCost)
	return cost, hasMore
}

func compareTargets(left, right watchTarget) int {
	switch {
	case left.isPrefix == right.isPrefix:
		return strings.Compare(left.name, right.name)
	case left.isPrefix:
		return 1
	default:
		return -1
	}
}
