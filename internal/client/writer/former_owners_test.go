package writer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// requireResults runs each of steps, an operation and its expected error, in order.
func (c *scriptedCluster) requireResults(w *writer.Writer, steps ...any) {
	c.t.Helper()
	for step := range slices.Chunk(steps, 2) {
		err := c.run(w, step[0].(string)).Err
		if expected, isFailure := step[1].(error); isFailure {
			require.ErrorIs(c.t, err, expected, step[0])
			requireOnly(c.t, err, expected)
		} else {
			require.NoError(c.t, err, step[0])
		}
	}
}

func newCommit(t *testing.T, members ...writer.Operation) *writer.Operation {
	commit := &writer.Operation{}
	require.NoError(t, commit.SetMembers(members))
	return commit
}

func TestFormerOwnerIsRefusedInANewProcessUntilTheRetentionEnds(t *testing.T) {
	for _, operation := range []string{"put k a", "release k a", "acquire k"} {
		c, predecessor := startWriter(t)
		c.requireResults(predecessor, operation, nil)
		c.takeAndDelete("k")
		c.startClient("restarted", writer.Config{})
		c.requireResults(c.openWriter("zone", writer.Options{}), "put k b", writer.ErrNotOwner, "delete k", writer.ErrNotOwner, "release k b", writer.ErrNotOwner)
		c.requireResults(c.openWriter("third", writer.Options{}), "put k c", nil, "delete k", nil)
		c.requireResults(c.openWriter("zone", writer.Options{}), "put k b", writer.ErrNotOwner)
		c.purgeKey("k")
		c.requireResults(c.openWriter("zone", writer.Options{}), "put k b", nil)
	}
}

func TestEveryRecordOfAWriterCopiesTheFormerOwners(t *testing.T) {
	c, w := startWriter(t)
	c.overwrite("k", "theirs", record.Writer{})
	expected := record.FormerOwners{record.HashName(otherWriter.Name)}
	for _, operation := range []string{"acquire k", "put k a", "put k b", "release k c", "acquire k", "disown k", "acquire k", "delete k", "delete k", "create k d"} {
		c.requireResults(w, operation, nil)
		saved := c.getRegister("k").newest
		require.Equal(t, expected, saved.Lineage.FormerOwners, operation)
		require.Equal(t, saved.IsLive() && saved.Owner.Name == "", saved.Lineage.Author == record.HashName("zone"), operation)
	}
}

func TestAdoptionIsALoss(t *testing.T) {
	c, dead := startWriter(t)
	c.requireResults(dead, "put k a", nil)
	adoptions := record.Adoptions{{Name: "zone", LastEpoch: 1, Owner: "rescuer"}}
	c.requireResults(c.openWriter("rescuer", writer.Options{Epoch: 2, Adoptions: adoptions}), "update k b", nil, "delete k", nil)
	c.requireResults(c.openWriter("zone", writer.Options{Epoch: 3}), "put k a", writer.ErrNotOwner, "create k a", nil)
}

func TestCachedKeyIsRefusedPastTheRetentionUnlessItsValueCanHaveExpired(t *testing.T) {
	for _, test := range []struct {
		ttl        time.Duration
		wasRefused bool
		expected   error
	}{{0, false, writer.ErrNotOwner}, {time.Hour, false, writer.ErrNotOwner}, {time.Second, true, writer.ErrNotOwner}, {time.Second, false, nil}} {
		c, w := startWriter(t)
		require.NoError(t, c.runOperation(w, newTimedWrite(writer.KindPut, test.ttl)).Err)
		if c.takeAndDelete("k"); test.wasRefused {
			c.requireResults(w, "put k b", writer.ErrNotOwner)
		}
		c.world.RunFor(time.Second)
		c.purgeKey("k")
		c.requireResults(w, "put k b", test.expected)
	}
}

func TestOldCallCreatesNoKeyAndFailsNoLaterCall(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{MaxCreateAge: 10 * time.Second})
	w := c.openWriter("zone", writer.Options{})
	c.overwrite("owned", "a", w.GetIdentity())
	c.refusePrepares(11 * time.Second)
	old, replaced, owned, explicit := c.submit(w, "put old a"), c.submit(w, "put k a"), c.submit(w, "put owned b"), c.submit(w, "create explicit a")
	c.world.RunFor(5 * time.Second)
	recent := c.submit(w, "put k b")
	c.waitFor(old, replaced, owned, explicit, recent)
	requireOnly(t, old.Err, session.ErrUnavailable)
	requireOnly(t, replaced.Err, session.ErrUnavailable)
	require.NoError(t, errors.Join(owned.Err, explicit.Err, recent.Err))
	require.Equal(t, []string{"", "b"}, []string{c.getValue("old"), c.getValue("k")})
}

func TestUnansweredCreateIsNotRepeatedIfItsLossCanHaveLeftNoTrace(t *testing.T) {
	for _, test := range []struct {
		name, operation string
		meanwhile       func(*scriptedCluster)
	}{
		{"zone", "put k a", func(c *scriptedCluster) { c.takeAndDelete("k"); c.purgeKey("k"); c.refusePrepares(11 * time.Second) }},
		{"zone", "create k a", func(c *scriptedCluster) { c.takeAndDelete("k"); c.purgeKey("k"); c.refusePrepares(11 * time.Second) }},
		{"zone", "create k a", func(c *scriptedCluster) { c.takeAndDelete("k") }},
		{"zone", "put k a", func(c *scriptedCluster) {
			for index := range record.MaxFormerOwners {
				c.overwrite("k", "a", record.Writer{Name: fmt.Sprint("next-", index), Epoch: 1})
			}
			c.takeAndDelete("k")
		}},
		{record.ImportWriterPrefix, "release k a", func(c *scriptedCluster) { c.takeAndDelete("k") }},
	} {
		c := newScriptedCluster(t, writer.Config{MaxCreateAge: 10 * time.Second})
		w := c.openWriter(test.name, writer.Options{})
		c.loseNextReply(true, func() { test.meanwhile(c) })
		c.requireResults(w, test.operation, writer.ErrOutcomeUnknown)
		require.Empty(t, c.getValue("k"))
	}
}

func TestUnansweredDeleteSucceedsAfterItsPurge(t *testing.T) {
	c, w := startWriter(t)
	c.requireResults(w, "put k a", nil)
	c.loseNextReply(true, func() { c.purgeKey("k") })
	result := c.run(w, "delete k")
	require.NoError(t, result.Err)
	require.True(t, result.WasLive)
	c.requireResults(w, "put k b", nil)
}

func TestUnansweredCommitAfterItsKeysAreGone(t *testing.T) {
	purge, takeAndDelete := (*scriptedCluster).purgeKey, (*scriptedCluster).takeAndDelete
	for name, test := range map[string]struct {
		member    writer.Operation
		isApplied bool
		removeKey func(*scriptedCluster, string)
		expected  error
	}{
		"deletes, purged":                       {writer.Operation{Kind: writer.KindDelete}, true, purge, nil},
		"deletes, taken before":                 {writer.Operation{Kind: writer.KindDelete}, false, takeAndDelete, writer.ErrOutcomeUnknown},
		"releases, replaced values expired":     {*newTimedWrite(writer.KindRelease, 0), false, purge, nil},
		"releases, own values may have expired": {*newTimedWrite(writer.KindRelease, time.Microsecond), true, purge, writer.ErrOutcomeUnknown},
		"releases, taken and deleted":           {*newTimedWrite(writer.KindRelease, 0), true, takeAndDelete, writer.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			c, w := startWriter(t)
			members := []writer.Operation{test.member, test.member}
			for index := range members {
				members[index].Key = fmt.Sprint("{a}", index)
				require.NoError(t, c.runOperation(w, &writer.Operation{Key: members[index].Key, Timer: writer.Timer{TTL: time.Hour}}).Err)
			}
			c.loseNextReply(test.isApplied, func() { test.removeKey(c, "{a}0"); test.removeKey(c, "{a}1") })
			commit := newCommit(t, members...)
			require.ErrorIs(t, c.runOperation(w, commit).Err, test.expected)
			require.Equal(t, test.expected == nil && test.member.Kind == writer.KindRelease, c.getRegister("{a}1").newest.IsLive())
			result, _ := commit.FindMemberResult("{a}1")
			require.Equal(t, test.expected == nil && test.isApplied, result.WasLive)
		})
	}
}

// An abort replaces a member that WasAbsent by a plain tombstone.
func TestCommitOverARetainedTombstoneNeedsThatRecord(t *testing.T) {
	c, w := startWriter(t)
	c.overwrite("{a}moved", "a", record.Writer{Name: "first", Epoch: 1})
	c.takeAndDelete("{a}moved")
	require.NoError(t, c.runOperation(w, newCommit(t, writer.Operation{Key: "{a}moved"}, writer.Operation{Key: "{a}new"})).Err)
	require.False(t, c.getRegister("{a}moved").newest.Chain.WasAbsent)
	require.True(t, c.getRegister("{a}new").newest.Chain.WasAbsent)
}

func TestOpenWaitsUntilTheUpgradeIsInEffect(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	c.publishRing(func(changed *ring.Ring) { changed.FormatVersion = 0 })
	var errs []error
	recordResult := func(_ *writer.Writer, err error) { errs = append(errs, err) }
	cancel := c.dispatcher.OpenWriter("cancelled", writer.Options{}, recordResult)
	c.dispatcher.OpenWriter("zone", writer.Options{}, recordResult)
	c.world.RunFor(time.Second)
	cancel(session.ErrUnavailable)
	require.Len(t, errs, 1)
	requireOnly(t, errs[0], session.ErrUnavailable)
	require.ErrorContains(t, errs[0], "once every node runs it")
	require.Zero(t, c.lastEpoch)
	c.publishRing(func(changed *ring.Ring) { changed.FormatVersion = wire.FormatVersion })
	c.runUntil(func() bool { return len(errs) == 2 })
	require.NoError(t, errs[1])
}

// The retention has ended before the adopted name created the key again, so only the writer's cache shows the loss.
func TestCachedLossOutlastsAnAdoptionOfTheKey(t *testing.T) {
	for _, isRefusedEarly := range []bool{false, true} {
		c := newScriptedCluster(t, writer.Config{})
		w := c.openWriter("zone", writer.Options{Epoch: 1, Adoptions: record.Adoptions{{Name: otherWriter.Name, LastEpoch: otherWriter.Epoch, Owner: "zone"}}})
		require.NoError(t, c.run(w, "put k mine").Err)
		if c.takeAndDelete("k"); isRefusedEarly {
			requireOnly(t, c.run(w, "put k stale").Err, writer.ErrNotOwner)
		}
		c.getRegister("k").newest.Lineage = record.Lineage{}
		c.overwrite("k", "theirs", otherWriter)
		require.ErrorContains(t, c.run(w, "put k stale").Err, "must acquire it first")
		c.requireResults(w, "delete k", writer.ErrNotOwner, "acquire k", nil, "put k new", nil)
	}
}

// startAdopterOfLostKey opens a writer that has lost key k to otherWriter, and has adopted that name.
func startAdopterOfLostKey(t *testing.T) (*scriptedCluster, *writer.Writer) {
	c := newScriptedCluster(t, writer.Config{})
	c.overwrite("k", "mine", record.Writer{Name: "zone", Epoch: 1})
	c.overwrite("k", "theirs", otherWriter)
	return c, c.openWriter("zone", writer.Options{Epoch: 1, Adoptions: record.Adoptions{{Name: otherWriter.Name, LastEpoch: otherWriter.Epoch, Owner: "zone"}}})
}

// The saved attempt has taken the name off the former owners, so a refusal would be a wrong answer.
func TestUnansweredResumptionOfAnAdoptedKeyIsNotRefused(t *testing.T) {
	for _, removeKey := range []func(*scriptedCluster, string){(*scriptedCluster).purgeKey, (*scriptedCluster).takeAndDelete} {
		c, w := startAdopterOfLostKey(t)
		c.loseNextReply(true, func() { removeKey(c, "k") })
		err := c.run(w, "resume k").Err
		requireOnly(t, err, writer.ErrOutcomeUnknown)
		require.ErrorIs(t, err, writer.ErrReplaced)
		c.requireResults(w, "resume k", writer.ErrNotOwner, "acquire k", nil, "put k new", nil)
	}
}

// The name has never lost the key, so it may create it again once it has expired.
func TestUnansweredResumptionOfAnAdoptedKeyCausesNoLoss(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	c.overwrite("k", "theirs", otherWriter)
	w := c.openWriter("zone", writer.Options{Epoch: 1, Adoptions: record.Adoptions{{Name: otherWriter.Name, LastEpoch: otherWriter.Epoch, Owner: "zone"}}})
	c.loseNextReply(true, c.purgeExpiredKey)
	c.requireResults(w, "resume k", writer.ErrOutcomeUnknown, "put k new", nil)
}

func TestInternalResumptionEndsNoLoss(t *testing.T) {
	c, w := startAdopterOfLostKey(t)
	resumeInternally := func() error {
		return c.runOperation(w, &writer.Operation{Kind: writer.KindResume, Key: "k", IsInternal: true}).Err
	}
	require.ErrorContains(t, resumeInternally(), "must acquire it first")
	c.requireResults(w, "update k stale", writer.ErrNotOwner, "resume k", nil)
	require.NoError(t, resumeInternally())
}

// Four later losses have displaced the name from the record, so only the versions show that the put may precede the adopted value.
func TestUnansweredPutIsNotRepeatedOverAnAdoptedRecordThatOmitsItsName(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{Epoch: 1, Adoptions: record.Adoptions{{Name: otherWriter.Name, LastEpoch: otherWriter.Epoch, Owner: "zone"}}})
	c.loseNextReply(true, func() {
		for index := range record.MaxFormerOwners {
			c.overwrite("k", "a", record.Writer{Name: fmt.Sprint("next-", index), Epoch: 1})
		}
		c.overwrite("k", "theirs", otherWriter)
	})
	c.requireResults(w, "put k a", writer.ErrOutcomeUnknown)
	require.Equal(t, "theirs", c.getValue("k"))
}

func TestTestOfAbsenceEndsNoLoss(t *testing.T) {
	for _, kind := range []writer.Kind{writer.KindDelete, writer.KindReleaseKeepingValue} {
		c, w := startWriter(t)
		c.requireResults(w, "put k a", nil)
		c.takeAndDelete("k")
		require.NoError(t, c.runOperation(w, &writer.Operation{Kind: kind, Key: "k", Condition: writer.IfAbsent}).Err)
		c.requireResults(w, "put k b", writer.ErrNotOwner, "create k c", nil, "put k d", nil)
	}
}

func TestAcquisitionOfALostKeyWithoutAResultBlocksIt(t *testing.T) {
	c, w := startWriter(t)
	c.requireResults(w, "put k a", nil)
	c.overwrite("k", "theirs", record.Writer{})
	var acquisition *call
	c.loseNextReply(true, func() { w.Cancel(&acquisition.operation, session.ErrUnavailable) })
	acquisition = c.submit(w, "acquire k")
	queued := c.submit(w, "put k outdated")
	c.waitFor(acquisition, queued)
	require.ErrorIs(t, acquisition.Err, writer.ErrOutcomeUnknown)
	require.ErrorIs(t, queued.Err, writer.ErrBlocked)
	c.requireResults(w, "put k outdated", writer.ErrNotOwner)
	require.Equal(t, "theirs", c.getValue("k"))
	c.requireResults(w, "acquire k", nil, "put k b", nil)
}

func TestConfirmationEndsNoLaterLoss(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{Epoch: 1, Adoptions: record.Adoptions{{Name: otherWriter.Name, LastEpoch: otherWriter.Epoch, Owner: "zone"}}})
	c.requireResults(w, "put k a", nil)
	resume := func(value string) *writer.Operation {
		c.overwrite("k", value, otherWriter)
		resumption := &writer.Operation{Kind: writer.KindResume, Key: "k", IsProvisional: true}
		return resumption.NewConfirmation(c.runOperation(w, resumption))
	}
	first, second := resume("first"), resume("second")
	require.ErrorIs(t, c.runOperation(w, first).Err, writer.ErrNotOwner)
	c.requireResults(w, "put k outdated", writer.ErrNotOwner)
	require.NoError(t, c.runOperation(w, second).Err)
	c.requireResults(w, "put k b", nil)
}

func TestExpiryOfTheKeptDeadlineProvesNoSave(t *testing.T) {
	c, w := startWriterOfExpiringKey(t)
	state := c.getRegister("k")
	put := &writer.Operation{Kind: writer.KindPut, Key: "k", Value: []byte("2"), Condition: writer.IfExists, Timer: writer.Timer{KeptExpiry: new(state.newest.Expiry)}}
	c.loseNextReply(false, func() {
		state.promise++
		state.newest = record.Record{Key: "k", Header: record.NewExpiryTombstone(state.promise, state.newest.Version.Generation, record.Ending{ExpiryID: state.newest.Expiry.ID})}
	})
	require.ErrorIs(t, c.runOperation(w, put).Err, writer.ErrOutcomeUnknown)
}

func TestUnansweredForceTakesNoKeyThatIsCreatedAfterTheRetention(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{MaxCreateAge: 10 * time.Second})
	w := c.openWriter("zone", writer.Options{})
	c.overwrite("k", "first", otherWriter)
	c.loseNextReply(true, func() {
		c.takeAndDelete("k")
		c.purgeKey("k")
		c.overwrite("k", "second", otherWriter)
		c.refusePrepares(11 * time.Second)
	})
	requireOnly(t, c.runOperation(w, &writer.Operation{Kind: writer.KindAcquire, Key: "k", Mode: record.AcquireForce}).Err, writer.ErrOutcomeUnknown)
	require.Equal(t, otherWriter, c.getRegister("k").newest.Owner)
}
