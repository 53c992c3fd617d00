package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// runDelete deletes keys in one operation, calls interfere while it is open, and then resets the connections of owner.
func (s *scenario) runDelete(owner *client, keys []string, interfere func()) (result writer.Result) {
	s.t.Helper()
	var writes []*history.Write
	var members []writer.Operation
	for _, key := range keys {
		write := s.recordWrite(owner.address, owner.writer.GetIdentity(), history.Delete, key)
		writes, members = append(writes, write), append(members, newOperation(write))
		owner.openCount++
	}
	s.submitMembers(owner.writer, members, func(results []writer.Result) {
		for index, write := range writes {
			owner.finishWrite(write, results[index])
		}
		result = results[0]
	})
	s.advanceTime(millisecond)
	interfere()
	s.loseReplies(owner)
	s.awaitOutcome(writes[0])
	return result
}

func TestUndecidedDeleteLeavesADisplacedKeyLost(t *testing.T) {
	for _, keyCount := range []int{1, 2} {
		t.Run(fmt.Sprint("keys: ", keyCount), func(t *testing.T) {
			runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
				formerOwner, nextOwner, keys := s.startWriter("seller"), s.startWriter("buyer"), s.settings.keys[:keyCount]
				for _, key := range keys {
					s.saveThroughClient(formerOwner, history.Put, key)
				}
				s.forceAndDelete(nextOwner, s.key)
				s.holdWrites(formerOwner)
				require.ErrorIs(s.t, s.runDelete(formerOwner, keys, func() {}).Err, writer.ErrOutcomeUnknown)
				require.ErrorIs(s.t, s.runDelete(formerOwner, keys, func() {}).Err, writer.ErrNotOwner)
				s.requireLostKey(formerOwner)
			})
		})
	}
}

func TestRepeatedDeleteReportsNoValueOfAnExpiredKey(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		owner := s.startWriter("first")
		s.putExpiring(owner, 50*millisecond)
		s.holdWrites(owner)
		result := s.runDelete(owner, s.settings.keys[:1], s.awaitExpiry)
		require.NoError(s.t, result.Err)
		require.False(s.t, result.WasLive)
	})
}

func TestRepeatedDeleteReportsTheValueThatItDeleted(t *testing.T) {
	for _, delay := range []time.Duration{20 * millisecond, time.Second} {
		t.Run(fmt.Sprint("reply lost after ", delay), func(t *testing.T) {
			runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
				owner := s.startWriter("first")
				s.putExpiring(owner, lastingTTL)
				s.holdReplies(owner)
				result := s.runDelete(owner, s.settings.keys[:1], func() { s.advanceTime(delay) })
				require.NoError(s.t, result.Err)
				require.True(s.t, result.WasLive)
				s.saveThroughClient(owner, history.Put, s.key)
			})
		})
	}
}

// startWriterBesideADisplacedKey returns the owner of s.key, whose slot's floor has the gap of another key's forced acquisition.
func (s *scenario) startWriterBesideADisplacedKey() *client {
	owner, displacedKey := s.startWriter("first"), s.settings.keys[1]
	s.saveThroughClient(owner, history.Put, s.key)
	s.saveThroughClient(owner, history.Put, displacedKey)
	s.forceAndDelete(s.startWriter("buyer"), displacedKey)
	s.endRetention(s.t, displacedKey)
	s.saveThroughClient(owner, history.Put, s.key)
	return owner
}

func TestDeleteBesideADisplacedKeySucceedsAfterItsPurge(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		owner := s.startWriterBesideADisplacedKey()
		s.holdReplies(owner)
		result := s.runDelete(owner, s.settings.keys[:1], func() {
			owner.process.Pause()
			s.awaitPurge(s.a, s.b, s.c)
			owner.process.Resume()
		})
		s.saveThroughClient(owner, history.Put, s.key)
		require.NoError(s.t, result.Err)
		require.True(s.t, result.WasLive)
		require.Equal(s.t, history.Refused, s.awaitOutcome(owner.submitWrite(history.Put, s.settings.keys[1], 0)))
	})
}
