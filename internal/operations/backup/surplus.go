package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/archive"
)

// maxNamedKeys limits the keys that an error names.
const maxNamedKeys = 10

// SurplusPolicy says what an import does with surplus keys: those that the destination has under its prefix, and the backup lacks.
// A backup also lacks the value of a key for which it has only an owner.
type SurplusPolicy int

const (
	// KeepSurplus leaves them unchanged.
	KeepSurplus SurplusPolicy = iota
	// RefuseSurplus fails the import before its first write.
	RefuseSurplus
	// DeleteSurplus deletes them.
	DeleteSurplus
	// RefuseSurplusOfRollback is RefuseSurplus if the import replaces a value, and otherwise KeepSurplus.
	RefuseSurplusOfRollback
)

// surplusFinder compares the keys of a destination with the keys of a backup. It holds 8 bytes for each key of the backup.
type surplusFinder struct {
	config ImportConfig
	// includesAbsentKeys makes a key with an owner and no value count too.
	includesAbsentKeys bool
	keyHashes          []uint64
}

// isReservedKey reports whether key belongs to the archive's workers or to imports, and so is no surplus key.
// A prefix of only markers selects them, so that an operator can abandon an import.
func isReservedKey(key, prefix string) bool {
	return strings.HasPrefix(key, archive.ReservedPrefix) || isMarkerKey(key) && !isMarkerKey(prefix)
}

// isExact reports whether the import must leave no surplus key.
func (f *surplusFinder) isExact() bool {
	return f.config.Surplus == RefuseSurplus || f.config.Surplus == DeleteSurplus
}

// addBackupEntries must see every selected entry of the backup before another method is called.
func (f *surplusFinder) addBackupEntries(entries []Entry) {
	if !f.isExact() {
		return
	}
	for _, entry := range entries {
		if !entry.keepsValue {
			f.keyHashes = append(f.keyHashes, xxh3.HashString(entry.Key))
		}
	}
}

// omitSurplusKeys returns entries without those with keepsValue whose keys have values in destination, so that these keep their owners too.
func omitSurplusKeys(ctx context.Context, destination Destination, entries []Entry) ([]Entry, error) {
	if !slices.ContainsFunc(entries, func(entry Entry) bool { return entry.keepsValue }) {
		return entries, nil
	}
	changes, err := destination.ListChanges(ctx, slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return !entry.keepsValue }))
	hasValue := map[string]bool{}
	for _, change := range changes {
		hasValue[change.Key] = change.Kind == ChangeDelete
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return hasValue[entry.Key] }), err
}

// visitSurplus passes the surplus keys to visit in key order, as pages of entries that delete them.
func (f *surplusFinder) visitSurplus(ctx context.Context, visit func(context.Context, []Entry) error) error {
	slices.Sort(f.keyHashes)
	var deletes []Entry
	visitPage := func() error {
		defer func() { deletes = nil }()
		return runWithTimeout(ctx, f.config.PageTimeout, func(ctx context.Context) error { return visit(ctx, deletes) })
	}
	for item, err := range f.config.Destination.ScanKeys(ctx, f.config.Prefix) {
		key := item.Key
		_, isInBackup := slices.BinarySearch(f.keyHashes, xxh3.HashString(key))
		if err == nil && !isInBackup && (item.Found || f.includesAbsentKeys) && !isReservedKey(key, f.config.Prefix) {
			if deletes = append(deletes, Entry{Key: key, IsAbsent: true}); len(deletes) == maxPageEntries {
				err = visitPage()
			}
		}
		if err != nil {
			return err
		}
	}
	if len(deletes) == 0 {
		return nil
	}
	return visitPage()
}

// requireNoSurplus returns an error that names the surplus keys and ends with advice, if there are any.
func (f *surplusFinder) requireNoSurplus(ctx context.Context, advice string) error {
	var namedKeys []string
	keyCount := 0
	err := f.visitSurplus(ctx, func(_ context.Context, deletes []Entry) error {
		keyCount += len(deletes)
		for _, entry := range deletes[:min(len(deletes), maxNamedKeys-len(namedKeys))] {
			namedKeys = append(namedKeys, entry.Key)
		}
		return nil
	})
	if err != nil || keyCount == 0 {
		return err
	}
	description := fmt.Sprintf("%q", namedKeys)
	if keyCount > len(namedKeys) {
		description += fmt.Sprintf(" and %d more", keyCount-len(namedKeys))
	}
	return fmt.Errorf("the keys %s under %q are not in the backup: %s", description, f.config.Prefix, advice)
}

// checkSurplus passes the deletes of DeleteSurplus to check, or applies RefuseSurplus.
func (f *surplusFinder) checkSurplus(ctx context.Context, check func(context.Context, []Entry) error) error {
	switch f.config.Surplus {
	case RefuseSurplus:
		return f.requireNoSurplus(ctx, "--exact deletes them, and --merge keeps them")
	case DeleteSurplus:
		return f.visitSurplus(ctx, check)
	default:
		return nil
	}
}

// deleteSurplus applies DeleteSurplus, and returns the number of deleted keys.
func (f *surplusFinder) deleteSurplus(ctx context.Context) (keyCount uint64, err error) {
	if f.config.Surplus != DeleteSurplus {
		return 0, nil
	}
	err = f.visitSurplus(ctx, func(ctx context.Context, deletes []Entry) error {
		keyCount += uint64(len(deletes))
		return f.config.Destination.WriteEntries(ctx, deletes)
	})
	return keyCount, err
}
