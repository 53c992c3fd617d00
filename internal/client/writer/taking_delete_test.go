package writer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func newTakingDelete(mode record.AcquireMode) *writer.Operation {
	return &writer.Operation{Kind: writer.KindDelete, Key: "k", Mode: mode}
}

func TestDeleteTakesAKeyWithoutWritingItsValue(t *testing.T) {
	for mode, owner := range map[record.AcquireMode]record.Writer{record.AcquireExplicit: {}, record.AcquireForce: otherWriter} {
		for _, dropsFormerOwners := range []bool{false, true} {
			c := newScriptedCluster(t, writer.Config{})
			w := c.openWriter("tool", writer.Options{DropsFormerOwners: dropsFormerOwners})
			c.overwrite("k", "sword", owner)
			require.ErrorIs(t, c.runOperation(w, newTakingDelete(mode-1)).Err, writer.ErrNotOwner)
			require.NoError(t, c.runOperation(w, newTakingDelete(mode)).Err)
			require.Equal(t, []string{""}, c.listWrittenValues())
			tombstone := c.getRegister("k").newest
			require.True(t, tombstone.IsVacant())
			require.Equal(t, !dropsFormerOwners, tombstone.HasFormerOwner(otherWriter.Name))
		}
	}
}

func TestTakingDeleteLeavesTheKeyOfARejectedOwner(t *testing.T) {
	c, w := startWriter(t)
	c.overwrite("k", "sword", otherWriter)
	operation := newTakingDelete(record.AcquireForce)
	operation.ForceLimits = &writer.ForceLimits{CanDisplace: func(record.Writer, record.Version) bool { return false }}
	require.ErrorIs(t, c.runOperation(w, operation).Err, writer.ErrNotOwner)
	require.Equal(t, "sword", c.getValue("k"))
}

func TestTakingDeleteLeavesALaterValueOfTheSameEpoch(t *testing.T) {
	for _, isChanged := range []bool{false, true} {
		c, w := startWriter(t)
		c.overwrite("k", "sword", otherWriter)
		readVersion := c.getRegister("k").newest.Version
		if isChanged {
			c.overwrite("k", "shield", otherWriter)
		}
		operation := newTakingDelete(record.AcquireForce)
		operation.ForceLimits = &writer.ForceLimits{CanDisplace: func(_ record.Writer, version record.Version) bool { return version == readVersion }}
		if err := c.runOperation(w, operation).Err; isChanged {
			require.ErrorIs(t, err, writer.ErrNotOwner)
			require.Equal(t, "shield", c.getValue("k"))
		} else {
			require.NoError(t, err)
			require.Empty(t, c.getValue("k"))
		}
	}
}

func TestUnansweredTakingDeleteIsRepeatedOnlyIfNoValueHasFollowedIt(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		for _, isCreatedAgain := range []bool{false, true} {
			c, w := startWriter(t)
			c.overwrite("k", "sword", otherWriter)
			c.loseNextReply(isApplied, func() {
				if c.getRegister("k").promise++; isCreatedAgain {
					c.overwrite("k", "shield", otherWriter)
				}
			})
			if err := c.runOperation(w, newTakingDelete(record.AcquireForce)).Err; isCreatedAgain {
				require.ErrorIs(t, err, writer.ErrOutcomeUnknown)
				require.Equal(t, "shield", c.getValue("k"))
			} else {
				require.NoError(t, err)
				require.Empty(t, c.getValue("k"))
			}
		}
	}
}
