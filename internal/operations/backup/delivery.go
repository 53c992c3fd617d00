package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// StrandedOutboxes is the outbox keys that no open writer will finish: those without an owner, and those of names whose last epoch
// has ended or is a tool's. A tool does not resume the outbox of its name, and its lease outlasts a killed process by minutes.
type StrandedOutboxes struct {
	destination *clusterDestination
	// keys has the sorted entries and markers of each owner. The empty name has those without one.
	keys map[string][]string
	// toolNames has the owners whose open epoch is a tool's.
	toolNames map[string]bool
}

// FindStrandedOutboxes reads the outbox keys of the cluster of config, and changes nothing.
func FindStrandedOutboxes(ctx context.Context, config DestinationConfig) (*StrandedOutboxes, error) {
	d := newClusterDestination(config)
	keys, err := d.listOutboxKeys(ctx)
	if err != nil || len(keys) == 0 {
		return &StrandedOutboxes{}, err
	}
	stranded := &StrandedOutboxes{destination: d, keys: keys}
	err = runWithTimeout(ctx, d.Timeout, func(ctx context.Context) error {
		events, err := d.Client.NewWriterWatch("").Poll(ctx)
		if err != nil {
			return err
		}
		openNames := map[string]bool{}
		for _, event := range events {
			if d.epochs[event.Name] = event.Epoch; event.State == ringkv.WriterAlive && len(keys[event.Name]) > 0 {
				openNames[event.Name] = true
			}
		}
		stranded.toolNames, err = d.filterToolNames(ctx, openNames)
		stranded.SelectOwners(func(name string) bool { return !openNames[name] || stranded.toolNames[name] })
		return err
	})
	return stranded, err
}

// filterToolNames returns the subset of openNames that a tool has opened with a lease.
// It finds none for a credential that may not list the names, or while a leader of release 0.5 may omit wire.WriterStatus.IsLeased.
func (d *clusterDestination) filterToolNames(ctx context.Context, openNames map[string]bool) (map[string]bool, error) {
	if len(openNames) == 0 || !d.Identity.CanOperate() {
		return nil, nil
	}
	current, err := d.Admin.GetRing(ctx)
	if err != nil || current.FormatVersion < wire.FormatVersion6 {
		return nil, err
	}
	statuses, err := d.Admin.ListWriterNames(ctx)
	toolNames := map[string]bool{}
	for name, status := range statuses {
		if openNames[name] && !status.IsClosed && !status.NeedsClose && !status.IsLeased {
			toolNames[name] = true
		}
	}
	return toolNames, err
}

// ListEntries returns the sorted keys of the undelivered messages.
func (s *StrandedOutboxes) ListEntries() (entries []string) {
	for _, keys := range s.keys {
		entries = append(entries, keys...)
	}
	slices.Sort(entries)
	return slices.DeleteFunc(entries, func(key string) bool { return !inbox.IsEntryKey(key) })
}

// SelectOwners omits the keys of the owners that isSelected rejects.
func (s *StrandedOutboxes) SelectOwners(isSelected func(name string) bool) {
	maps.DeleteFunc(s.keys, func(name string, _ []string) bool { return !isSelected(name) })
}

// Deliver opens each owner's name as a tool, and delivers its outbox. It fences no process. Repeating it finishes an interrupted call.
func (s *StrandedOutboxes) Deliver(ctx context.Context) error {
	d := s.destination
	if d == nil {
		return nil // No outbox has a key.
	}
	names, err := d.Admin.ListWriterNames(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(s.toolNames, func(name string, _ bool) bool { return len(s.keys[name]) == 0 })
	var heldNames []string
	if len(s.toolNames) > 0 {
		// A tool that starts after this check has a later epoch than d.epochs, so deliverOutbox does not fence it.
		if heldNames, err = d.listLiveWriters(ctx, s.toolNames); err != nil {
			return err
		}
	}
	var errs []error
	// The keys without an owner come last: such a marker can be deleted only after its entry.
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.keys))) {
		switch {
		case name == "":
			err = d.deliverOutbox(ctx, d.releasingName, s.keys[name])
		case slices.Contains(heldNames, name):
			err = fmt.Errorf("%w %q for another command: repeat this one after it", admin.ErrNameHeld, name)
		case names[name].IsRetired:
			_, err = d.Admin.RetireWriter(ctx, name)
		default:
			err = d.deliverOutbox(ctx, name, nil)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// listOutboxKeys returns the sorted outbox keys of each owner.
func (d *clusterDestination) listOutboxKeys(ctx context.Context) (map[string][]string, error) {
	var items []ringkv.Item
	for item, err := range client.GetTarget(d.Client).ScanSavedKeys(ctx, inbox.OutboxPrefix) {
		if err != nil {
			return nil, err
		}
		if item.Found {
			items = append(items, item)
		}
	}
	if err := d.resolveOwners(ctx, items); err != nil {
		return nil, err
	}
	keys := map[string][]string{}
	for _, item := range items {
		keys[item.Owner] = append(keys[item.Owner], item.Key)
	}
	return keys, nil
}

// deliverOutbox delivers the outbox of name and unownedKeys, unless name has been opened since d.epochs was read.
func (d *clusterDestination) deliverOutbox(ctx context.Context, name string, unownedKeys []string) error {
	var writer *ringkv.Writer
	err := runWithTimeout(ctx, d.Timeout, func(ctx context.Context) (err error) {
		writer, err = d.Client.OpenWriter(ctx, name, admin.MarkAsTool, admin.WithToolLease(d.Timeout, false), admin.IfCheckedEpoch(d.epochs[name]))
		return err
	})
	if admin.IsPreempted(err) {
		return fmt.Errorf("writer %q was opened meanwhile, so repeat the command", name)
	} else if err != nil {
		return err
	}
	if err := client.GetTarget(writer).DeliverOutbox(ctx, unownedKeys); err != nil {
		return err
	}
	return writer.Close()
}

// releasesOutboxKeys reports whether the import leaves outbox keys without an owner.
func (d *clusterDestination) releasesOutboxKeys() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(d.outboxOwners)), func(name string) bool { return name == "" || d.retiredNames[name] })
}

// checkOutboxes returns an error if the import would write an outbox entry without an owner, and could not deliver it once.
func (d *clusterDestination) checkOutboxes() error {
	switch {
	case !d.releasesOutboxKeys():
		return nil
	case d.Prefix != "":
		return fmt.Errorf("the prefix %q has outbox keys that would get no owner, and their messages are exact only in a restore of all keys", d.Prefix)
	case !d.canUseReleasingName() || !d.Identity.CanWriteKey(inbox.MessagePrefix) || !d.Identity.CanWriteKey(inbox.OutboxPrefix):
		return fmt.Errorf("%w: credential %q may not deliver the outbox entries that get no owner, which needs the prefixes %q and %q and the writer %q",
			ringkv.ErrDenied, d.Identity.Name, inbox.MessagePrefix, inbox.OutboxPrefix, d.releasingName)
	}
	return nil
}

// DeliverMessages implements Destination.
func (d *clusterDestination) DeliverMessages(ctx context.Context) error {
	if !d.releasesOutboxKeys() {
		return nil
	}
	keys, err := d.listOutboxKeys(ctx)
	if err != nil {
		return err
	}
	writer, err := d.addWriter(ctx, d.releasingName)()
	if err != nil {
		return err
	}
	return client.GetTarget(writer).DeliverOutbox(ctx, keys[""])
}
