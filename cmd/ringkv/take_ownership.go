package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// ownedVersion is the owner and the version of a key's newest record.
type ownedVersion struct {
	owner   record.Writer
	version record.Version
}

// acquireCheckedKey acquires key and returns nil, unless another name owns it at another version than checked. It then returns that record.
func acquireCheckedKey(ctx context.Context, writer *ringkv.Writer, key string, checked *ownedVersion) (*ownedVersion, error) {
	var newest atomic.Pointer[ownedVersion]
	_, err := writer.Acquire(ctx, key, admin.ForceOnlyFrom(func(owner record.Writer, version record.Version) bool {
		newest.Store(&ownedVersion{owner, version})
		return checked != nil && version == checked.version
	}))
	refused := newest.Load()
	if errors.Is(err, ringkv.ErrNotOwner) && !errors.Is(err, ringkv.ErrDenied) && refused != nil && refused.owner.Name != "" && (checked == nil || *refused != *checked) {
		return refused, nil
	}
	return nil, err
}

// takeIdleKey acquires key unless a running writer owns it. It takes only a version that precedes a check of its owner, and
// checks again if there is a later one, which may be a mere copy. waitDuration does not count against the deadline of ctx.
func takeIdleKey(ctx context.Context, operator *admin.Client, writer *ringkv.Writer, key string) (waitDuration time.Duration, err error) {
	owned, err := acquireCheckedKey(ctx, writer, key, nil)
	if owned == nil {
		return 0, err
	}
	// Only this check waits for a crashed owner, which a takeover loop may adopt meanwhile.
	startTime := time.Now()
	err = requireStoppedOwner(ctx, operator, key, owned.owner, writer.Name())
	waitDuration = time.Since(startTime)
	ctx, cancel := admin.ExtendDeadline(ctx, waitDuration)
	defer cancel()
	for err == nil && owned != nil {
		if err = requireStoppedOwner(ctx, operator, key, owned.owner, writer.Name()); err == nil {
			owned, err = acquireCheckedKey(ctx, writer, key, owned)
		}
	}
	return waitDuration, err
}

// requireStoppedOwner returns an error if owner, or the adopter of its keys, runs. ownName is held by this command.
func requireStoppedOwner(ctx context.Context, operator *admin.Client, key string, owner record.Writer, ownName string) error {
	adoptions, err := operator.ListAdoptions(ctx)
	if err != nil {
		return err
	}
	name := adoptions[owner.Name].ResolveOwner(owner)
	if name == "" || name == ownName {
		return nil
	}
	liveNames, err := operator.FilterConnectedWriters(ctx, map[string]bool{name: true})
	if err != nil {
		return fmt.Errorf("check whether writer %q, which owns key %.100q, runs: %w; --force takes the key without that check", name, key, err)
	}
	if slices.Contains(liveNames, name) {
		return fmt.Errorf("key %.100q belongs to the live writer %q: --force takes it, and leaves that writer its other keys", key, name)
	}
	return nil
}
