package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// errWrongStandby reports a standby that breaks one of its promises.
var errWrongStandby = errors.New("the standby is wrong")

// standbyMembershipFaults omits the entries of membershipFaults that need the history of a workload.
var standbyMembershipFaults = []weighted[fault]{
	{2, (*injector).wipeDisk}, {1, (*injector).destroyNode}, {2, (*injector).restoreDisk}, {1, (*injector).corruptDisk},
	{1, (*injector).leaveNode}, {1, (*injector).joinNode}, {1, (*injector).runMaintenance},
}

// standbyRole is what a client of a standby does.
type standbyRole int

const (
	roleReader standbyRole = iota
	roleFollower
	rolePromoter
)

// standbyRun gives each role to a client, and to a new one after that has crashed.
type standbyRun struct {
	*cluster
	primary *primaryModel
	roles   []standbyRole
	holders []*client
	// promotedSequence is zero until a promoter has succeeded. leastSequence is the cut that the promotion must include.
	promotedSequence, leastSequence uint64
	// appliedSequence is the last cut that a follower has saved.
	appliedSequence uint64
	// isChanged ends the checks of reads, once writers use the promoted cluster.
	isChanged bool
	// hasKnownLag is set by a read whose lag is known.
	hasKnownLag bool
}

// RunStandby is Run for a standby with two followers, which is promoted under faults.
func RunStandby(seed uint64, options Options) Result {
	drawn := drawSettings(seed)
	drawn.isStandby, drawn.duration = true, 3*drawn.duration
	drawn.keys = append(drawn.keys, "untagged-1", "untagged-2")
	if seed%4 == 0 {
		drawn.drawRelayTuning(rand.New(rand.NewPCG(seed, 3)))
	}
	return runScenario(drawn, options, func(c *cluster) {
		run := &standbyRun{cluster: c, primary: startPrimaryModel(c), roles: []standbyRole{roleReader, roleReader, roleFollower, roleFollower}}
		run.assignRoles()
		faults := startFaults(c, &workload{cluster: c})
		faults.mix = append(faults.mix, (*injector).restartClient, (*injector).pauseClient)
		c.advanceTime(c.settings.duration)
		if c.random.IntN(4) == 0 {
			faults.stop()
			run.hasKnownLag = false
			sequence := run.primary.getNewestSequence()
			c.waitUntil("a known lag, and a later cut", func() bool { return run.hasKnownLag && run.appliedSequence > sequence })
		}
		run.startPromotion()
		c.advanceTime(drawDuration(c.random, 0, c.settings.duration/2))
		if !faults.isStopped {
			faults.stop()
		}
		c.waitUntil("the promotion", func() bool { return run.promotedSequence > 0 && faults.hasEnded() })
		c.waitUntilHealthy()
		// Any pending write of a follower settles meanwhile.
		c.advanceTime(4 * c.settings.node.Replica.RecoveryDelay)
		if c.err == nil {
			run.checkPromotedKeys()
			run.checkPromotedWriters()
		}
	})
}

func (r *standbyRun) failf(format string, arguments ...any) {
	r.fail(fmt.Errorf("%w: %s", errWrongStandby, fmt.Sprintf(format, arguments...)))
}

func (r *standbyRun) assignRoles() {
	for index, role := range r.roles {
		if index == len(r.holders) {
			r.holders = append(r.holders, nil)
		}
		if holder := r.holders[index]; holder == nil || holder.process.IsCrashed() {
			spares := slices.DeleteFunc(r.listClients(), func(cl *client) bool { return slices.Contains(r.holders, cl) })
			if len(spares) == 0 {
				spares = append(spares, r.startClient())
			}
			r.holders[index] = spares[0]
			r.startRole(spares[0], role)
		}
	}
	r.After(r.settings.operationInterval, r.assignRoles)
}

func (r *standbyRun) startRole(cl *client, role standbyRole) {
	cl.process.After(drawDuration(r.random, microsecond, r.settings.operationInterval), func() {
		switch {
		case cl.session.GetRing() == nil:
			r.startRole(cl, role)
		case role == roleReader:
			r.startReader(cl)
		default:
			r.startFollower(cl, role)
		}
	})
}

// startPromotion usually waits for a follower's write, so that it starts within a cut. One in four is forced while the primary runs.
func (r *standbyRun) startPromotion() {
	isWriting := false
	r.onDelivery = func(_, _ string, message wire.Message) { _, isWriting = message.(*wire.Write) }
	r.RunUntil(r.settings.duration/2, func() bool { return r.err != nil || isWriting })
	r.onDelivery, r.primary.isStopped, r.roles = nil, r.random.IntN(4) > 0, append(r.roles, rolePromoter)
	r.leastSequence = max(1, r.primary.getNewestSequence())
}

func (r *standbyRun) startFollower(cl *client, role standbyRole) {
	var progress wire.StandbyProgress
	skipsArchive := role == rolePromoter && r.random.IntN(4) == 0
	r.logf("%s starts with role %d", cl.address, role)
	follower.Start(follower.Config{
		Loop: cl.process, Core: cl.core, ArchiveURL: "archive", Promotes: role == rolePromoter, Lease: 4 * r.settings.faultDuration,
		OnProgress: func(saved wire.StandbyProgress) {
			if r.logf("%s has the progress %+v", cl.address, saved); saved.AppliedSequence > r.appliedSequence {
				r.appliedSequence = saved.AppliedSequence
				r.counts[AppliedCuts]++
			}
			progress = saved
		},
		OpenStream: func(progress wire.StandbyProgress) follower.Stream {
			stream := r.primary.openStream(cl.process, progress)
			if progress.StartedSequence > progress.AppliedSequence {
				r.counts[InterruptedCuts]++
			}
			if skipsArchive {
				stream.Close()
			} else if role == rolePromoter {
				stream.lastSequence = new(max(1, r.primary.getNewestSequence()))
			}
			if skipsArchive && progress.IsAtCut() {
				r.leastSequence = min(r.leastSequence, progress.AppliedSequence)
			}
			return stream
		},
	}, func(err error) {
		if r.logf("%s ends: %v", cl.address, err); err != nil {
			r.startRole(cl, role)
		} else if role == rolePromoter {
			r.operator.runCommand(wire.Command{Action: wire.ActionGetStandby}, func(reply *wire.CommandReply) {
				if r.promotedSequence = reply.Standby.Progress.AppliedSequence; !reply.Standby.IsPromoted || r.promotedSequence < max(r.leastSequence, progress.AppliedSequence) {
					r.failf("the promotion has ended in the state %+v, expected cut %d or later", reply.Standby, r.leastSequence)
				}
			})
		}
	})
}

// standbyObserver is one sequence of reads. It has the index in primaryModel.writes below which each key must not go.
type standbyObserver map[string]int

func (r *standbyRun) startReader(cl *client) {
	viewed, read := standbyObserver{}, standbyObserver{}
	watched := cl.reader.NewView(view.Options{OnChange: func(item view.Item) { r.checkItem(cl, standbyObserver{}, item) }})
	watched.Watch(r.settings.keys, func(error) {})
	var sampleView, readTag func()
	sampleView = func() {
		keys := pickElement(r.random, r.primary.tags...)
		items := make([]view.Item, len(keys))
		for index, key := range keys {
			items[index], _ = watched.Get(key)
		}
		if !slices.ContainsFunc(items, func(item view.Item) bool { return item.Lag == view.UnwatchedLag }) {
			r.checkTag(cl, viewed, items)
		}
		cl.process.After(drawDuration(r.random, 0, r.settings.operationInterval), sampleView)
	}
	readTag = func() {
		cl.reader.Get(pickElement(r.random, r.primary.tags...), func(items []view.Item, err error) {
			if err == nil {
				r.checkTag(cl, read, items)
			}
			cl.process.After(drawDuration(r.random, 0, 4*r.settings.operationInterval), readTag)
		})
	}
	sampleView()
	readTag()
	cl.dispatcher.OpenWriter("early", writer.Options{}, func(_ *writer.Writer, err error) {
		if !errors.Is(err, session.ErrStandby) && !slices.Contains(r.roles, rolePromoter) {
			r.failf("OpenWriter before the promotion ended with the error %v", err)
		}
	})
}

// isCopyOf allows that the standby has ended a short TTL itself, but only after its promotion.
func (r *standbyRun) isCopyOf(item view.Item, entry follower.Entry) bool {
	return item.Found == (entry.Value != nil) && bytes.Equal(item.Value, entry.Value) && item.Owner == entry.Owner.Name ||
		!r.ring.Standby.IsFollowing && !item.Found && item.Owner == "" && entry.TTL != 0 && entry.TTL != longTTL
}

// checkItem requires item to be a write of the primary that is no older than its lag, or than what observer has seen.
func (r *standbyRun) checkItem(cl *client, observer standbyObserver, item view.Item) {
	if r.isChanged {
		return
	}
	writes, least := r.primary.writes[item.Key], observer[item.Key]
	if r.counts[Reads]++; item.Lag < standbylag.Unknown {
		r.hasKnownLag = true
		r.counts[StandbyLagChecks]++
		last := len(writes) - 1
		if !r.ring.Standby.IsFollowing {
			// The promotion gives up the writes after its cut.
			last = r.primary.cuts[r.appliedSequence].indexes[item.Key]
		}
		for least < last && writes[least+1].saveTime < r.Now()-item.Lag {
			least++
		}
	}
	offset := slices.IndexFunc(writes[least:], func(written primaryWrite) bool { return r.isCopyOf(item, written.Entry) })
	if offset < 0 {
		r.failf("%s read %q = %.8q of %q with the lag %v, expected write %d or later, after it saw write %d", cl.address, item.Key, item.Value, item.Owner, item.Lag, least, observer[item.Key])
	} else if item.Found {
		observer[item.Key] = least + offset
	}
}

// checkTag also requires the items of one tag to come from one cut.
func (r *standbyRun) checkTag(cl *client, observer standbyObserver, items []view.Item) {
	for _, item := range items {
		r.checkItem(cl, observer, item)
	}
	for sequence := range slices.Backward(r.primary.cuts) {
		if r.isChanged || !slices.ContainsFunc(items, func(item view.Item) bool { return !r.isCopyOf(item, r.primary.getEntry(uint64(sequence), item.Key)) }) {
			return
		}
	}
	r.failf("%s read %+v, which no cut has", cl.address, items)
}

// checkPromotedKeys requires every voter to reach the promoted cut, with its owners and lineages. The retention of a tombstone may have ended.
func (r *standbyRun) checkPromotedKeys() {
	for _, key := range r.settings.keys {
		expected := r.primary.getEntry(r.promotedSequence, key)
		if expected.TTL != 0 && expected.TTL != longTTL {
			expected = follower.Entry{}
		}
		r.waitUntil(fmt.Sprintf("key %q to equal cut %d", key, r.promotedSequence), func() bool {
			return !slices.ContainsFunc(r.listVoters(key), func(voter *machine) bool {
				state, _ := voter.node.GetStore().Get(key)
				saved := state.Saved
				return len(state.Pending) > 0 || saved.IsLive() != (expected.Value != nil) || saved.Checksum != record.ComputeChecksum(expected.Value) ||
					saved.Owner != expected.Owner || saved.Expiry.TTL != expected.TTL ||
					saved.Lineage != expected.Lineage && !saved.IsVacant()
			})
		})
	}
}

func (r *standbyRun) awaitOpen(cl *client, name string, options writer.Options) (opened *writer.Writer, err error) {
	cl.process.After(0, func() {
		cl.dispatcher.OpenWriter(name, options, func(result *writer.Writer, cause error) { opened, err = result, cause })
	})
	r.waitUntil("the open of "+name, func() bool { return opened != nil || err != nil })
	return opened, err
}

// checkPromotedWriters has each name list its keys, and write them above the primary's epochs and versions.
func (r *standbyRun) checkPromotedWriters() {
	cl, cut := r.startClient(), &r.primary.cuts[r.promotedSequence]
	r.isChanged = true
	r.waitUntil("a ring", func() bool { return cl.session.GetRing() != nil })
	if _, err := r.awaitOpen(cl, retiredName, writer.Options{}); !errors.Is(err, writer.ErrFenced) {
		r.failf("the open of a retired name ended with the error %v", err)
	}
	for _, owner := range primaryOwners[2:] {
		if _, err := r.awaitOpen(cl, owner.Name, writer.Options{IsConditional: true, ExpectedEpoch: owner.Epoch}); !errors.Is(err, writer.ErrFenced) {
			r.failf("the open at the primary's epoch of %v ended with the error %v", owner, err)
		}
		opened, err := r.awaitOpen(cl, owner.Name, writer.Options{})
		if opened == nil || opened.GetIdentity().Epoch <= primaryEpoch {
			r.failf("the open of %q returned %v and the error %v, expected an epoch above %d", owner.Name, opened, err, uint64(primaryEpoch))
			return
		}
		for _, key := range r.settings.keys {
			expected := r.primary.getEntry(cut.Sequence, key)
			if expected.TTL != 0 && expected.TTL != longTTL {
				continue
			}
			r.checkResumption(cl, opened, key, cut.Adoptions.ResolveOwner(expected.Owner) == owner.Name)
		}
	}
}

// checkResumption does what Writer.Scan does with key.
func (r *standbyRun) checkResumption(cl *client, opened *writer.Writer, key string, isOwner bool) {
	var result *writer.Result
	cl.process.After(0, func() {
		// A listing waits for the open promises of the followers.
		opened.ListKeys(key, history.MaxConvergenceTime, func(keys []string, err error) {
			if err != nil || !slices.Contains(keys, key) {
				result = &writer.Result{Err: errors.Join(writer.ErrNotOwner, err)}
				return
			}
			opened.Submit(&writer.Operation{Key: key, Kind: writer.KindResume, Handler: writer.HandlerFunc(func(ended writer.Result) { result = &ended })})
		})
	})
	if r.waitUntil("the resumption of "+key, func() bool { return result != nil }); result == nil {
		return
	}
	if (result.Err == nil) != isOwner || isOwner && result.Version.Generation < primaryGeneration+1<<52 {
		r.failf("%v resumed %q with the result %+v, expected success: %v", opened.GetIdentity(), key, result, isOwner)
	}
}
