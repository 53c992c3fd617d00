package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// ledger moves amounts between the keys of one tag with commits, beside the workload. An absent key has the
// balance zero, and the balances always sum to zero. ledger_reads.go checks that wherever keys are read together.
type ledger struct {
	cluster *cluster
	faults  *injector
	prefix  string
	keys    []string
	// deletesZeros makes a commit delete a key whose balance is zero. A plain acquisition may create it again after its purge.
	deletesZeros bool
	cancelsCalls bool
	interval     time.Duration
	actions      []tellerAction
	// One in rivalShare calls comes from any client and not the first, and one in releaseShare values is a release.
	rivalShare, releaseShare int
	// One in interruptionShare steps calls interruptCommits.
	interruptionShare int
	// balances holds the balance that each written value stands for.
	balances  map[string]int
	tellers   map[*client]*teller
	violation error
}

// teller is one client's part in a ledger. It has a writer and a view of its own.
type teller struct {
	*client
	ledger *ledger
	// owner is nil until a writer is open.
	owner          *writer.Writer
	isOpeningOwner bool
	// accounts holds what owner knows of the keys that it believes to own.
	accounts map[string]account
	// callCounts counts the open calls on each key.
	callCounts map[string]int
	// lastWrites holds the last call on each key. An earlier one may end after it.
	lastWrites map[string]*history.Write
	ledgerView
}

type account struct {
	balance int
	isLive  bool
}

// posting is one key's part of a call.
type posting struct {
	key     string
	kind    history.Kind
	balance int
}

type tellerAction func(*teller)

var tellerActions = []weighted[tellerAction]{
	{16, (*teller).transferAmount},
	{1, (*teller).overwriteAccounts},
	{3, (*teller).rewriteAccount},
	{1, (*teller).acquireAccounts},
	{1, (*teller).acquireAccount},
}

func startLedger(faults *injector) *ledger {
	c := faults.cluster
	// The tag of an ordinary key, or one of its own.
	tag := pickElement(c.random, c.settings.keys[0][2:len(c.settings.keys[0])-1], fmt.Sprintf("{l%d}", c.random.IntN(1000)))
	l := &ledger{
		cluster: c, faults: faults, prefix: "p/" + tag + "/", deletesZeros: c.random.IntN(2) == 0, cancelsCalls: c.random.IntN(2) == 0,
		interval:   c.settings.operationInterval / pickElement[time.Duration](c.random, 1, 2, 4),
		rivalShare: pickElement(c.random, 2, 8, 64), releaseShare: pickElement(c.random, 6, 100),
		interruptionShare: pickElement(c.random, 16, 64, 1024),
		actions:           append(drawMix(c.random, tellerActions), slices.Repeat([]tellerAction{(*teller).transferAmount}, 4)...),
		balances:          map[string]int{}, tellers: map[*client]*teller{},
	}
	for index := range pickElement(c.random, 2, 3, 3, 4, 5) {
		l.keys = append(l.keys, fmt.Sprint(l.prefix, index))
	}
	observeFaults := c.onMessage
	c.onMessage = func(from, to string, message wire.Message) {
		observeFaults(from, to, message)
		l.checkConfirmation(message)
	}
	l.runStep()
	return l
}

func (l *ledger) runStep() {
	c := l.cluster
	if l.faults.load.isStopped {
		return
	}
	l.checkReplicas()
	if l.faults.isEnabled() && c.random.IntN(l.interruptionShare) == 0 {
		l.interruptCommits()
	}
	clients := c.listClients()
	if cl := pickElement(c.random, clients...); cl.isActive() {
		l.findTeller(cl).readAccounts()
	}
	if c.random.IntN(l.rivalShare) > 0 {
		clients = clients[:1]
	}
	if cl := pickElement(c.random, clients...); cl.isActive() {
		l.findTeller(cl).writeAccounts()
	}
	c.After(drawDuration(c.random, 0, l.interval*pickElement[time.Duration](c.random, 1, 1, 1, 1, 1, 1, 1, 16)), l.runStep)
}

// interruptCommits stalls most connections between nodes at their next transactional record, and a few from clients.
// A commit thus stays at one or two voters, while other writers and recoveries go on.
func (l *ledger) interruptCommits() {
	c, isStalled := l.cluster, map[[2]string]bool{}
	share := pickElement(c.random, 2, 3, 8)
	l.faults.addHold("commits", drawDuration(c.random, 0, 8*c.settings.node.Replica.RecoveryDelay), func(from, to string, message wire.Message) bool {
		exchange, isExchange := message.(*wire.Exchange)
		write, isWrite := message.(*wire.Write)
		if !(isWrite && write.Record.IsIntent() || isExchange && slices.ContainsFunc(exchange.Proposals, func(p wire.Proposal) bool { return p.Record.Transactional })) {
			return false
		}
		connection := [2]string{from, to}
		if _, isDrawn := isStalled[connection]; !isDrawn {
			isStalled[connection] = isExchange == (c.random.IntN(share) > 0)
		}
		return isStalled[connection]
	})
}

func (l *ledger) findTeller(cl *client) *teller {
	if l.tellers[cl] == nil {
		l.tellers[cl] = &teller{client: cl, ledger: l, accounts: map[string]account{}, callCounts: map[string]int{}, lastWrites: map[string]*history.Write{}}
		l.tellers[cl].openView()
	}
	return l.tellers[cl]
}

func (t *teller) writeAccounts() {
	c := t.cluster
	switch {
	case t.isOpeningOwner:
	case t.owner == nil:
		t.isOpeningOwner = true
		t.openCount++
		t.dispatcher.OpenWriter(fmt.Sprint("teller", c.random.IntN(8)), writer.Options{}, func(opened *writer.Writer, _ error) {
			t.owner, t.isOpeningOwner = opened, false
			t.openCount--
			clear(t.accounts)
		})
	case !slices.ContainsFunc(t.ledger.keys, func(key string) bool { return t.callCounts[key] > 1 }):
		pickElement(c.random, t.ledger.actions...)(t)
	}
}

// pickKeys returns at least two of the ledger's keys, in a random order.
func (t *teller) pickKeys() []string {
	keys, random := slices.Clone(t.ledger.keys), t.cluster.random
	random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:min(len(keys), pickElement(random, 2, 2, 3, len(keys)))]
}

// prepareKeys reports whether the balances of keys are known. If not, it acquires the keys, unless they are busy.
func (t *teller) prepareKeys(keys []string) bool {
	if slices.ContainsFunc(keys, func(key string) bool { return t.callCounts[key] > 0 }) {
		return false
	}
	isKnown := !slices.ContainsFunc(keys, func(key string) bool { _, isOwned := t.accounts[key]; return !isOwned })
	if !isKnown {
		t.acquireKeys(keys)
	}
	return isKnown
}

func (t *teller) acquireKeys(keys []string) {
	kind := pickElement(t.cluster.random, history.Force, history.Force, history.Acquire)
	var postings []posting
	for _, key := range keys {
		postings = append(postings, posting{key: key, kind: kind})
	}
	t.submitPostings(postings)
}

func (t *teller) acquireAccounts() { t.acquireKeys(t.pickKeys()) }

func (t *teller) acquireAccount() { t.acquireKeys(t.pickKeys()[:1]) }

func (t *teller) newPosting(key string, balance int) posting {
	if balance == 0 && t.ledger.deletesZeros {
		return posting{key, history.Delete, 0}
	}
	if t.cluster.random.IntN(t.ledger.releaseShare) == 0 {
		return posting{key, history.Release, balance}
	}
	return posting{key, history.Put, balance}
}

// transferAmount moves an amount between two keys. Further members keep their balances.
func (t *teller) transferAmount() {
	keys, random := t.pickKeys(), t.cluster.random
	if !t.prepareKeys(keys) {
		return
	}
	amount := pickElement(random, t.accounts[keys[0]].balance, 1+random.IntN(1_000_000))
	postings := []posting{t.newPosting(keys[0], t.accounts[keys[0]].balance-amount), t.newPosting(keys[1], t.accounts[keys[1]].balance+amount)}
	for _, key := range keys[2:] {
		next := t.newPosting(key, t.accounts[key].balance)
		if next.kind == history.Release {
			next.kind = history.ReleaseKeepingValue
		}
		postings = append(postings, next)
	}
	t.submitPostings(postings)
}

// overwriteAccounts depends on no earlier call, and so may queue behind one.
func (t *teller) overwriteAccounts() {
	var postings []posting
	total := 0
	for _, key := range t.ledger.keys[1:] {
		balance := pickElement(t.cluster.random, 0, 1+t.cluster.random.IntN(1_000_000))
		postings, total = append(postings, t.newPosting(key, balance)), total+balance
	}
	t.submitPostings(append(postings, t.newPosting(t.ledger.keys[0], -total)))
}

// rewriteAccount is a plain write that keeps the balance.
func (t *teller) rewriteAccount() {
	key := t.pickKeys()[0]
	if known := t.accounts[key]; known.isLive && t.callCounts[key] == 0 {
		t.submitPostings([]posting{t.newPosting(key, known.balance)})
	}
}

// submitPostings records a write for each of postings, and submits them as a commit or, if there is one, as a plain write.
func (t *teller) submitPostings(postings []posting) {
	c, owner := t.cluster, t.owner
	writes, members := make([]*history.Write, len(postings)), make([]writer.Operation, len(postings))
	for index, next := range postings {
		writes[index] = c.recordWrite(t.address, owner.GetIdentity(), next.kind, next.key)
		members[index] = newOperation(writes[index])
		if writes[index].Content.Found {
			t.ledger.balances[writes[index].Content.Value] = next.balance
		}
		t.callCounts[next.key]++
		t.lastWrites[next.key] = writes[index]
		delete(t.accounts, next.key)
		t.openCount++
	}
	c.logf("%s starts %v: %v", t.address, postings, writes)
	operation := c.submitMembers(owner, members, func(results []writer.Result) { t.finishPostings(owner, writes, results) })
	if t.ledger.cancelsCalls && c.random.IntN(8) == 0 {
		t.process.After(drawDuration(c.random, 0, 20*millisecond), func() { owner.Cancel(operation, session.ErrUnavailable) })
	}
}

// submitMembers submits a commit or, for one member, a plain write. done gets the result of each member.
func (c *cluster) submitMembers(owner *writer.Writer, members []writer.Operation, done func([]writer.Result)) *writer.Operation {
	operation := &members[0]
	if len(members) > 1 {
		operation = new(writer.Operation)
		if err := operation.SetMembers(members); err != nil {
			c.fail(err)
		}
	}
	for index := 0; c.settings.hasDeltas && index < len(members); index++ {
		c.encodeValue(owner, &members[index])
	}
	operation.Handler = writer.HandlerFunc(func(result writer.Result) {
		results := slices.Repeat([]writer.Result{result}, len(members))
		for index := 0; len(members) > 1 && result.Err == nil && index < len(members); index++ {
			results[index], _ = operation.FindMemberResult(members[index].Key)
		}
		done(results)
	})
	if err := owner.Reserve(operation); err != nil {
		c.fail(err)
	}
	owner.Submit(operation)
	return operation
}

func (t *teller) finishPostings(owner *writer.Writer, writes []*history.Write, results []writer.Result) {
	acquired, result := map[string]history.Content{}, results[0]
	for index, write := range writes {
		t.finishWrite(write, results[index])
		t.callCounts[write.Key]--
		if owner != t.owner || write != t.lastWrites[write.Key] {
			continue
		}
		if isAcquisition := write.Kind == history.Acquire || write.Kind == history.Force; result.Err == nil && (isAcquisition || write.Kind == history.Put) {
			t.accounts[write.Key] = account{t.ledger.balances[write.Content.Value], write.Content.Found}
			if isAcquisition {
				acquired[write.Key] = write.Content
			}
		}
	}
	if len(writes) > 1 && result.Err == nil {
		t.cluster.counts[Commits]++
	}
	if len(acquired) == len(t.ledger.keys) {
		t.ledger.checkSum(fmt.Sprint("the acquisition of ", slices.Sorted(maps.Keys(acquired)), " by ", t.address), func(key string) history.Content { return acquired[key] })
	}
	if errors.Is(result.Err, writer.ErrFenced) && owner == t.owner {
		t.owner = nil
	}
}
