package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// startClosedZone returns a client that has closed the name "zone", and the last event of that name.
func (s *scenario) startClosedZone() (*client, *wire.WriterEvent) {
	zone, event := s.startLeasedWriter("zone"), s.followWriter("zone")
	closeWriter(zone, "")
	s.requireThat("the close", func() bool { return event.State == wire.WriterClosed && !event.IsAlive })
	return zone, event
}

func TestClosedNameStaysClosedAfterAFailedOpenThatIsNeverWithdrawn(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		zone, event := s.startClosedZone()
		closedEpoch := event.Epoch
		s.HoldMessages(func(_, to string, message wire.Message) bool {
			reply, isReply := message.(*wire.OpenWriterReply)
			return to == zone.address && isReply && reply.Status == wire.StatusOK
		})
		zone.openWriter("zone", writer.Options{Lease: testLease}, func() {})
		s.requireThat("the open's epoch", func() bool { return event.Epoch > closedEpoch })
		zone.stop(losePower)
		s.requireThat("the end of its lease", func() bool { return !event.IsAlive })
		require.Equal(s.t, wire.WriterClosed, event.State)
	})
}

func TestOpenThatTimesOutInItsConfirmationSucceedsAndDelaysItsWrites(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		zone, event := s.startClosedZone()
		// The nodes get each confirmation as a plain renewal that no reply matches, so the connections stay usable for writes.
		isLosing, lostCount, observeSend := true, 0, s.OnSend
		s.OnSend = func(from, to string, message wire.Message) {
			if command, isCommand := message.(*wire.Command); isCommand && command.IsConfirmation && isLosing {
				command.IsConfirmation, command.RequestID, lostCount = false, 0, lostCount+1
			}
			observeSend(from, to, message)
		}
		cancel := zone.openWriter("zone", writer.Options{Lease: testLease}, func() {})
		s.requireThat("the confirmation", func() bool { return lostCount > 0 })
		require.True(s.t, zone.isOpening)
		cancel(session.ErrUnavailable)
		require.NotNil(s.t, zone.writer)

		write := zone.submitWrite(history.Put, s.key, 0)
		s.advanceTime(testLease)
		require.Zero(s.t, s.countLiveCopies())
		isLosing = false
		require.Equal(s.t, history.Saved, s.awaitOutcome(write))
		zone.stop(losePower)
		s.requireThat("the end of its lease", func() bool { return !event.IsAlive })
		require.Equal(s.t, wire.WriterLeaseLapsed, event.State)
	})
}

func TestClosedNameStaysClosedAfterASuccessfulOpenThatIsNeverConfirmed(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		zone, event := s.startClosedZone()
		isConfirming := false
		s.HoldMessages(func(from, _ string, message wire.Message) bool {
			command, isCommand := message.(*wire.Command)
			isConfirming = isConfirming || isCommand && command.IsConfirmation
			return isConfirming && from == zone.address
		})
		cancel := zone.openWriter("zone", writer.Options{Lease: testLease}, func() {})
		s.requireThat("the confirmation", func() bool { return isConfirming && event.IsAlive })
		cancel(session.ErrUnavailable)
		require.NotNil(s.t, zone.writer)
		s.requireThat("the end of its lease", func() bool { return !event.IsAlive })
		require.Equal(s.t, wire.WriterClosed, event.State)
		zone.stop(losePower)
	})
}
