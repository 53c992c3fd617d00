package writers

import (
	"time"

	"github.com/tidwall/btree"
)

// Deadlines orders writer names by a deadline. No operation visits the names that are not due.
type Deadlines struct {
	byName map[string]time.Duration
	byTime *btree.BTreeG[deadline]
}

type deadline struct {
	at   time.Duration
	name string
}

// NewDeadlines returns an empty Deadlines.
func NewDeadlines() *Deadlines {
	isEarlier := func(a, b deadline) bool { return a.at < b.at || a.at == b.at && a.name < b.name }
	return &Deadlines{byName: map[string]time.Duration{}, byTime: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true})}
}

// ExtendDeadline sets the deadline of name to at, unless it is later already.
func (d *Deadlines) ExtendDeadline(name string, at time.Duration) {
	if previous, exists := d.byName[name]; !exists || previous < at {
		d.RemoveDeadline(name)
		d.byName[name] = at
		d.byTime.Set(deadline{at, name})
	}
}

// RemoveDeadline removes name, if it is present.
func (d *Deadlines) RemoveDeadline(name string) {
	if at, exists := d.byName[name]; exists {
		delete(d.byName, name)
		d.byTime.Delete(deadline{at, name})
	}
}

// IsEmpty reports whether no name has a deadline.
func (d *Deadlines) IsEmpty() bool { return len(d.byName) == 0 }

// ListDueNames returns up to maxCount names whose deadlines are at or before now, earliest first.
func (d *Deadlines) ListDueNames(now time.Duration, maxCount int) (names []string) {
	d.byTime.Scan(func(next deadline) bool {
		isDue := next.at <= now && len(names) < maxCount
		if isDue {
			names = append(names, next.name)
		}
		return isDue
	})
	return names
}
