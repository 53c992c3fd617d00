package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// messageExchange runs beside the workload. Shops send each gift several times, and zones apply messages to the players that they
// own, send transfers, and take players from each other. A player's value lists "+ID" for each message that it has applied,
// and "-ID" for each transfer that it has sent. At the end each saved gift and each "-ID" must have exactly one "+ID".
type messageExchange struct {
	cluster *cluster
	players []string
	zones   []*zone
	senders map[*client]*inbox.Sender
	// isGiftSaved has an element for each gift.
	isGiftSaved []bool
	// tokens has the token of each delivered ID.
	tokens        map[string]string
	transferCount int
	isStopped     bool
	violation     error
}

// zone is one opening of a writer name. One that has been replaced goes on until it is fenced.
type zone struct {
	exchange *messageExchange
	client   *client
	name     string
	// owner and mailbox are nil until the name is open.
	owner   *writer.Writer
	mailbox *inbox.Mailbox
	// values holds the players in memory. It keeps a player after a failed commit, as a tick loop that ignores errors does.
	values      map[string]string
	isAcquiring map[string]bool
}

var zoneActions = []weighted[func(z *zone, player string)]{
	{8, (*zone).applyMessages},
	{4, (*zone).sendTransfer},
	{3, (*zone).savePlayer},
	{1, (*zone).acquirePlayer},
	{1, (*zone).releasePlayer},
	{1, (*zone).adoptZone},
}

func startMessageExchange(c *cluster) *messageExchange {
	e := &messageExchange{cluster: c, senders: map[*client]*inbox.Sender{}, tokens: map[string]string{}}
	for index := range pickElement(c.random, 1, 2, 3) {
		e.players = append(e.players, fmt.Sprintf("z/{z%d}", 1000*index+c.random.IntN(1000)))
	}
	for index := range pickElement(c.random, 1, 2, 3) {
		e.zones = append(e.zones, e.openZone(pickElement(c.random, c.listClients()...), fmt.Sprint("zone-", index)))
	}
	e.runStep(append(drawMix(c.random, zoneActions), (*zone).applyMessages, (*zone).sendTransfer), pickElement(c.random, 20, 100))
	return e
}

func (e *messageExchange) runStep(actions []func(*zone, string), restartShare int) {
	c := e.cluster
	if e.isStopped {
		return
	}
	cl, index, player := pickElement(c.random, c.listClients()...), c.random.IntN(len(e.zones)), pickElement(c.random, e.players...)
	if cl.isActive() && cl.openCount < 2*maxOpenCalls && c.random.IntN(4) == 0 {
		e.sendGift(cl)
	}
	switch z := e.zones[index]; {
	case z.client.process.IsCrashed() || z.owner != nil && (z.owner.IsStopped() || c.random.IntN(restartShare) == 0):
		e.zones[index] = e.openZone(cl, z.name)
	case z.owner == nil || !z.client.isActive() || z.client.openCount >= 3*maxOpenCalls:
	case len(z.values)+len(z.isAcquiring) == 0 && c.random.IntN(4) == 0:
		z.acquirePlayer(player)
	default:
		pickElement(c.random, actions...)(z, player)
	}
	delay := drawDuration(c.random, 0, c.settings.operationInterval*pickElement[time.Duration](c.random, 1, 1, 1, 1, 1, 1, 8)/2)
	c.After(delay, func() { e.runStep(actions, restartShare) })
}

// sendGift sends a new gift, or repeats an earlier one.
func (e *messageExchange) sendGift(cl *client) {
	c := e.cluster
	number := min(c.random.IntN(2*len(e.isGiftSaved)+1), len(e.isGiftSaved))
	if number == len(e.isGiftSaved) {
		e.isGiftSaved = append(e.isGiftSaved, false)
	}
	id := fmt.Sprint("g", number)
	message, err := inbox.NewOutgoing(e.players[number%len(e.players)], id, []byte(id), inbox.SendOptions{})
	if err != nil {
		c.fail(err)
	}
	if e.senders[cl] == nil {
		e.senders[cl] = &inbox.Sender{Loop: cl.process, Conditional: cl.newConditionalClient(), Reader: cl.reader}
	}
	cl.openCount++
	cancel := e.senders[cl].Send(message, func(_ record.Version, err error) {
		cl.openCount--
		c.logf("%s has sent %s: %v", cl.address, id, err)
		e.isGiftSaved[number] = e.isGiftSaved[number] || err == nil
	})
	if timeout := c.drawTimeout(); timeout > 0 {
		cl.process.After(timeout, func() { cancel(session.ErrUnavailable) })
	}
}

func (e *messageExchange) openZone(cl *client, name string) *zone {
	c, z := e.cluster, &zone{exchange: e, client: cl, name: name, values: map[string]string{}, isAcquiring: map[string]bool{}}
	var open func()
	open = func() {
		if !cl.isActive() {
			cl.process.After(millisecond, open)
			return
		}
		cl.dispatcher.OpenWriter(name, writer.Options{MaxCachedKeys: pickElement(c.random, 1, 64)}, func(opened *writer.Writer, err error) {
			if err != nil {
				cl.process.After(millisecond, open)
				return
			}
			cl.openCount--
			z.owner, z.mailbox = opened, inbox.NewMailbox(inbox.Config{
				Loop: cl.process, Reader: cl.reader, Writer: opened, Logger: slog.New(slog.DiscardHandler),
				MaxRetryDelay: 4 * c.settings.faultDuration, ListTimeout: c.settings.writer.RequestTimeout,
			})
			z.mailbox.Outbox.Resume()
		})
	}
	cl.openCount++
	open()
	return z
}

// submit starts operation, which may time out unless the exchange has stopped.
func (z *zone) submit(operation *writer.Operation, commit *inbox.Commit, done func(writer.Result)) {
	c := z.exchange.cluster
	z.client.openCount++
	operation.Handler = writer.HandlerFunc(func(result writer.Result) {
		z.client.openCount--
		c.logf("%s as %v ends the %v of %s: %v %v", z.client.address, z.owner.GetIdentity(), operation.Kind, operation.Key, result.Version, result.Err)
		z.client.process.Defer(func() { done(result) })
	})
	if commit != nil {
		commit.SetOperation(operation)
	}
	z.mailbox.Submit(operation)
	if timeout := pickElement(c.random, 0, c.drawTimeout()); timeout > 0 && !z.exchange.isStopped {
		z.client.process.After(timeout, func() { z.owner.Cancel(operation, session.ErrUnavailable) })
	}
}

func (z *zone) acquirePlayer(player string) {
	if z.isAcquiring[player] {
		return
	}
	z.isAcquiring[player] = true
	delete(z.values, player)
	z.mailbox.Unsubscribe(player)
	z.submit(&writer.Operation{Kind: writer.KindAcquire, Key: player, Mode: record.AcquireForce}, nil, func(result writer.Result) {
		if result.Err != nil {
			delete(z.isAcquiring, player)
			return
		}
		z.values[player] = string(result.Acquired.Value)
		z.exchange.checkValue(player, z.values[player])
		z.mailbox.Subscribe(player, 0, func(error) { delete(z.isAcquiring, player) })
	})
}

func (e *messageExchange) checkValue(player, value string) {
	if words := slices.Sorted(strings.FieldsSeq(value)); len(slices.Compact(slices.Clone(words))) < len(words) && e.violation == nil {
		e.violation = fmt.Errorf("player %q has applied a message twice: %s", player, value)
	}
}

func (z *zone) savePlayer(player string) {
	if value, isOwned := z.values[player]; isOwned {
		z.submit(&writer.Operation{Kind: writer.KindPut, Key: player, Value: []byte(value)}, nil, z.newLossHandler(player))
	}
}

// newLossHandler makes the zone drop player after some failures, and ignore the others.
func (z *zone) newLossHandler(player string) func(writer.Result) {
	return func(result writer.Result) {
		if c := z.exchange.cluster; result.Err != nil && c.random.IntN(3) == 0 {
			delete(z.values, player)
		}
	}
}

func (z *zone) releasePlayer(player string) {
	if value, isOwned := z.values[player]; isOwned {
		delete(z.values, player)
		z.submit(&writer.Operation{Kind: writer.KindRelease, Key: player, Value: []byte(value)}, nil, func(writer.Result) {})
	}
}

func (z *zone) adoptZone(string) {
	c := z.exchange.cluster
	if target := pickElement(c.random, z.exchange.zones...); target.owner != nil && target.name != z.name && c.random.IntN(4) == 0 {
		z.client.openCount++
		z.owner.Adopt(target.owner.GetIdentity(), writer.Permissions{}, c.settings.writer.RequestTimeout, func(_ []string, err error) {
			if z.client.openCount--; err == nil || errors.Is(err, writer.ErrOutcomeUnknown) {
				z.client.process.Defer(z.mailbox.Outbox.Resume)
			}
		})
	}
}

func (z *zone) commitMail(player string, mail *inbox.Mail) {
	e, c := z.exchange, z.exchange.cluster
	writes := []writer.Operation{{Kind: writer.KindPut, Key: player, Value: []byte(z.values[player])}}
	commit, members, err := mail.NewCommit(writes, func() string { return fmt.Sprint("o", e.transferCount) }, nil)
	operation := &writer.Operation{}
	if err = errors.Join(err, operation.SetMembers(members)); err != nil {
		c.fail(err)
	}
	c.logf("%s as %v commits %s: %s", z.client.address, z.owner.GetIdentity(), player, z.values[player])
	if !e.isStopped && c.random.IntN(32) == 0 {
		z.mailbox.RefuseCommit(commit)
		return
	}
	z.submit(operation, commit, z.newLossHandler(player))
}

func (z *zone) applyMessages(string) {
	for _, message := range z.mailbox.Queue.TakeMessages() {
		z.exchange.checkToken(message)
		if _, isOwned := z.values[message.Address]; isOwned {
			var mail inbox.Mail
			z.values[message.Address] += " +" + string(message.Body)
			mail.Ack(message, nil)
			z.exchange.cluster.counts[AcknowledgedMessages]++
			z.commitMail(message.Address, &mail)
		}
	}
}

// checkToken requires that no recovery or repeated send changes the identity of a message, which would fail its acknowledgement.
func (e *messageExchange) checkToken(message inbox.Message) {
	if known := e.tokens[message.ID]; known != "" && known != message.GetToken() && e.violation == nil {
		e.violation = fmt.Errorf("message %q was delivered with the tokens %q and %q", message.ID, known, message.GetToken())
	}
	e.tokens[message.ID] = message.GetToken()
}

func (z *zone) sendTransfer(player string) {
	if _, isOwned := z.values[player]; isOwned {
		e := z.exchange
		e.transferCount++
		id, mail := fmt.Sprint("t", e.transferCount), inbox.Mail{}
		z.values[player] += " -" + id
		mail.Send(pickElement(e.cluster.random, e.players...), []byte(id))
		z.commitMail(player, &mail)
	}
}

// checkDelivery follows the convergence. It restarts every name, lets one zone apply what is left, and compares the players.
func (e *messageExchange) checkDelivery() {
	c := e.cluster
	if c.err != nil || slices.ContainsFunc(e.players, c.isRecovered) {
		return
	}
	for _, z := range e.zones {
		if z.owner != nil && !z.client.process.IsCrashed() {
			e.checkOwnOutbox(z)
		}
	}
	cl := c.startClient()
	for index, z := range e.zones {
		e.zones[index] = e.openZone(cl, z.name)
	}
	c.waitUntil("empty outboxes", func() bool {
		return !slices.ContainsFunc(e.zones, func(z *zone) bool { return z.owner == nil || !z.mailbox.Outbox.IsIdle() })
	})
	// Each round compares what the one before has saved.
	last := e.zones[0]
	for roundCount, problem := 0, "no round"; problem != "" && c.err == nil; roundCount++ {
		if roundCount > 5 {
			c.fail(errors.New(problem))
		}
		for _, player := range e.players {
			last.acquirePlayer(player)
		}
		c.waitUntil("subscriptions", func() bool { return len(last.isAcquiring) == 0 })
		problem = e.findImbalance(last.values)
		last.applyMessages("")
		c.waitUntil("acknowledgements", func() bool { return cl.openCount == 0 })
	}
	if e.violation != nil {
		c.err = e.violation
	}
}

// findImbalance describes a message that values show as sent and not applied, or the reverse, or a key that remains in an outbox.
func (e *messageExchange) findImbalance(values map[string]string) string {
	counts := map[string]int{}
	for _, player := range e.players {
		for word := range strings.FieldsSeq(values[player]) {
			counts[word]++
		}
	}
	for number := range e.transferCount + 1 {
		if id := fmt.Sprint("t", number); counts["+"+id] != counts["-"+id] {
			return fmt.Sprintf("transfer %s was sent %d times and applied %d times", id, counts["-"+id], counts["+"+id])
		}
	}
	for number, isSaved := range e.isGiftSaved {
		if isSaved && counts[fmt.Sprint("+g", number)] != 1 {
			return fmt.Sprintf("gift g%d was applied %d times", number, counts[fmt.Sprint("+g", number)])
		}
	}
	return e.findOutboxKey(func(record.Writer) bool { return true })
}

// checkOwnOutbox requires that z has finished its own entries, unless it is fenced.
func (e *messageExchange) checkOwnOutbox(z *zone) {
	c := e.cluster
	c.waitUntil("the outbox of "+z.name, func() bool {
		return z.owner.IsStopped() || e.findOutboxKey(func(owner record.Writer) bool { return owner == z.owner.GetIdentity() }) == ""
	})
}

// findOutboxKey describes a key that remains in an outbox of an owner that isSelected accepts, or returns "".
func (e *messageExchange) findOutboxKey(isSelected func(owner record.Writer) bool) (problem string) {
	for _, player := range e.players {
		e.cluster.listVoters(player)[0].node.GetStore().ScanKeys(inbox.OutboxPrefix, func(key string, slot ring.Slot, state record.State) bool {
			if strings.HasPrefix(key, inbox.OutboxPrefix) && slot == ring.HashKey(player) && !state.Saved.IsVacant() && isSelected(state.Saved.Owner) {
				problem = fmt.Sprintf("key %q remains in the outbox of %v", key, state.Saved.Owner)
			}
			return problem == ""
		})
	}
	return problem
}

// hasOwnChecker reports whether key is one of an updateChain or a messageExchange, whose writes are not in the history.
func hasOwnChecker(key string) bool {
	return slices.ContainsFunc([]string{"u/", "z/", inbox.MessagePrefix, inbox.OutboxPrefix}, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// checkCuts requires that a restore of any cut would apply each transfer that it shows as sent exactly once.
func (e *messageExchange) checkCuts(cuts []history.Cut) {
	for _, taken := range cuts {
		counts := map[string]int{}
		for key, saved := range taken.Records {
			switch id := key[strings.LastIndexByte(key, '/')+1:]; {
			case !saved.Content.Found:
			case slices.Contains(e.players, key):
				for word := range strings.FieldsSeq(saved.Content.Value) {
					counts[word]++
				}
			case strings.Contains(key, "/marker/"):
				counts["marker "+id]++
			case strings.Contains(key, "/entry/"):
				counts["entry "+id]++
			default:
				counts["message "+id]++
			}
		}
		for number := range e.transferCount + 1 {
			id := fmt.Sprint("o", number)
			pendingCount := counts["message "+id] + max(counts["entry "+id]-counts["marker "+id], 0)
			if sentCount, appliedCount := counts[fmt.Sprint("-t", number)], counts[fmt.Sprint("+t", number)]; sentCount != appliedCount+pendingCount && e.violation == nil {
				e.violation = fmt.Errorf("the cut at %v shows transfer %d sent %d times, applied %d times and pending %d times", taken.End, number, sentCount, appliedCount, pendingCount)
			}
		}
	}
}
