package control

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// An unanswered renewal is first repeated after 1/hedgesPerRenewal of its interval. A node may hold it for half of that.
	hedgesPerRenewal = 4
	// Later repeats wait for 1/hedgeAgeDivisor of the time without an answer. With a lease of 2 s, 8 attempts precede the lapse.
	hedgeAgeDivisor = 3
	// maxRenewalBytes bounds the writers of one message. At a server, a message of over 8 KiB may wait for memory behind values.
	maxRenewalBytes = 7 << 10
)

// Renewal describes the renewals of one epoch.
type Renewal struct {
	Writer record.Writer
	// Lease is zero for a writer that only shows that its process runs.
	Lease, Interval time.Duration
	// OnEnded is called when the controller reports that the epoch has ended.
	OnEnded func()
	// cancelCommand is set while a command of runCommands is open.
	cancelCommand func(cause error)
	// lastNode has answered the last of those commands.
	lastNode ring.NodeID
}

// renewalGroup renews up to wire.MaxRenewedWriters epochs with one message in each interval. That message takes the client's
// renewalLink. While it is unanswered, hedges go to other nodes, on the connections of the Session.
type renewalGroup struct {
	client   *Client
	interval time.Duration
	isLeased bool
	// renewals has the same order as request.Writers. Every attempt has the same request.RequestID.
	renewals          []*Renewal
	request           wire.RenewLeases
	timer, hedgeTimer eventloop.Timer
	// byteCount is the sum of getRenewalBytes over renewals.
	byteCount int
	// triedNodes got an attempt since the last answer, the first of them at unansweredSince.
	triedNodes      []ring.NodeID
	unansweredSince time.Duration
	// latency is the time that the last answer took.
	latency time.Duration
}

// StartRenewals renews added.Writer at least once in each added.Interval, until stop is called.
func (c *Client) StartRenewals(added *Renewal) (stop func()) {
	isLeased := added.Lease > 0
	index := slices.IndexFunc(c.renewalGroups, func(g *renewalGroup) bool {
		return g.interval == added.Interval && g.isLeased == isLeased && len(g.renewals) < wire.MaxRenewedWriters && g.byteCount+getRenewalBytes(added) <= maxRenewalBytes
	})
	if index < 0 {
		g := &renewalGroup{client: c, interval: added.Interval, isLeased: isLeased}
		g.request = wire.RenewLeases{RequestID: c.session.NewRequestID(), MaxDelay: added.Interval / hedgesPerRenewal / 2}
		g.timer = c.loop.After(g.interval, g.sendRenewal)
		index, c.renewalGroups = len(c.renewalGroups), append(c.renewalGroups, g)
	}
	g := c.renewalGroups[index]
	g.renewals, g.request.Writers = append(g.renewals, added), append(g.request.Writers, added.Writer)
	g.byteCount += getRenewalBytes(added)
	return func() { g.removeRenewal(added) }
}

// getRenewalBytes bounds the encoding of a writer: its name, the name's length and its epoch.
func getRenewalBytes(renewal *Renewal) int {
	return len(renewal.Writer.Name) + binary.MaxVarintLen16 + binary.MaxVarintLen64
}

func (g *renewalGroup) removeRenewal(removed *Renewal) {
	c, index := g.client, slices.Index(g.renewals, removed)
	if index < 0 {
		return
	}
	g.renewals, g.request.Writers = slices.Delete(g.renewals, index, index+1), slices.Delete(g.request.Writers, index, index+1)
	g.byteCount -= getRenewalBytes(removed)
	if removed.cancelCommand != nil {
		removed.cancelCommand(session.ErrClosed)
	}
	if len(g.renewals) == 0 {
		g.timer.Stop()
		g.stopHedges()
		c.renewalGroups = slices.DeleteFunc(c.renewalGroups, func(other *renewalGroup) bool { return other == g })
		if !slices.ContainsFunc(c.renewalGroups, func(other *renewalGroup) bool { return other.isLeased }) {
			c.renewalLink.close()
		}
	}
}

// sendRenewal does not wait for the last answer, so a long round trip widens no gap between the renewals that the leader gets.
func (g *renewalGroup) sendRenewal() {
	c := g.client
	if c.isClosed {
		return
	}
	g.timer = c.loop.After(g.interval, g.sendRenewal)
	if len(g.triedNodes) == 0 {
		g.unansweredSince = c.loop.Now()
	}
	if g.isLeased && c.renewalLink.sendRenewal(&g.request, g.interval) {
		g.scheduleHedge(c.renewalLink.node)
	} else {
		g.sendOnSession()
	}
}

// scheduleHedge follows an attempt at node id.
func (g *renewalGroup) scheduleHedge(id ring.NodeID) {
	c := g.client
	if !slices.Contains(g.triedNodes, id) {
		g.triedNodes = append(g.triedNodes, id)
	}
	if g.hedgeTimer != nil {
		g.hedgeTimer.Stop()
	}
	delay := max(g.interval/hedgesPerRenewal, (c.loop.Now()-g.unansweredSince)/hedgeAgeDivisor, min(2*g.latency, g.interval/2))
	// The next renewal replaces this timer, and may take a link that has failed, so one hedge must precede it.
	g.hedgeTimer = c.loop.After(min(delay, g.interval-g.interval/hedgesPerRenewal), func() {
		if !c.isClosed {
			c.session.Probe(id)
			g.sendOnSession()
		}
	})
}

func (g *renewalGroup) stopHedges() {
	if g.triedNodes = g.triedNodes[:0]; g.hedgeTimer != nil {
		g.hedgeTimer.Stop()
	}
}

// sendOnSession prefers a node that has had no attempt.
func (g *renewalGroup) sendOnSession() {
	c := g.client
	isUntried := func(id ring.NodeID) bool { return !slices.Contains(g.triedNodes, id) && !c.session.IsSuspected(id) }
	id := c.ChooseNodeAmong(isUntried)
	if id == 0 && len(g.triedNodes) > 1 {
		// Random choices could stay on the side without a leader for a whole lease, so a new round begins.
		g.triedNodes = slices.Delete(g.triedNodes, 0, len(g.triedNodes)-1)
		id = c.ChooseNodeAmong(isUntried)
	}
	if id == 0 {
		id = c.ChooseNode()
	}
	if c.session.GetPathFormatVersion(id) < wire.FormatVersion6 {
		g.stopHedges()
		g.runCommands()
		return
	}
	c.session.Send(id, &g.request)
	if g.scheduleHedge(id); g.isLeased {
		c.renewalLink.connect(id, g.interval)
	}
}

// runCommands renews each epoch by itself, since a node or the relay runs release 0.5, or has denied one of the names.
// Consecutive commands start at different nodes, since a deposed leader of release 0.5 answers StatusOK for seconds.
func (g *renewalGroup) runCommands() {
	c := g.client
	for _, renewal := range g.renewals {
		if renewal.cancelCommand == nil {
			call := &commandCall{
				command:    wire.Command{Action: wire.ActionRenewLease, Writer: renewal.Writer, Lease: renewal.Lease},
				hedgeDelay: g.interval / hedgesPerRenewal, node: c.ChooseNodeAmong(func(id ring.NodeID) bool { return id != renewal.lastNode }),
			}
			call.done = func(_ *wire.CommandReply, err error) {
				if renewal.cancelCommand, renewal.lastNode = nil, call.node; errors.Is(err, ErrFenced) {
					renewal.OnEnded()
				}
			}
			renewal.cancelCommand = c.startCommand(call)
		}
	}
}

// handleRenewalReply handles an answer on the renewalLink, or else from node id on its connection of the Session.
func (c *Client) handleRenewalReply(id ring.NodeID, reply *wire.RenewLeasesReply, isOnLink bool) {
	index := slices.IndexFunc(c.renewalGroups, func(g *renewalGroup) bool { return g.request.RequestID == reply.RequestID })
	if index < 0 {
		return
	}
	g := c.renewalGroups[index]
	if reply.Status == wire.StatusOK {
		if len(g.triedNodes) > 0 {
			g.latency = c.loop.Now() - g.unansweredSince
		}
		if g.stopHedges(); g.isLeased && !isOnLink {
			c.renewalLink.handleOtherAnswer(id, g.interval)
		}
	}
	if reply.Status == wire.StatusDenied {
		g.stopHedges()
		g.runCommands()
	}
	for _, ended := range reply.EndedWriters {
		if index := slices.Index(g.request.Writers, ended); index >= 0 {
			g.renewals[index].OnEnded()
		}
	}
}
