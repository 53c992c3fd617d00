package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

func TestUndecidedAdoptionIsResolvedByLaterCalls(t *testing.T) {
	for name, useKey := range map[string]func(*scenario, *client){
		"scan": func(s *scenario, rescuer *client) {
			var listed []string
			isDone := false
			rescuer.writer.ListKeys("", testLease, func(keys []string, err error) {
				require.NoError(s.t, err)
				listed, isDone = keys, true
			})
			s.requireThat("the scan", func() bool { return isDone })
			require.Equal(s.t, []string{s.key}, listed)
		},
		"acquisition": func(s *scenario, rescuer *client) { s.saveThroughClient(rescuer, history.Acquire, s.key) },
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				zone, rescuer, last := s.startWriter("zone"), s.startWriter("rescuer"), s.followWriter("zone")
				s.saveThroughClient(zone, history.Put, s.key)
				var failure error
				target := zone.writer.GetIdentity()
				s.history.Adoptions = append(s.history.Adoptions, &history.Adoption{Adopter: rescuer.writer.GetIdentity(), Target: target, Start: s.Now(), End: history.Never})
				s.HoldMessages(func(_, to string, message wire.Message) bool {
					_, isReply := message.(*wire.CommandReply)
					return isReply && to == rescuer.address
				})
				cancel := rescuer.writer.Adopt(target, writer.Permissions{}, testLease, func(_ []string, err error) { failure = err })
				s.requireThat("the decision", func() bool { return last.State == wire.WriterAdopted })
				cancel(session.ErrUnavailable)
				s.HoldMessages(nil)
				useKey(s, rescuer)
				require.ErrorIs(s.t, failure, writer.ErrOutcomeUnknown)
			})
		})
	}
}

func TestClosedWriterAdoptsNothing(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		zone, rescuer := s.startWriter("zone"), s.startWriter("rescuer")
		s.HoldMessages(func(_, _ string, message wire.Message) bool {
			forwarded, isForwarded := message.(*wire.ForwardedCommand)
			require.False(s.t, isForwarded && forwarded.Command.Action == wire.ActionAdopt)
			return false
		})
		closed := rescuer.writer
		closeWriter(rescuer, "")
		var failure error
		closed.Adopt(zone.writer.GetIdentity(), writer.Permissions{}, testLease, func(_ []string, err error) { failure = err })
		s.advanceTime(testLease)
		require.ErrorIs(s.t, failure, session.ErrClosed)
		require.NotErrorIs(s.t, failure, writer.ErrOutcomeUnknown)
		s.saveThroughClient(zone, history.Put, s.key)
	})
}

// The controller issues an epoch, and the caller gives up before the reply.
func TestOpenWithoutReplyIsWithdrawn(t *testing.T) {
	for name, test := range map[string]struct {
		options  writer.Options
		end      func(*client)
		expected wire.WriterState
	}{
		"lapsed": {writer.Options{}, func(zone *client) { zone.stop(losePower) }, wire.WriterLeaseLapsed},
		"closed": {writer.Options{Lease: testLease}, func(zone *client) { closeWriter(zone, "") }, wire.WriterClosed},
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				zone, last, other := s.startLeasedWriter("zone"), s.followWriter("zone"), s.startWriter("other")
				epoch := zone.writer.GetIdentity().Epoch
				test.end(zone)
				s.requireThat("the end", func() bool { return last.State == test.expected })
				s.HoldMessages(func(_, to string, message wire.Message) bool {
					reply, isReply := message.(*wire.OpenWriterReply)
					return isReply && reply.Status == wire.StatusOK && to == other.address
				})
				cancel := other.openWriter("zone", test.options, func() {})
				s.requireThat("the next epoch", func() bool { return last.Epoch > epoch })
				cancel(session.ErrUnavailable)
				s.HoldMessages(nil)
				s.advanceTime(3 * testLease)
				require.Equal(s.t, test.expected, last.State)
			})
		})
	}
}

// The zone is cut off together with two voters of one range. The controller keeps its majority.
func TestOpenWaitsOnlyForAPredecessorThatCanSave(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		zone, closed, other := s.startWriter("zone"), s.startWriter("closed"), s.startWriter("other")
		minority := []string{zone.address, s.a.address, s.b.address}
		s.Partition(minority, slices.DeleteFunc(append(s.listAddresses(), closed.address, other.address), func(address string) bool { return slices.Contains(minority, address) }))
		require.NotNil(s.t, s.openWith(closed, "new", writer.Options{}))
		require.NotNil(s.t, s.openWith(other, "restarting", writer.Options{Lease: testLease}))
		stopped := other.writer
		closeWriter(other, "")
		isConfirmed := false
		stopped.ConfirmClose(func(error) { isConfirmed = true })
		s.advanceTime(testLease / 2)
		require.NotNil(s.t, s.openWith(other, "restarting", writer.Options{}))
		require.False(s.t, isConfirmed)

		other.openWriter("zone", writer.Options{}, func() {})
		s.advanceTime(4 * testLease)
		s.saveThroughClient(zone, history.Put, s.key)
		require.True(s.t, other.isOpening)
		s.Heal()
		s.requireThat("the open", func() bool { return !other.isOpening })
		require.NotNil(s.t, other.writer)
		require.Nil(s.t, s.findAcceptingRange(zone.writer.GetIdentity()))
	})
}

func TestNameWhoseFirstCloseIsLostOpensBesideAnUnavailableRange(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		zone, successor := s.startWriter("zone"), s.startWriter("other")
		s.a.process.Pause()
		s.b.process.Pause()
		s.advanceTime(2 * time.Second)
		// The close goes to a node that does not answer.
		s.Partition([]string{zone.address}, s.listAddresses())
		closeWriter(zone, "")
		s.advanceTime(15 * time.Second)
		s.Heal()
		s.advanceTime(3 * time.Second)
		require.NotNil(s.t, s.openWith(successor, "zone", writer.Options{}))
		s.a.process.Resume()
		s.b.process.Resume()
	})
}
