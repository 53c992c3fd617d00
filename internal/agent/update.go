package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/client"
)

// update is a command that reads one key and then writes it, atomically.
type update struct {
	// decide returns the write for the key's newest state. It may run several times, and on any goroutine.
	decide func(current *ringkv.Item) (change, error)
	// writeReply gets the state that the command found, and its decision for that state.
	writeReply func(reply *resp.Buffer, found *keyState, decided change)
	// isCreation lets it write an absent key that the writer's name has lost, as SET NX does.
	isCreation bool
	// ignoresOwner makes a value of another owner count as a value, instead of refusing the command. decide must then write nothing.
	ignoresOwner bool
	// byteCount is the size of the arguments that it retains.
	byteCount int
}

// keyState is the newest state of a key.
type keyState struct {
	ringkv.Item
	hasTTL bool
}

// change is the decision of an update. The zero change leaves the key alone.
type change struct {
	kind  changeKind
	value []byte
	// ttl, unless zero, sets a new deadline.
	ttl         time.Duration
	isEphemeral bool
}

type changeKind uint8

const (
	changeNothing changeKind = iota
	changeDelete
	// changeReplace is a SET, which ends the key's deadline and its being ephemeral.
	changeReplace
	// changeValue keeps both, and changeDeadline keeps the latter.
	changeValue
	changeDeadline
)

// errUnchanged ends a Swap without a write.
var errUnchanged = errors.New("the command leaves the key unchanged")

// isUnowned reports whether key is under an --unowned-prefix.
func (s *server) isUnowned(key string) bool {
	return slices.ContainsFunc(s.config.UnownedPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// checkOwnedKeys refuses a command that would give one of keys an owner, or write it in a commit, although it is unowned.
func (s *server) checkOwnedKeys(keys []string) error {
	if index := slices.IndexFunc(keys, s.isUnowned); index >= 0 {
		return fmt.Errorf("the key %.64q is under an --unowned-prefix, so it is written by itself and has no owner: use SET, DEL or another command of one key, outside MULTI", keys[index])
	}
	return nil
}

// runUpdate runs or starts command for connection.keys, which has one element.
func (c *connection) runUpdate(command update) error {
	var found keyState
	key := c.keys[0]
	writeReply := func() error {
		decided, err := command.decide(&found.Item)
		if err == nil {
			c.stream.ObserveValue(len(found.Value))
			command.writeReply(c.output, &found, decided)
		}
		return err
	}
	if c.server.isUnowned(key) {
		return c.startNamelessWrite(command.byteCount+c.stream.GetExpectedValueBytes(), writeReply, func(ctx context.Context) (err error) {
			found, err = c.server.updateUnownedKey(ctx, key, command.decide)
			return command.filterRefusal(&found, err)
		})
	}
	if _, err := c.getWriter(key); err != nil {
		return c.countRefusal(err)
	}
	if err := c.gate.lockKeys(c.keys, c.keys); err != nil {
		return c.countRefusal(err)
	}
	found, err := c.updateOwnedKey(key, command)
	if c.gate.unlockKeys(); command.filterRefusal(&found, err) != nil {
		return err
	}
	c.stream.OutputInvalidations()
	return writeReply()
}

// filterRefusal applies ignoresOwner to the outcome err.
func (u *update) filterRefusal(found *keyState, err error) error {
	if refusal, isRefused := errors.AsType[*ringkv.NotOwnerError](err); u.ignoresOwner && isRefused && refusal.Found && !mayBeApplied(err) {
		found.Found = true
		return nil
	}
	return err
}

// startNamelessWrite makes the current command's reply wait for write, which writes connection.keys with no writer name.
func (c *connection) startNamelessWrite(byteCount int, output func() error, write func(context.Context) error) error {
	complete, err := c.admitNamelessWrite(c.keys)
	if err != nil {
		return err
	}
	c.startCall(byteCount, output, func(ctx context.Context) error { return complete(write(ctx)) })
	return nil
}

// admitNamelessWrite checks the credential, and orders the write among the writes of closed connections. The caller passes its outcome to complete.
func (c *connection) admitNamelessWrite(keys []string) (complete func(error) error, err error) {
	if err = c.access.checkKeys(keys...); err == nil {
		complete, err = c.gate.startCall(keys)
	}
	return complete, c.countRefusal(err)
}

// startCall makes the current command's reply wait for call, which holds byteCount and has Config.WriteTimeout.
func (c *connection) startCall(byteCount int, output func() error, call func(context.Context) error) {
	c.stream.StartCall(&pipeline.Pending{Keys: slices.Clone(c.keys), ByteCount: byteCount, HoldsValues: c.stream.HasPending(), Output: output}, func() error {
		ctx, cancel := c.newCallContext()
		defer cancel()
		return call(ctx)
	})
}

// updateUnownedKey is atomic across all agents and clients. It returns the state that the decision was applied to.
func (s *server) updateUnownedKey(ctx context.Context, key string, decide func(*ringkv.Item) (change, error)) (found keyState, _ error) {
	previous, hadTTL, err := client.GetTarget(s.client).Swap(ctx, key, func(current ringkv.Item) (ringkv.Change, error) {
		switch decided, err := decide(&current); {
		case err != nil:
			return ringkv.Change{}, err
		case decided.isEphemeral:
			return ringkv.Change{}, errors.New("a key under an --unowned-prefix has no owner, so it cannot be EPHEMERAL")
		case decided.kind == changeNothing:
			return ringkv.Change{}, errUnchanged
		case decided.kind == changeDelete:
			return ringkv.Change{}, nil
		default:
			return ringkv.Change{Value: append([]byte{}, decided.value...), TTL: decided.ttl, KeepsTTL: decided.kind == changeValue}, nil
		}
	})
	if errors.Is(err, errUnchanged) {
		err = nil
	}
	return keyState{previous, hadTTL}, err
}

// updateOwnedKey reads key through phase 1, and writes it under the rules of Put. The connection holds its lock, which excludes
// the name's other writes, while ownership excludes the writes of other names. Only an expiry can come between, and then it starts again.
func (c *connection) updateOwnedKey(key string, command update) (found keyState, _ error) {
	for {
		// This read saves none of the command's writes.
		writes := c.writes
		c.writes = nil
		read, err := c.runWrite(func(writer *ringkv.Writer) *ringkv.Future { return client.GetTarget(writer).ResumeAsync(key) })
		if c.writes = writes; read == nil {
			return found, err
		}
		access := client.GetTarget(c.session.GetWriter())
		found.Item, err = read.WaitItem(context.Background())
		refusal, isRefused := errors.AsType[*ringkv.NotOwnerError](err)
		switch {
		case errors.Is(err, ringkv.ErrOutcomeUnknown):
			// That read has changed no value, and has ended no loss.
			return found, fmt.Errorf("%w: %s", ringkv.ErrUnavailable, err.Error())
		case err != nil && (!isRefused || refusal.Found || refusal.Owner != "" && refusal.Owner != c.session.GetWriter().Name()):
			return found, err
		}
		if found.hasTTL = access.HasTTL(read); found.hasTTL {
			if isDeleted, err := c.deleteIfOverdue(key, found.Version); err != nil {
				return found, err
			} else if isDeleted {
				continue
			}
		}
		decided, err := command.decide(&found.Item)
		// The name's later writes of an owned key follow its earlier ones, so an absent key needs no tombstone.
		if err != nil || decided.kind == changeNothing || decided.kind == changeDelete && !found.Found {
			return found, err
		}
		var options []ringkv.PutOption
		if found.Found {
			options = append(options, ringkv.IfExists())
		} else if command.isCreation {
			options = append(options, ringkv.IfAbsent())
		}
		if decided.kind >= changeValue {
			options = append(options, access.KeepTimer(read, decided.kind == changeValue))
		}
		if _, err = c.runWrite(func(writer *ringkv.Writer) *ringkv.Future {
			if decided.kind == changeDelete {
				return writer.DeleteAsync(key, options...)
			}
			return writer.PutAsync(key, decided.value, appendTimerOptions(options, decided.ttl, decided.isEphemeral)...)
		}); mayBeApplied(err) || !errors.Is(err, ringkv.ErrNotFound) && !errors.Is(err, ringkv.ErrExists) {
			return found, err
		}
	}
}

// deleteIfOverdue expires key, which the writer has just saved with version, if its deadline has passed. Its errors are definite for the command.
func (c *connection) deleteIfOverdue(key string, version ringkv.Version) (isDeleted bool, _ error) {
	ctx, cancel := c.newCallContext()
	defer cancel()
	item, ttl, err := c.server.client.GetTTL(ctx, key)
	if err != nil || item.Version == version && ttl > time.Nanosecond {
		return false, err
	}
	if item.Version == version {
		_, err = c.runWrite(func(writer *ringkv.Writer) *ringkv.Future { return writer.DeleteAsync(key) })
	}
	if errors.Is(err, ringkv.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w: %s", ringkv.ErrUnavailable, err.Error())
	}
	return true, err
}

// runWrite is submitWrite for one future, and returns its outcome. It outputs nothing, so the connection may hold a lock. The future is nil if nothing was submitted.
func (c *connection) runWrite(submit func(*ringkv.Writer) *ringkv.Future) (*ringkv.Future, error) {
	futures, err := c.submitWrite(func(writer *ringkv.Writer) []*ringkv.Future { return []*ringkv.Future{submit(writer)} }, nil)
	if err != nil {
		return nil, err
	}
	c.waitOrCancel(futures...)
	_, err = futures[0].Wait(context.Background())
	return futures[0], err
}
