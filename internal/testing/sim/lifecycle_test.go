package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// followWriter returns the last event of name that a new client has received.
func (s *scenario) followWriter(name string) *wire.WriterEvent {
	watch, last := s.startWriter("watcher").control.NewWriterWatch(name), &wire.WriterEvent{}
	var handleEvents func([]wire.WriterEvent, error)
	handleEvents = func(events []wire.WriterEvent, err error) {
		require.NoError(s.t, err)
		for _, event := range events {
			*last = event
		}
		watch.Poll(handleEvents)
	}
	watch.Poll(handleEvents)
	return last
}

// openWith returns the writer that cl opens, or nil if the name is fenced.
func (s *scenario) openWith(cl *client, name string, options writer.Options) *writer.Writer {
	s.t.Helper()
	cl.openWriter(name, options, func() {})
	s.requireThat("the open of "+name, func() bool { return !cl.isOpening })
	return cl.writer
}

// Each case delays the request of one round, so that it reaches the leader after the open of another process.
func TestFailedOpenFencesNoLaterOne(t *testing.T) {
	for name, passedCount := range map[string]int{"first request": 0, "second request": 1} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				failing, later, remainingCount := s.startWriter("zone"), s.startWriter("other"), passedCount
				var passed wire.Message
				s.HoldMessages(func(from, _ string, message wire.Message) bool {
					if _, isOpen := message.(*wire.OpenWriter); !isOpen || from != failing.address {
						return false
					}
					if remainingCount > 0 {
						remainingCount, passed = remainingCount-1, message
					}
					return message != passed
				})
				var failure error
				cancel := failing.dispatcher.OpenWriter("zone", writer.Options{Lease: testLease}, func(_ *writer.Writer, err error) { failure = err })
				s.advanceTime(50 * millisecond)
				cancel(session.ErrUnavailable)
				require.ErrorIs(s.t, failure, session.ErrUnavailable)

				opened, last := s.openWith(later, "zone", writer.Options{Lease: testLease}), s.followWriter("zone")
				s.HoldMessages(nil)
				s.advanceTime(2 * testLease)
				require.Equal(s.t, wire.WriterEvent{Name: "zone", Epoch: opened.GetIdentity().Epoch, IsAlive: true}, *last)
				s.saveThroughClient(later, history.Put, s.key)
			})
		})
	}
}

// The first call gets an epoch, whose lease lapses before the call is repeated.
func TestInterruptedConditionalOpenDoesNotFailItsRetry(t *testing.T) {
	for name, isHeld := range map[string]func(wire.Message) bool{
		"before the epoch":  func(message wire.Message) bool { _, isReply := message.(*wire.OpenWriterReply); return isReply },
		"before the fences": func(message wire.Message) bool { _, isReply := message.(*wire.FenceReply); return isReply },
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				zone, last := s.startWriter("zone"), s.followWriter("zone")
				options := writer.Options{IsConditional: true, ExpectedEpoch: zone.writer.GetIdentity().Epoch, Lease: testLease}
				s.HoldMessages(func(_, to string, message wire.Message) bool { return to == zone.address && isHeld(message) })
				cancel := zone.dispatcher.OpenWriter("zone", options, func(_ *writer.Writer, err error) { require.Error(s.t, err) })
				s.advanceTime(9 * millisecond)
				cancel(session.ErrUnavailable)
				s.HoldMessages(nil)
				s.requireThat("the end of the unused epoch", func() bool { return last.Epoch > options.ExpectedEpoch && !last.IsAlive })

				require.NotNil(s.t, s.openWith(zone, "zone", options))
				s.saveThroughClient(zone, history.Put, s.key)
				require.Nil(s.t, s.openWith(zone, "zone", options), "only one call succeeds")
			})
		})
	}
}

// The zone is cut off together with two voters of one range, and its ephemeral key is in another.
func TestWriterIsAliveWhileARangeCanSaveItsWrites(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		index := slices.IndexFunc(s.ring.Ranges, func(current ring.Range) bool {
			return len(slices.DeleteFunc(slices.Clone(current.Voters), s.getRange().HasVoter)) == 2
		})
		if index < 0 {
			s.t.Fatal("no range shares only one voter with the key's range")
		}
		zone, last := s.startLeasedWriter("zone"), s.followWriter("zone")
		minority := []string{zone.address}
		for _, id := range slices.DeleteFunc(slices.Clone(s.ring.Ranges[index].Voters), s.getRange().HasVoter) {
			minority = append(minority, s.findMachineByID(id).address)
		}
		require.Equal(s.t, history.Saved, s.awaitOutcome(zone.submitTimedPut(s.key, writer.Timer{IsEphemeral: true})))
		identity := zone.writer.GetIdentity()
		s.Partition(minority, slices.DeleteFunc(s.listAddresses(), func(address string) bool { return slices.Contains(minority, address) }))

		s.requireThat("the lapse", func() bool { return last.State == wire.WriterLeaseLapsed })
		s.advanceTime(4 * testLease)
		require.NotNil(s.t, s.findAcceptingRange(identity))
		require.True(s.t, last.IsAlive)
		require.True(s.t, s.getState(s.a).Saved.IsEphemeral)

		s.Heal()
		s.requireThat("the end", func() bool { return !last.IsAlive && !s.getState(s.a).Saved.IsEphemeral })
		require.Nil(s.t, s.findAcceptingRange(identity))
	})
}

// A power loss would erase a fence that is only in memory.
func TestWriterIsAliveUntilItsFenceIsDurable(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		zone, last := s.startLeasedWriter("zone"), s.followWriter("zone")
		slow := slices.DeleteFunc(s.listVoters(s.key), func(m *machine) bool { return m == s.findLeader() })[:ring.QuorumSize]
		for _, m := range slow {
			m.process.ExtraBlockingDelay = 300 * millisecond
		}
		zone.writer.Close()
		s.advanceTime(200 * millisecond)
		require.Equal(s.t, wire.WriterClosed, last.State)
		require.True(s.t, last.IsAlive)
		for _, m := range slow {
			m.process.ExtraBlockingDelay = 0
		}
		s.requireThat("the end", func() bool { return !last.IsAlive })
	})
}

func TestIdleWriterLearnsOfItsFence(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		idle := s.startWriter("zone").writer
		s.startWriter("zone")
		s.advanceTime(2 * s.settings.writer.FenceTimeout)
		require.ErrorIs(s.t, idle.Err(), writer.ErrFenced)
	})
}

// All five controller replicas lose their disks, and with them the leases.
func TestEphemeralKeysExpireAfterTheLossOfTheController(t *testing.T) {
	runDirected(t, 7, func(s *scenario) {
		var survivor *machine
		for _, member := range s.ring.Nodes {
			if !slices.Contains(s.ring.Controllers, member.ID) {
				survivor = s.findMachineByID(member.ID)
			}
		}
		s.settings.keys = nil
		for slot := 0; len(s.settings.keys) < 2; slot++ {
			if key := formatValue(slot, 0); slices.Contains(s.listVoters(key), survivor) {
				s.settings.keys = append(s.settings.keys, key)
			}
		}
		dead, live := s.startLeasedWriter("dead"), s.startLeasedWriter("live")
		for index, zone := range []*client{dead, live} {
			require.Equal(s.t, history.Saved, s.awaitOutcome(zone.submitTimedPut(s.settings.keys[index], writer.Timer{IsEphemeral: true})))
		}
		s.advanceTime(50 * millisecond)
		dead.stop(losePower)
		var lost []*machine
		for _, id := range s.ring.Controllers {
			lost = append(lost, s.findMachineByID(id))
			s.replaceDisk(s.findMachineByID(id), vfs.NewMemory())
			s.startNode(s.findMachineByID(id))
		}
		s.resumeAfter(s.recoverWithout(true, lost...), false)
		s.requireThat("the expiry of both keys", func() bool {
			return !slices.ContainsFunc(s.settings.keys, func(key string) bool {
				state, _ := survivor.node.GetStore().Get(key)
				return state.Saved.IsEphemeral
			})
		})
		s.requireThat("the end of the running writer", func() bool { return errors.Is(live.writer.Err(), writer.ErrRecovered) })
	})
}

func TestCrashedZoneStaysLapsedAfterAToolAndAFailedOpen(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		zone, event, other := s.startLeasedWriter("zone"), s.followWriter("zone"), s.startWriter("other")
		requireLapse := func(epoch uint64) {
			s.requireThat("the end of the epoch", func() bool { return event.Epoch >= epoch && !event.IsAlive })
			require.Equal(s.t, wire.WriterLeaseLapsed, event.State)
		}
		zone.process.Pause()
		requireLapse(zone.writer.GetIdentity().Epoch)
		zone.process.Resume()
		tool := s.openWith(other, "zone", writer.Options{IsTool: true})
		closeWriter(other, "")
		requireLapse(tool.GetIdentity().Epoch)

		cancel := other.openWriter("zone", writer.Options{Lease: lastingTTL}, func() {})
		// The client also sends fences as probes, whose replies may precede the open's epoch.
		isFenceOfOpen, observeSend := map[uint64]bool{}, s.OnSend
		s.OnSend = func(from, to string, message wire.Message) {
			observeSend(from, to, message)
			if fence, isFence := message.(*wire.Fence); isFence && fence.Writer.Epoch > tool.GetIdentity().Epoch {
				isFenceOfOpen[fence.RequestID] = true
			}
		}
		s.HoldMessages(func(_, to string, message wire.Message) bool {
			if reply, isFenceReply := message.(*wire.FenceReply); isFenceReply && to == other.address && isFenceOfOpen[reply.RequestID] {
				other.process.Defer(func() { cancel(session.ErrUnavailable) })
				return true
			}
			return false
		})
		requireLapse(tool.GetIdentity().Epoch + 1)
	})
}
