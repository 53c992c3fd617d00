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

var (
	errOwnKeyRefused    = errors.New("the only writer of a key was refused")
	errLostKeyRecreated = errors.New("a writer wrote a key that another owner had taken and deleted")
)

// lastingTTL does not pass within a run.
const lastingTTL = time.Hour

// market runs beside the workload, on two keys of its own. A seller writes them with TTLs, in puts and commits
// that may time out. It must be refused exactly after a sale, in which a buyer takes a key, by force or after its release, and deletes it.
// Each step follows the last, until a client stops.
type market struct {
	cluster       *cluster
	load          *workload
	keys          []string
	seller, buyer trader
	// isPermanent holds the keys that the seller's present writer owns, and that cannot expire.
	isPermanent map[string]bool
}

type trader struct {
	*client
	owner *writer.Writer
}

func startMarket(c *cluster, load *workload) {
	tag := c.random.IntN(1000)
	m := &market{cluster: c, load: load, keys: []string{fmt.Sprintf("m/{m%d}0", tag), fmt.Sprintf("m/{m%d}1", tag)}}
	m.openSeller(func() { m.openTrader(&m.buyer, "buyer", m.listItems) })
}

func (m *market) openSeller(next func()) {
	m.isPermanent = map[string]bool{}
	m.openTrader(&m.seller, "seller", next)
}

func (m *market) openTrader(t *trader, name string, next func()) {
	c := m.cluster
	switch t.client = pickElement(c.random, c.listClients()...); {
	case m.load.isStopped:
	case !t.isActive():
		c.After(millisecond, func() { m.openTrader(t, name, next) })
	default:
		t.openCount++
		t.dispatcher.OpenWriter(name, writer.Options{MaxCachedKeys: pickElement(c.random, 1, 64)}, func(opened *writer.Writer, err error) {
			if t.openCount--; err == nil {
				t.owner = opened
				next()
			}
		})
	}
}

func (m *market) listItems() {
	c := m.cluster
	shortTTL := drawDuration(c.random, millisecond, c.settings.faultDuration)
	ttl, keys := pickElement(c.random, 0, lastingTTL, shortTTL, shortTTL, shortTTL), m.keys[:1+c.random.IntN(2)]
	timeout := pickElement(c.random, 0, drawDuration(c.random, 0, 4*millisecond))
	m.submitCall(m.seller, history.Put, keys, ttl, timeout, func(err error) {
		if errors.Is(err, writer.ErrNotOwner) && !slices.ContainsFunc(keys, c.isRecovered) {
			c.fail(fmt.Errorf("%w: keys %q: %w", errOwnKeyRefused, keys, err))
			return
		}
		m.continueWith(pickElement(c.random, keys...))
	})
}

// continueWith sells key, acquires it again, perhaps after a restart of the seller, or leaves it.
func (m *market) continueWith(key string) {
	reacquire := func() { m.saveCall(m.seller, history.Acquire, key, func() { m.continueWith(key) }) }
	switch choice := m.cluster.random.IntN(8); {
	case choice < 3 && (m.isPermanent[key] || m.cluster.expiries.lastValues[key].Owner == m.seller.owner.GetIdentity()):
		m.sellItem(key, history.Force)
	case choice == 5:
		m.submitCall(m.seller, history.Disown, []string{key}, 0, 0, func(err error) {
			if err == nil && m.cluster.expiries.lastValues[key].Owner.Name == "" {
				m.sellItem(key, history.Acquire)
			} else {
				reacquire()
			}
		})
	case choice == 3:
		reacquire()
	case choice == 4:
		m.openSeller(reacquire)
	default:
		m.listItems()
	}
}

// sellItem has the buyer take key with an acquisition of kind. If the value expires first, the buyer takes nothing from the seller.
func (m *market) sellItem(key string, kind history.Kind) {
	c := m.cluster
	listed := c.expiries.lastValues[key].Version
	m.saveCall(m.buyer, kind, key, func() {
		m.saveCall(m.buyer, history.Delete, key, func() {
			last := c.expiries.lastValues[key]
			isSold := m.isPermanent[key] || last.Owner.Name == "buyer" && last.Version != listed
			c.counts[Sales]++
			m.writeSoldKey(key, isSold)
		})
	})
}

// writeSoldKey has the seller put key, perhaps after deletes that may time out. None may succeed if isSold.
func (m *market) writeSoldKey(key string, isSold bool) {
	c := m.cluster
	kind, ttl, timeout := history.Put, pickElement(c.random, 0, lastingTTL), time.Duration(0)
	if c.random.IntN(3) == 0 {
		kind, ttl, timeout = history.Delete, 0, pickElement(c.random, 0, drawDuration(c.random, 0, millisecond))
	}
	m.submitCall(m.seller, kind, []string{key}, ttl, timeout, func(err error) {
		switch {
		case err == nil && isSold && !c.isRecovered(key):
			c.fail(fmt.Errorf("%w: %s of key %q", errLostKeyRecreated, kind, key))
		case kind == history.Delete:
			m.writeSoldKey(key, isSold)
		default:
			m.saveCall(m.seller, history.Acquire, key, m.listItems)
		}
	})
}

// saveCall repeats a call, which may time out, until it is saved.
func (m *market) saveCall(t trader, kind history.Kind, key string, next func()) {
	m.submitCall(t, kind, []string{key}, 0, m.cluster.drawTimeout(), func(err error) {
		if err == nil {
			next()
		} else {
			m.saveCall(t, kind, key, next)
		}
	})
}

// submitCall writes keys in one operation, after a pause in which they may expire and be purged.
func (m *market) submitCall(t trader, kind history.Kind, keys []string, ttl, timeout time.Duration, done func(error)) {
	c := m.cluster
	t.process.After(drawDuration(c.random, 0, pickElement(c.random, millisecond, millisecond, 2*c.settings.faultDuration)), func() {
		if m.load.isStopped {
			return
		}
		writes, members := make([]*history.Write, len(keys)), make([]writer.Operation, len(keys))
		for index, key := range keys {
			writes[index] = c.recordWrite(t.address, t.owner.GetIdentity(), kind, key)
			members[index] = newOperation(writes[index])
			members[index].Timer.TTL = ttl
			if t.openCount++; ttl > 0 {
				c.recordExpiry(writes[index], ttl)
			}
			if ttl > 0 || kind == history.Disown {
				delete(m.isPermanent, key)
			}
		}
		operation := c.submitMembers(t.owner, members, func(results []writer.Result) {
			for index, write := range writes {
				t.finishWrite(write, results[index])
				if acquired := results[index].Acquired; t == m.seller && results[index].Err == nil {
					m.isPermanent[write.Key] = kind == history.Put && ttl == 0 || kind == history.Acquire && !acquired.HasTimer()
				}
			}
			done(results[0].Err)
		})
		if timeout > 0 {
			t.process.After(timeout, func() { t.owner.Cancel(operation, session.ErrUnavailable) })
		}
	})
}
