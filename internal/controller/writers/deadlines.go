package writers

import (
	"time"

	"github.com/tidwall/btree"
)

// Deadlines orders writer names by a deadline. An extension only stores the new time, and a name
// moves in the order once its old deadline is due. So most renewals of a lease cost one lookup.
type Deadlines struct {
	byName map[string]*deadline
	byTime *btree.BTreeG[deadlineKey]
}

type deadline struct {
	name string
	// orderedAt is the name's time in Deadlines.byTime, and at most at.
	at, orderedAt time.Duration
	// renewableEpoch, unless zero, is the open epoch whose renewal extends the deadline to lease from then.
	renewableEpoch uint64
	lease          time.Duration
}

type deadlineKey struct {
	at    time.Duration
	entry *deadline
}

// NewDeadlines returns an empty Deadlines.
func NewDeadlines() *Deadlines {
	isEarlier := func(a, b deadlineKey) bool { return a.at < b.at || a.at == b.at && a.entry.name < b.entry.name }
	return &Deadlines{byName: map[string]*deadline{}, byTime: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true})}
}

// ExtendDeadline sets the deadline of name to at, unless it is later already. Renew then accepts renewableEpoch, for lease.
func (d *Deadlines) ExtendDeadline(name string, at time.Duration, renewableEpoch uint64, lease time.Duration) {
	entry := d.byName[name]
	if entry == nil {
		entry = &deadline{name: name, at: at, orderedAt: at}
		d.byName[name] = entry
		d.byTime.Set(deadlineKey{at, entry})
	}
	entry.at, entry.renewableEpoch, entry.lease = max(entry.at, at), renewableEpoch, lease
}

// Renew extends the deadline of writer's name to its lease from now. It reports false unless writer has the renewable epoch.
func (d *Deadlines) Renew(writer Identity, now time.Duration) bool {
	entry := d.byName[writer.Name]
	if entry == nil || entry.renewableEpoch != writer.Epoch || writer.Epoch == 0 {
		return false
	}
	entry.at = max(entry.at, now+entry.lease)
	return true
}

// RemoveDeadline removes name, if it is present.
func (d *Deadlines) RemoveDeadline(name string) {
	if entry := d.byName[name]; entry != nil {
		delete(d.byName, name)
		d.byTime.Delete(deadlineKey{entry.orderedAt, entry})
	}
}

// IsEmpty reports whether no name has a deadline.
func (d *Deadlines) IsEmpty() bool { return len(d.byName) == 0 }

// ListDueNames returns up to maxCount names whose deadlines are at or before now, earliest first.
func (d *Deadlines) ListDueNames(now time.Duration, maxCount int) (names []string) {
	var due []deadlineKey
	for len(due) < maxCount {
		first, exists := d.byTime.Min()
		if !exists || first.at > now {
			break
		}
		if d.byTime.PopMin(); first.at == first.entry.at {
			due = append(due, first)
		} else {
			first.entry.orderedAt = first.entry.at
			d.byTime.Set(deadlineKey{first.entry.at, first.entry})
		}
	}
	for _, key := range due {
		d.byTime.Set(key)
		names = append(names, key.entry.name)
	}
	return names
}
