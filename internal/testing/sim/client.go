package sim

import (
	"errors"
	"fmt"
	"time"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/relays"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// client is one application process. Its
// methods record their calls in the history.
type client struct {
	cluster *cluster
	address string
	process *simnet.Process
	core    clientcore.Core
	// relays is nil in a client that dials the nodes.
	relays     *relays.Selector
	session    *session.Session
	reader     *view.Reader
	dispatcher *writer.Dispatcher
	control    *control.Client
	// writer is nil until a writer is open.
	writer    *writer.Writer
	isOpening bool
	// savedVersions holds the versions that were stored, and so omits the versions of coalesced writes.
	savedVersions map[keyVersion]bool
	// openCount is the number of calls that have not returned.
	openCount int
	// readCount is the number of plain reads in progress.
	readCount int
	views     []*watcher
	// ownedKeys is the workload's guess of the keys that writer owns.
	ownedKeys map[string]bool
}

type keyVersion struct {
	key     string
	version record.Version
}

func (c *cluster) startClient() *client {
	address := fmt.Sprint("c", len(c.clients)+1)
	process := c.StartProcess(address)
	started := &client{cluster: c, address: address, process: process, savedVersions: map[keyVersion]bool{}, ownedKeys: map[string]bool{}}
	sessionConfig := c.settings.session
	sessionConfig.Loop, sessionConfig.Network, sessionConfig.Addresses = process, process, c.listAddresses()
	if c.settings.rackCount > 0 {
		// One rack in four has no node.
		sessionConfig.Rack = fmt.Sprint("rack-", len(c.clients)%(c.settings.rackCount+1))
	}
	if c.drawsRelays() {
		sessionConfig.UsesRelay, sessionConfig.Addresses = true, c.listRelayAddresses()
	}
	core := clientcore.New(clientcore.Config{
		Session: sessionConfig, Relays: c.settings.relaySelector, Router: c.settings.router, View: c.settings.view, Writer: c.settings.writer,
		OnSaved: func(saved record.Record) { started.savedVersions[keyVersion{saved.Key, saved.Version}] = true },
	})
	started.relays, started.session, started.reader, started.dispatcher, started.control = core.Relays, core.Session, core.Reader, core.Dispatcher, core.Control
	started.core = core
	for range pickElement(c.random, 1, 1, 2) {
		started.addView()
	}
	if c.settings.tickInterval > 0 {
		c.startGameLoop(process, core.Session.GetTickSchedule(), c.settings.tickInterval).stallShare = 0.05
	}
	c.clients = append(c.clients, started)
	return started
}

// stop ends the process. The writes that it has sent may still take effect.
func (cl *client) stop(mode stopMode) {
	c := cl.cluster
	c.logf("stop %s: %s", cl.address, mode)
	if mode == killProcess {
		cl.process.Kill()
	} else {
		cl.process.PowerOff()
	}
	for _, call := range c.opens {
		if call.client == cl {
			call.end = min(call.end, c.Now())
		}
	}
	for _, write := range c.history.Writes {
		if write.Client == cl.address && write.End == history.Never {
			write.End = c.Now()
		}
	}
}

// openWriter replaces the client's writer. The old one keeps its incomplete operations.
func (cl *client) openWriter(name string, options writer.Options, onOpen func()) (cancel func(cause error)) {
	call := &writerOpen{client: cl, name: name, start: cl.cluster.Now(), end: history.Never, isTool: options.IsTool}
	cl.isOpening, cl.cluster.opens = true, append(cl.cluster.opens, call)
	var cancelCause error
	cancelOpen := cl.dispatcher.OpenWriter(name, options, func(opened *writer.Writer, err error) {
		cl.writer, cl.isOpening, call.end = opened, false, cl.cluster.Now()
		clear(cl.ownedKeys)
		if err == nil {
			call.epoch = opened.GetIdentity().Epoch
			cl.cluster.logf("%s opened %v", cl.address, opened.GetIdentity())
			cl.cluster.openedWriters = append(cl.cluster.openedWriters, opened.GetIdentity())
			cl.cluster.expiries.ephemeralOwners = append(cl.cluster.expiries.ephemeralOwners, ephemeralOwner{opened, cl})
			onOpen()
		} else if !errors.Is(err, writer.ErrFenced) && !errors.Is(err, cancelCause) {
			cl.cluster.fail(fmt.Errorf("%s: open writer %q: %w", cl.address, name, err))
		}
	})
	return func(cause error) {
		cancelCause = cause
		cancelOpen(cause)
	}
}

var operationKinds = map[history.Kind]writer.Kind{
	history.Put: writer.KindPut, history.Delete: writer.KindDelete, history.Release: writer.KindRelease,
	history.Acquire: writer.KindAcquire, history.Force: writer.KindAcquire, history.Resume: writer.KindResume, history.ReleaseKeepingValue: writer.KindReleaseKeepingValue,
}

var conditions = map[history.Condition]writer.Condition{history.IfExists: writer.IfExists, history.IfAbsent: writer.IfAbsent}

func newOperation(write *history.Write) writer.Operation {
	operation := writer.Operation{Key: write.Key, Kind: operationKinds[write.Kind], Value: []byte(write.Content.Value), Condition: conditions[write.Condition], IsProvisional: write.IsProvisional}
	if write.Kind == history.Force {
		operation.Mode = record.AcquireForce
	}
	return operation
}

// recordWrite adds a write that starts now to the history, with a new value if it needs one.
func (c *cluster) recordWrite(address string, identity record.Writer, kind history.Kind, key string) *history.Write {
	write := &history.Write{Client: address, Writer: identity, Kind: kind, Key: key, Start: c.Now(), End: history.Never}
	if kind == history.Put || kind == history.Release {
		write.Content = history.Content{Found: true, Value: formatValue(len(c.valueWrites), c.random.IntN(c.settings.maxPaddingBytes))}
		if c.settings.hasDeltas {
			write.Content.Value = c.drawEditedValue(len(c.valueWrites), key)
		}
		c.valueWrites = append(c.valueWrites, write)
		c.valuesByChecksum[record.ComputeChecksum([]byte(write.Content.Value))] = write.Content.Value
	}
	c.history.Writes = append(c.history.Writes, write)
	return write
}

// drawCondition returns a condition that kind allows, or more often none.
func (c *cluster) drawCondition(kind history.Kind) history.Condition {
	switch kind {
	case history.Put:
		return pickElement(c.random, "", "", "", "", history.IfExists, history.IfAbsent)
	case history.Delete:
		return pickElement(c.random, "", "", "", "", history.IfExists, history.IfAbsent)
	default:
		return ""
	}
}

// submitWrite starts an operation, and cancels it after timeout unless that is zero.
func (cl *client) submitWrite(kind history.Kind, key string, timeout time.Duration) *history.Write {
	return cl.submitTimedWrite(kind, key, writer.Timer{}, timeout)
}

func (cl *client) submitTimedWrite(kind history.Kind, key string, timer writer.Timer, timeout time.Duration) *history.Write {
	c, owner := cl.cluster, cl.writer
	write := c.recordWrite(cl.address, owner.GetIdentity(), kind, key)
	if c.settings.drawsConditions {
		write.Condition = c.drawCondition(kind)
	}
	operation := new(newOperation(write))
	operation.Timer, operation.IsAsync = timer, c.random.IntN(2) == 0
	operation.Handler = writer.HandlerFunc(func(result writer.Result) { cl.finishWrite(write, result) })
	cl.openCount++
	if c.options.Log != nil {
		c.logf("%s starts %s of %s %v", cl.address, kind, key, write.Content)
	}
	if c.settings.hasDeltas {
		c.encodeValue(owner, operation)
	}
	if err := owner.Reserve(operation); err != nil {
		c.fail(err)
	}
	owner.Submit(operation)
	if timeout > 0 {
		cl.process.After(timeout, func() { owner.Cancel(operation, session.ErrUnavailable) })
	}
	return write
}

func (cl *client) finishWrite(write *history.Write, result writer.Result) {
	c := cl.cluster
	cl.openCount--
	write.End = c.Now()
	switch {
	case result.Err == nil:
		write.Outcome, write.Version = history.Saved, result.Version
		write.IsCoalesced = !cl.savedVersions[keyVersion{write.Key, result.Version}]
		if acquired := result.Acquired; acquired != nil {
			write.Content = c.decodeContent(acquired)
		}
		cl.ownedKeys[write.Key] = write.Kind != history.Release && write.Kind != history.Delete && write.Kind != history.ReleaseKeepingValue
	case !errors.Is(result.Err, writer.ErrOutcomeUnknown):
		write.Outcome, write.Refusal = history.Refused, getRefusal(write, result.Err)
		cl.ownedKeys[write.Key] = false
	}
	if errors.Is(result.Err, writer.ErrFenced) && cl.writer != nil && cl.writer.GetIdentity() == write.Writer {
		cl.writer = nil
	}
	if c.options.Log != nil {
		c.logf("%s ends %s: %v: %v", cl.address, write.Key, write, result.Err)
	}
}

// getRefusal returns what err, the error of write or of its commit, says about the key of write.
func getRefusal(write *history.Write, err error) history.Refusal {
	if member, isMember := errors.AsType[*writer.MemberError](err); isMember && member.Key != write.Key {
		return ""
	}
	switch _, isNotOwner := errors.AsType[*writer.NotOwnerError](err); {
	case isNotOwner:
		return history.NotOwner
	case errors.Is(err, writer.ErrNotFound):
		return history.NotFound
	case errors.Is(err, writer.ErrExists):
		return history.Exists
	default:
		return ""
	}
}

// listKeys runs the listing of Writer.Scan, and passes a successful result to done.
func (cl *client) listKeys(prefix string, done func(keys []string)) {
	c := cl.cluster
	listing := history.Listing{Writer: cl.writer.GetIdentity(), Prefix: prefix, Start: c.Now()}
	cl.openCount++
	cl.writer.ListKeys(prefix, c.settings.writer.RequestTimeout, func(keys []string, err error) {
		cl.openCount--
		c.logf("%s listed %v for %v: %v", cl.address, keys, listing.Writer, err)
		if err == nil {
			listing.Keys, listing.End = keys, c.Now()
			c.history.Listings = append(c.history.Listings, listing)
			done(keys)
		}
	})
}
