package writer_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestConditionIsCheckedBeforeOwnership(t *testing.T) {
	c, w := startWriter(t)
	c.overwrite("owned", "theirs", otherWriter)
	c.overwrite("released", "theirs", record.Writer{})
	c.overwrite("acquired", "", otherWriter)
	c.getRegister("acquired").newest.Deleted = true
	c.requireResults(w, "update k a", writer.ErrNotFound, "remove k", writer.ErrNotFound,
		"create owned a", writer.ErrExists, "update owned a", writer.ErrNotOwner, "create released a", writer.ErrExists, "update released a", writer.ErrNotOwner,
		"create acquired a", writer.ErrNotOwner, "update acquired a", writer.ErrNotFound)
	require.Zero(t, c.getRegister("k").promise, "a refusal has left a promise")
	require.EqualValues(t, 1, c.getRegister("owned").promise, "a refusal has preempted the owner")
	c.requireResults(w, "create k a", nil, "create k b", writer.ErrExists, "update k c", nil, "remove k", nil, "remove k", writer.ErrNotFound,
		"acquire k", nil, "update k d", writer.ErrNotFound, "create k e", nil)
	require.Equal(t, "e", c.getValue("k"))
}

func TestUpdateNeverCreatesAKeyAndCreateEndsARefusal(t *testing.T) {
	c, w := startWriter(t)
	c.requireResults(w, "put k a", nil)
	c.takeAndDelete("k")
	c.requireResults(w, "update k b", writer.ErrNotFound, "put k b", writer.ErrNotOwner, "create k b", nil, "put k c", nil)
	require.False(t, c.getRegister("k").newest.HasFormerOwner("zone"))
	c.purgeKey("k")
	c.requireResults(c.openWriter("zone", writer.Options{}), "update k d", writer.ErrNotFound)
}

func TestQueuedUpdatesCoalesceOnlyWithEachOther(t *testing.T) {
	c, w := startWriter(t)
	var calls []*call
	for _, operation := range []string{"update k 1", "update k 2", "put k 3", "update k 4", "update k 5", "create k 6", "remove k", "remove k", "create k 7", "create k 8"} {
		calls = append(calls, c.submit(w, operation))
	}
	c.waitFor(calls...)
	for index, expected := range []error{writer.ErrNotFound, writer.ErrNotFound, nil, nil, nil, writer.ErrExists, nil, writer.ErrNotFound, nil, writer.ErrExists} {
		require.ErrorIs(t, calls[index].Err, expected, "call %d", index)
	}
	require.Equal(t, []string{"3", "5", "", "7"}, c.listWrittenValues())
}

func TestUpdateOfACachedKeyRunsNoPhaseOne(t *testing.T) {
	c, w := startWriter(t)
	c.requireResults(w, "put k a", nil, "update k b", nil, "update k c", nil, "remove k", nil)
	require.EqualValues(t, 1, c.dispatcher.GetStats().Prepares)
}

func TestUnansweredConditionalWriteIsNotRefusedForItsOwnRecord(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		c, w := startWriter(t)
		for _, operation := range []string{"create k a", "update k b", "remove k"} {
			c.loseNextReply(isApplied, func() {
				if c.getRegister("k").promise++; isApplied {
					c.recoverRecord("k")
				}
			})
			result := c.run(w, operation)
			require.NoError(t, result.Err, operation)
			require.Equal(t, operation != "create k a", result.WasLive, operation)
		}
	}
}

func TestUnansweredCreateReplacesNoEarlierValueOfItsWriter(t *testing.T) {
	c, w := startWriter(t)
	c.cancelUnsavedCreate(w)
	// A recovery saves the cancelled put instead of the create.
	c.loseNextReply(false, func() { c.overwrite("k", "a", w.GetIdentity()) })
	c.requireResults(w, "create k b", writer.ErrOutcomeUnknown)
	require.Equal(t, "a", c.getValue("k"))
}

func TestUnmetConditionFailsItsWholeCommitAndNamesItsKey(t *testing.T) {
	c, w := startWriter(t)
	commit := newCommit(t, writer.Operation{Key: "{a}refund"}, writer.Operation{Kind: writer.KindDelete, Key: "{a}order", Condition: writer.IfExists})
	err := c.runOperation(w, commit).Err
	requireOnly(t, err, writer.ErrNotFound)
	member, _ := errors.AsType[*writer.MemberError](err)
	require.Equal(t, "{a}order", member.Key)
	require.Empty(t, c.writes)
}

func TestOneReadRefusesTheCreatesThatPrecededIt(t *testing.T) {
	c, w := startWriter(t)
	c.requireResults(w, "create lock holder", nil)
	var refused []*call
	for range 50 {
		refused = append(refused, c.submit(w, "create lock waiter"))
	}
	release, claim := c.submit(w, "remove lock"), c.submit(w, "create lock next")
	c.waitFor(release, claim)
	for _, waiter := range refused {
		require.ErrorIs(t, waiter.Err, writer.ErrExists)
	}
	require.NoError(t, errors.Join(release.Err, claim.Err))
	require.Equal(t, "next", c.getValue("lock"))
	require.Less(t, c.dispatcher.GetStats().Prepares, uint64(10))
}
