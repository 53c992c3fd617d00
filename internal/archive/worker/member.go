package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// Each worker has an ephemeral key under each prefix, which ends with its writer name.
	membersPrefix     = archive.ReservedPrefix + "members/"
	assignmentsPrefix = archive.ReservedPrefix + "assignments/"
	resultsPrefix     = archive.ReservedPrefix + "results/"

	// lease is the time after which the others replace a worker that has died or is paused.
	lease = 2 * time.Second
	// otherArchiveTimeout outlasts the keys of the workers of another archive that were killed just before this one started.
	otherArchiveTimeout = 5 * lease
)

var errOtherArchive = errors.New("other workers write this cluster to another archive, and a cluster has only one: stop them, or pass their URL")

// membership is the value of a key under membersPrefix.
type membership struct {
	ArchiveID uint64
	// Rank exceeds the ranks of the workers that this one found at its start.
	Rank uint64
	// FormatVersion is the wire format of the worker. One of release 0.5 has none.
	FormatVersion uint8 `json:",omitempty"`
}

// assignment is the value of a key under assignmentsPrefix: the coordinator's present round.
type assignment struct {
	Plan cut.Plan
	// BaseSequence is the sequence number of the last published cut, and BaseAge its age.
	BaseSequence uint64
	BaseAge      time.Duration
	// BaseID is the ID of that cut. A coordinator of 0.5 sends none.
	BaseID uint64 `json:",omitempty"`
	// RepairSequence, unless zero, is the number of a cut that replaces a damaged chain. It has every key, so BaseSequence is zero.
	RepairSequence uint64 `json:",omitempty"`
	// Workers has the name of the worker of each share.
	Workers        []string
	RequestTimeout time.Duration
	// CopyBytes limits what one share reads of stale slots. A coordinator of 0.5 sets no limit.
	CopyBytes int64 `json:",omitempty"`
}

func (a *assignment) getDestination() archive.Destination {
	return archive.Destination{Sequence: cmp.Or(a.RepairSequence, a.BaseSequence+1), IsBase: a.RepairSequence > 0}
}

func (a *assignment) findWorker(name string) int { return slices.Index(a.Workers, name) }

// result is the value of a key under resultsPrefix: a worker's last share.
type result struct {
	Number wire.CutNumber
	Files  []archive.File
	// Skipped has the slots that stay stale.
	Skipped cut.Spans `json:",omitempty"`
	Error   string
}

// member is one worker's writer and view of the reserved keys. It ends with its writer's lease.
type member struct {
	name      string
	archiveID uint64
	writer    *ringkv.Writer
	view      *ringkv.View
	// changes has an element after any change of the view.
	changes chan struct{}
}

// joinWorkers returns a member that follows all present ones. The caller must call leave.
func joinWorkers(ctx context.Context, client *ringkv.Client, archiveID uint64) (_ *member, err error) {
	m := &member{name: archive.WorkerNamePrefix + strings.ToLower(rand.Text()[:12]), archiveID: archiveID, changes: make(chan struct{}, 1)}
	m.view, err = client.NewView(ringkv.ViewConfig{OnChange: func(ringkv.Item) {
		select {
		case m.changes <- struct{}{}:
		default:
		}
	}})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			m.leave()
		}
	}()
	if err = m.view.WatchPrefix(ctx, archive.ReservedPrefix); err != nil {
		return nil, err
	}
	own := membership{ArchiveID: archiveID, FormatVersion: wire.FormatVersion}
	for deadline := time.Now().Add(otherArchiveTimeout); slices.ContainsFunc(m.listMembers(), m.isForeign) && ctx.Err() == nil; _ = clock.Sleep(ctx, rejoinDelay) {
		if time.Now().After(deadline) {
			return nil, errOtherArchive
		}
	}
	for _, other := range m.listMembers() {
		own.Rank = max(own.Rank, other.Rank+1)
	}
	// As a tool's, its name is never reported to the application's takeover loops.
	if m.writer, err = client.OpenWriter(ctx, m.name, ringkv.WithLease(lease), admin.MarkAsTool); err != nil {
		return nil, err
	}
	return m, m.putValue(ctx, membersPrefix, own)
}

// leave hands the worker's role to the others at once, if the cluster answers. Otherwise the lease does that.
func (m *member) leave() {
	m.view.Close()
	if m.writer == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lease)
	defer cancel()
	_, _ = m.writer.Delete(ctx, membersPrefix+m.name)
	_ = m.writer.Close()
}

// limitContext returns a context that also ends with the writer.
func (m *member) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		select {
		case <-m.writer.Done():
			cancel(fmt.Errorf("its lease of %v has ended: %w", lease, m.writer.Err()))
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (m *member) putValue(ctx context.Context, prefix string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = m.writer.Put(ctx, prefix+m.name, encoded, ringkv.Ephemeral())
	}
	return err
}

// putValueAsync ignores a failure, which leaves the others without the value.
func (m *member) putValueAsync(prefix string, value any) {
	if encoded, err := json.Marshal(value); err == nil {
		m.writer.PutAsync(prefix+m.name, encoded, ringkv.Ephemeral())
	}
}

// readValue reports whether the worker with name has a key under prefix, and decodes it into value.
// It ignores a key that an application has written there.
func (m *member) readValue(prefix, name string, value any) bool {
	item, _ := m.view.Get(prefix + name)
	return item.Found && item.Owner == name && strings.HasPrefix(name, archive.WorkerNamePrefix) && json.Unmarshal(item.Value, value) == nil
}

type namedMembership struct {
	name string
	membership
}

func (m *member) isForeign(other namedMembership) bool { return other.ArchiveID != m.archiveID }

// listMembers returns the workers of any archive, oldest first.
func (m *member) listMembers() (members []namedMembership) {
	for item := range m.view.Scan(membersPrefix) {
		if found := (namedMembership{name: item.Key[len(membersPrefix):]}); m.readValue(membersPrefix, found.name, &found.membership) {
			members = append(members, found)
		}
	}
	slices.SortFunc(members, func(a, b namedMembership) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.name, b.name))
	})
	return members
}

// listWorkers returns the names of the workers of this archive, of which the first is the coordinator, and the index of m or -1.
// If workers of two archives have joined at the same time, the workers of the later one have no index.
func (m *member) listWorkers() (names []string, ownIndex int) {
	members := m.listMembers()
	if len(members) > 0 && m.isForeign(members[0]) {
		return nil, -1
	}
	for _, other := range slices.DeleteFunc(members, m.isForeign) {
		names = append(names, other.name)
	}
	return names, slices.Index(names, m.name)
}

// selectShareWorkers returns names without the workers of release 0.5, which would neither compare TTLs nor report the slots that they skip.
func (m *member) selectShareWorkers(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		var other membership
		return name != m.name && (!m.readValue(membersPrefix, name, &other) || other.FormatVersion < wire.FormatVersion6)
	})
}
