package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// lastingTTL does not pass within a run.
const lastingTTL = time.Hour

// market runs beside the workload, and moves two keys of its own between more names than a record lists. Most of its calls
// wait for the one before, so that the history shows for certain who has lost a key, which the racing workload rarely does.
type market struct {
	cluster *cluster
	faults  *injector
	keys    []string
	traders []*trader
	// holders has, for each key, the traders of its acknowledged writes, latest last. It only steers the calls.
	holders   map[string][]*trader
	steps     []marketStep
	isStopped bool
}

// trader is one writer name.
type trader struct {
	name string
	// owner is nil while the name is not open at client.
	client *client
	owner  *writer.Writer
	// isCached is history.Write.IsCached.
	isCached, isOpening bool
}

// marketStep makes calls for keys, and then calls next at most once.
type marketStep func(m *market, keys []string, next func())

var marketSteps = []weighted[marketStep]{
	{3, (*market).putItems},
	{2, (*market).deleteItems},
	{3, (*market).displaceItems},
	{2, (*market).takeItems},
	{1, (*market).passItemsAround},
	{2, (*market).adoptHolder},
	{2, (*market).acquireWithLostReply},
	{3, (*market).writeAsFormerHolder},
	{2, (*market).writeAsAnyTrader},
	{2, (*market).reopenTrader},
	{2, (*market).stayIdle},
}

func startMarket(faults *injector) *market {
	c := faults.cluster
	tag := c.random.IntN(1000)
	m := &market{cluster: c, faults: faults, keys: []string{fmt.Sprintf("m/{m%d}0", tag), fmt.Sprintf("m/{m%d}1", tag)}}
	m.steps = append(drawMix(c.random, marketSteps), (*market).putItems, (*market).displaceItems, (*market).writeAsFormerHolder)
	for index := range pickElement(c.random, 2, 3, 7) {
		m.traders = append(m.traders, &trader{name: fmt.Sprint("trader-", index)})
		m.openTrader(m.traders[index], func() {})
	}
	m.holders = map[string][]*trader{m.keys[0]: {m.traders[0]}, m.keys[1]: {m.traders[0]}}
	m.runStep()
	return m
}

// runStep starts the next step when this one ends, or when a fault has delayed it. Its calls then race with the later ones.
func (m *market) runStep() {
	c, isEnded := m.cluster, false
	next := func() {
		if !isEnded && !m.isStopped {
			isEnded = true
			c.After(drawDuration(c.random, 0, millisecond), m.runStep)
		}
	}
	c.After(c.settings.faultDuration*pickElement[time.Duration](c.random, 1, 4), next)
	pickElement(c.random, m.steps...)(m, pickElement(c.random, m.keys[:1], m.keys[:1], m.keys[:1], m.keys[1:], m.keys), next)
}

func (m *market) getHolder(keys []string) *trader {
	return m.holders[keys[0]][len(m.holders[keys[0]])-1]
}

func (m *market) pickOtherTrader(keys []string) *trader {
	return pickElement(m.cluster.random, slices.DeleteFunc(slices.Clone(m.traders), func(t *trader) bool { return t == m.getHolder(keys) })...)
}

// pickFormerHolder prefers the last one, and those at the end of a record's list.
func (m *market) pickFormerHolder(keys []string) *trader {
	holders := m.holders[keys[0]]
	return holders[max(0, len(holders)-1-pickElement(m.cluster.random, 1, 1, 1, 2, 3, 4, 5, 6))]
}

func (m *market) putItems(keys []string, next func()) {
	m.submitCall(m.getHolder(keys), history.Put, keys, next)
}

func (m *market) deleteItems(keys []string, next func()) {
	m.submitCall(m.getHolder(keys), history.Delete, keys, next)
}

// takeItems moves keys to another trader, by force or after a release.
func (m *market) takeItems(keys []string, next func()) {
	nextOwner := m.pickOtherTrader(keys)
	if kind := pickElement(m.cluster.random, history.Force, history.Force, history.ReleaseKeepingValue, history.Release); kind == history.Force {
		m.submitCall(nextOwner, kind, keys, next)
	} else {
		m.submitCall(m.getHolder(keys), kind, keys, func() { m.submitCall(nextOwner, history.Acquire, keys, next) })
	}
}

// displaceItems has another name take keys, and delete them or write a value that may expire.
func (m *market) displaceItems(keys []string, next func()) {
	m.takeItems(keys, func() {
		m.submitCall(m.getHolder(keys), pickElement(m.cluster.random, history.Delete, history.Delete, history.Put), keys, next)
	})
}

func (m *market) passItemsAround(keys []string, next func()) {
	var passOn func(remaining []*trader)
	passOn = func(remaining []*trader) {
		if len(remaining) == 0 {
			m.deleteItems(keys, next)
		} else {
			m.submitCall(remaining[0], history.Force, keys, func() { passOn(remaining[1:]) })
		}
	}
	passOn(m.traders[m.cluster.random.IntN(len(m.traders)):])
}

// adoptHolder has another trader adopt the holder, whose name then opens again.
func (m *market) adoptHolder(keys []string, next func()) {
	target, adopter := m.getHolder(keys), m.pickOtherTrader(keys)
	if !target.isOpen() || !adopter.isOpen() {
		next()
		return
	}
	adopter.client.adoptAs(adopter.owner, target.owner.GetIdentity(), func([]string) {
		kind := pickElement(m.cluster.random, history.Resume, history.Resume, history.Delete)
		m.submitCall(adopter, kind, keys[:1], func() { m.openTrader(target, next) })
	})
}

// acquireWithLostReply has a former holder acquire keys in any way. Before it learns that its reply is lost, the value may expire, or
// another trader may take and delete the keys. Then a new writer of its name writes them, which only a reported acquisition allows.
func (m *market) acquireWithLostReply(keys []string, next func()) {
	c, holder, former := m.cluster, m.getHolder(keys), m.pickFormerHolder(keys)
	if holder == former || !holder.isOpen() || !former.isOpen() {
		next()
		return
	}
	acquire := func(kind history.Kind, keys []string) {
		if !former.isOpen() || !m.faults.isEnabled() {
			next()
			return
		}
		m.faults.loseWriteReplies(former.client, drawDuration(c.random, c.settings.faultDuration/2, 2*c.settings.faultDuration))
		m.submitCall(former, kind, keys, func() {
			m.openTrader(former, func() { m.submitCall(former, m.pickImplicitKind(), keys, next) })
		})
		if c.random.IntN(2) == 0 {
			c.After(c.settings.faultDuration/4, func() {
				m.submitCall(holder, history.Force, keys, func() { m.submitCall(holder, history.Delete, keys, func() {}) })
			})
		}
	}
	switch kind := pickElement(c.random, history.Resume, history.Resume, history.Force, history.Acquire); kind {
	case history.Resume:
		former.client.adoptAs(former.owner, holder.owner.GetIdentity(), func([]string) { acquire(kind, keys[:1]) })
	case history.Acquire:
		m.submitCall(holder, history.Release, keys, func() { acquire(kind, keys) })
	default:
		acquire(kind, keys)
	}
}

func (m *market) writeAsFormerHolder(keys []string, next func()) {
	m.submitCall(m.pickFormerHolder(keys), m.pickImplicitKind(), keys, next)
}

func (m *market) writeAsAnyTrader(keys []string, next func()) {
	m.submitCall(pickElement(m.cluster.random, m.traders...), m.pickImplicitKind(), keys, next)
}

func (m *market) pickImplicitKind() history.Kind {
	return pickElement(m.cluster.random, history.Put, history.Put, history.Put, history.Put, history.Delete, history.Release)
}

func (m *market) reopenTrader(keys []string, next func()) {
	m.openTrader(pickElement(m.cluster.random, m.getHolder(keys), m.pickFormerHolder(keys)), next)
}

// stayIdle lets values expire, tombstones be purged and the retention end.
func (m *market) stayIdle(_ []string, next func()) {
	c := m.cluster
	c.After(drawDuration(c.random, 0, 4*c.settings.faultDuration), next)
}

func (t *trader) isOpen() bool { return t.owner != nil && !t.owner.IsStopped() && t.client.isActive() }

// openTrader opens the name of t at any client. Its earlier writer keeps its incomplete calls.
func (m *market) openTrader(t *trader, next func()) {
	c := m.cluster
	switch cl := pickElement(c.random, c.listClients()...); {
	case m.isStopped || t.isOpening && !t.client.process.IsCrashed():
	case !cl.isActive():
		c.After(millisecond, func() { m.openTrader(t, next) })
	default:
		t.client, t.owner, t.isOpening, t.isCached = cl, nil, true, c.random.IntN(2) == 0
		options := writer.Options{MaxCachedKeys: 1}
		if t.isCached {
			options.MaxCachedKeys = len(m.keys) + 1
		}
		cl.openCount++
		cl.dispatcher.OpenWriter(t.name, options, func(opened *writer.Writer, err error) {
			if t.isOpening, cl.openCount = false, cl.openCount-1; err == nil {
				t.owner = opened
				next()
			}
		})
	}
}

// submitCall writes keys in one operation, which may time out.
func (m *market) submitCall(t *trader, kind history.Kind, keys []string, next func()) {
	c, cl, owner := m.cluster, t.client, t.owner
	switch {
	case m.isStopped || owner != nil && cl.process.IsPaused():
		return
	case !t.isOpen() || cl.process.IsCrashed():
		m.openTrader(t, func() { m.submitCall(t, kind, keys, next) })
		return
	}
	writes, members := make([]*history.Write, len(keys)), make([]writer.Operation, len(keys))
	for index, key := range keys {
		write := c.recordWrite(cl.address, owner.GetIdentity(), kind, key)
		write.IsCached, write.Condition = t.isCached, c.drawCondition(kind)
		write.IsProvisional = kind == history.Resume && c.random.IntN(2) == 0
		writes[index], members[index] = write, newOperation(write)
		shortTTL := drawDuration(c.random, millisecond, c.settings.faultDuration)
		if ttl := pickElement(c.random, 0, 0, lastingTTL, shortTTL, shortTTL); ttl > 0 && write.Content.Found {
			members[index].Timer.TTL = ttl
			c.recordExpiry(write, ttl)
		}
	}
	cl.openCount += len(keys)
	c.logf("%s starts %v", cl.address, writes)
	operation := c.submitMembers(owner, members, func(results []writer.Result) {
		for index, write := range writes {
			cl.finishWrite(write, results[index])
			if c.sampleReplicas(write.Key); write.Outcome == history.Saved && t != m.getHolder(keys[index:]) {
				m.holders[write.Key] = append(m.holders[write.Key], t)
			}
		}
		if refusal, isRefusal := errors.AsType[*writer.NotOwnerError](results[0].Err); isRefusal && refusal.Owner == "" && !refusal.IsLive {
			c.counts[RefusedFormerOwners]++
		}
		next()
	})
	if timeout := pickElement(c.random, 0, c.drawTimeout()); timeout > 0 {
		cl.process.After(timeout, func() { owner.Cancel(operation, session.ErrUnavailable) })
	}
}
