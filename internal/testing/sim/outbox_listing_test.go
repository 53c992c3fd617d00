package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer/listing"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

func useOutboxKey(drawn *settings) {
	keepVoters(drawn)
	drawn.keys[0] = record.OutboxPrefix + "entry"
}

func (s *scenario) listOutbox(owner *client, done func(keys []string)) {
	owner.writer.ListOutbox(callTimeout, func(keys []string, err error) {
		require.NoError(s.t, err)
		done(keys)
	})
}

func (s *scenario) awaitOutbox(owner *client) (listed []string) {
	isListed := false
	s.listOutbox(owner, func(keys []string) { listed, isListed = keys, true })
	s.requireThat("the listing of the outbox", func() bool { return isListed })
	return listed
}

func TestEmptyOutboxCostsNoRequestAndPreemptsNoWriter(t *testing.T) {
	runAdjusted(t, keepVoters, func(s *scenario) {
		other := s.startWriter("other").writer.GetIdentity()
		version, requestCount := s.acquireVersion(s.a, other), 0
		s.onMessage = func(_, _ string, message wire.Message) {
			if eventloop.IsType[*wire.ListOwned](message) {
				requestCount++
			}
		}
		zone := s.startWriter("zone")
		require.Empty(s.t, s.awaitOutbox(zone))
		require.Zero(s.t, requestCount)

		require.Empty(s.t, s.awaitOutbox(zone))
		require.Positive(s.t, requestCount, "only the first listing may use the fences")
		s.saveWrite(s.a, other, history.Put, version)
	})
}

func TestOutboxOmitsNoLateEntry(t *testing.T) {
	runAdjusted(t, useOutboxKey, lateWrite{isOutbox: true}.requireNoUnlistedKey)
}

func TestOutboxHasTheEntriesOfEarlierEpochsAndAdoptedNames(t *testing.T) {
	runAdjusted(t, useOutboxKey, func(s *scenario) {
		s.saveThroughClient(s.startWriter("zone"), history.Put, s.key)
		successor := s.startWriter("zone")
		require.Equal(s.t, []string{s.key}, s.awaitOutbox(successor))

		isAdopted := false
		s.startWriter("rescuer").writer.Adopt(successor.writer.GetIdentity(), listing.Permissions{}, callTimeout, func(_ []string, err error) { isAdopted = err == nil })
		s.requireThat("the adoption", func() bool { return isAdopted })
		require.Equal(s.t, []string{s.key}, s.awaitOutbox(s.startWriter("rescuer")))
	})
}
