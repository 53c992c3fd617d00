package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func (c *scriptedCluster) runOperation(w *writer.Writer, operation *writer.Operation) writer.Result {
	c.t.Helper()
	var result *writer.Result
	operation.Handler = writer.HandlerFunc(func(completed writer.Result) { result = &completed })
	w.Submit(operation)
	c.runUntil(func() bool { return result != nil })
	return *result
}

func TestRepeatedReleaseLeavesTheNextOwnersEqualValue(t *testing.T) {
	for _, kind := range []writer.Kind{writer.KindRelease, writer.KindReleaseKeepingValue} {
		for _, isRecovered := range []bool{false, true} {
			c, w := startWriter(t)
			require.NoError(t, c.run(w, "put k sword").Err)
			var expected record.Record
			c.loseNextReply(true, func() {
				c.overwrite("k", "sword", record.Writer{})
				if isRecovered {
					c.recoverRecord("k")
				}
				expected = c.getRegister("k").newest
			})
			result := c.runOperation(w, &writer.Operation{Kind: kind, Key: "k", Value: []byte("sword"), Timer: writer.Timer{TTL: time.Minute}})
			require.Equal(t, expected, c.getRegister("k").newest)
			requireOnly(t, result.Err, writer.ErrOutcomeUnknown)
		}
	}
}

func TestGroupIsForcedAgainOnlyIfAForeignKeyShowsThatItWasNotTaken(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		for _, takenKey := range []string{"{a}own", "{a}foreign"} {
			c, w := startWriter(t)
			require.NoError(t, c.run(w, "put {a}own mine").Err)
			c.overwrite("{a}foreign", "theirs", otherWriter)
			laterWriter, operation := record.Writer{Name: "later", Epoch: 1}, &writer.Operation{}
			require.NoError(t, operation.SetMembers([]writer.Operation{
				{Kind: writer.KindAcquire, Mode: record.AcquireForce, Key: "{a}own"}, {Kind: writer.KindAcquire, Mode: record.AcquireForce, Key: "{a}foreign"},
			}))
			c.loseNextReply(isApplied, func() { c.overwrite(takenKey, "later", laterWriter) })
			if err := c.runOperation(w, operation).Err; isApplied || takenKey == "{a}foreign" {
				require.Equal(t, laterWriter, c.getRegister(takenKey).newest.Owner)
				requireOnly(t, err, writer.ErrOutcomeUnknown)
			} else {
				require.NoError(t, err)
				require.Equal(t, w.GetIdentity(), c.getRegister(takenKey).newest.Owner)
			}
		}
	}
}

func TestRepeatedForceLeavesALaterOwner(t *testing.T) {
	for _, keys := range [][]string{{"{a}1"}, {"{a}1", "{a}2"}} {
		for _, isApplied := range []bool{false, true} {
			c, w := startWriter(t)
			members := make([]writer.Operation, len(keys))
			for index, key := range keys {
				c.overwrite(key, "theirs", otherWriter)
				members[index] = writer.Operation{Kind: writer.KindAcquire, Mode: record.AcquireForce, Key: key}
			}
			operation := &members[0]
			if len(members) > 1 {
				operation = &writer.Operation{}
				require.NoError(t, operation.SetMembers(members))
			}
			c.loseNextReply(isApplied, func() {
				if isApplied {
					c.overwrite(keys[0], "theirs", otherWriter)
				} else {
					c.overwrite(keys[0], "renewed", otherWriter)
				}
			})
			err := c.runOperation(w, operation).Err
			if owner := c.getRegister(keys[0]).newest.Owner; isApplied {
				require.Equal(t, otherWriter, owner)
				requireOnly(t, err, writer.ErrOutcomeUnknown)
			} else {
				require.Equal(t, w.GetIdentity(), owner)
				require.NoError(t, err)
			}
		}
	}
}
