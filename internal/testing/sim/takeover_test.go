package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

const testLease = 400 * millisecond

func (s *scenario) startLeasedWriter(name string) *client {
	started := s.startClient()
	s.requireThat("a ring", func() bool { return started.session.GetRing() != nil })
	started.openWriter(name, writer.Options{Lease: testLease}, func() {})
	s.requireThat("an open writer", func() bool { return started.writer != nil })
	return started
}

// watchEnd returns the time at which a watcher sees the end of owner's epoch, or zero until then.
func (s *scenario) watchEnd(owner *client) *time.Duration {
	watcher, identity, endedAt := s.startWriter("watcher"), owner.writer.GetIdentity(), new(time.Duration)
	watch := watcher.control.NewWriterWatch(identity.Name)
	var handleEvents func([]wire.WriterEvent, error)
	handleEvents = func(events []wire.WriterEvent, err error) {
		require.NoError(s.t, err)
		if slices.ContainsFunc(events, func(event wire.WriterEvent) bool { return event.Epoch == identity.Epoch && !event.IsAlive }) {
			*endedAt = s.Now()
		} else {
			watch.Poll(handleEvents)
		}
	}
	watch.Poll(handleEvents)
	return endedAt
}

func (s *scenario) findLeader() *machine {
	return s.listMachines(func(m *machine) bool { return m.isRunning() && m.node.GetController().GetStats().IsLeader })[0]
}

func (s *scenario) isFencedAt(m *machine, identity record.Writer) bool {
	var reply wire.Message
	s.operator.sendRequest(m.address, &wire.Fence{Writer: identity}, func(received wire.Message) { reply = received })
	s.requireThat("an answer to a fence", func() bool { return reply != nil })
	return reply.(*wire.FenceReply).Status == wire.StatusFenced
}

func TestLapsedLeaseFencesItsEpochAtEveryNode(t *testing.T) {
	runDirected(t, 7, func(s *scenario) {
		zone := s.startLeasedWriter("zone")
		identity, endedAt := zone.writer.GetIdentity(), s.watchEnd(zone)
		s.advanceTime(5 * testLease)
		require.Zero(s.t, *endedAt, "renewals keep the lease")

		zone.process.Pause()
		pausedAt := s.Now()
		s.requireThat("the lapse", func() bool { return *endedAt != 0 })
		require.InDelta(s.t, testLease, *endedAt-pausedAt, float64(testLease/4))
		s.advanceTime(10 * millisecond)
		for _, m := range s.machines {
			require.True(s.t, s.isFencedAt(m, identity), m.address)
		}
		zone.process.Resume()
		require.Equal(s.t, history.Refused, s.awaitOutcome(zone.submitWrite(history.Put, s.key, 0)))
	})
}

func TestNoLeaseLapsesWithoutLeader(t *testing.T) {
	for name, interrupt := range map[string]func(s *scenario){
		"all links are cut":  func(s *scenario) { s.Partition(s.listAddresses(), s.listAddresses()) },
		"the leader is cut":  func(s *scenario) { s.Partition([]string{s.findLeader().address}, append(s.listAddresses(), "c1")) },
		"the leader pauses":  func(s *scenario) { s.findLeader().process.Pause() },
		"the leader is lost": func(s *scenario) { s.stopNode(s.findLeader(), losePower) },
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 5, func(s *scenario) {
				zone := s.startLeasedWriter("zone")
				endedAt := s.watchEnd(zone)
				if name == "all links are cut" {
					s.Partition([]string{zone.address}, s.listAddresses())
				}
				interrupt(s)
				s.advanceTime(4 * testLease)
				s.Heal()
				for _, m := range s.listMachines((*machine).isRunning) {
					m.process.Resume()
				}
				s.advanceTime(8 * testLease)
				require.Zero(s.t, *endedAt)
				s.saveThroughClient(zone, history.Put, s.key)
			})
		})
	}
}

func TestNewLeaderEndsLeaseOfDeadWriter(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		zone := s.startLeasedWriter("zone")
		endedAt := s.watchEnd(zone)
		zone.stop(losePower)
		s.stopNode(s.findLeader(), killProcess)
		s.requireThat("the lapse", func() bool { return *endedAt != 0 })
	})
}

// The first adopter dies before it acquires the key, which therefore still names the zone.
func TestAdoptionIncludesKeysThatItsTargetAdopted(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		zone, first, second := s.startWriter("zone"), s.startWriter("first"), s.startWriter("second")
		saved := s.saveThroughClient(zone, history.Put, s.key)
		for _, pair := range [][2]*client{{first, zone}, {second, first}} {
			adoption := pair[0].adoptWriter(pair[1].writer.GetIdentity(), func([]string) {})
			s.requireThat("the adoption", func() bool { return adoption.End != history.Never })
			require.Equal(s.t, []string{s.key}, adoption.Keys)
			pair[1].stop(losePower)
		}
		for _, name := range []string{"zone", "first"} {
			require.Equal(s.t, history.Refused, s.awaitOutcome(s.startWriter(name).submitWrite(history.Acquire, s.key, 0)), name)
		}
		require.Equal(s.t, saved.Content, s.saveThroughClient(second, history.Resume, s.key).Content)
	})
}

func TestScanSkipsAdoptedWritersWithoutKeys(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		const adoptionCount = 30
		rescuer, zone := s.startWriter("rescuer"), s.startWriter("zone")
		for index := range adoptionCount {
			target := s.openWith(zone, fmt.Sprint("zone-", index), writer.Options{}).GetIdentity()
			if index == adoptionCount/2 {
				s.saveThroughClient(zone, history.Put, s.key)
			}
			adoption := rescuer.adoptWriter(target, func([]string) {})
			s.requireThat("the adoption", func() bool { return adoption.End != history.Never })
		}
		requestCount := 0
		s.onMessage = func(_, _ string, message wire.Message) {
			switch message.(type) {
			case *wire.ListOwned:
				requestCount++
			}
		}
		var listed []string
		rescuer.listKeys("", func(keys []string) { listed = keys })
		s.requireThat("a scan", func() bool { return listed != nil })
		require.Equal(s.t, []string{s.key}, listed)
		require.Equal(s.t, 3*ring.ReplicaCount*len(s.ring.Ranges), requestCount, "the first adoption, the one with a key, and the writer's own name")
	})
}
