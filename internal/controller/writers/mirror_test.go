package writers

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// testLeader is a Source whose names each have only an epoch, which is also their change number.
type testLeader struct {
	world   *simnet.World
	loop    eventloop.Loop
	watches *Watches
	log     *ChangeLog
	end     wire.WriterCursor
	epochs  map[string]uint64
	isDown  bool
}

func newTestLeader(seed uint64) *testLeader {
	l := &testLeader{world: simnet.NewWorld(simnet.Config{Seed: seed}), log: &ChangeLog{}, end: wire.WriterCursor{LeaderID: 1}, epochs: map[string]uint64{}}
	l.loop = l.world.StartProcess("node")
	l.watches = NewWatches(l.loop, l, time.Second)
	return l
}

func (l *testLeader) GetChangeLog() (*ChangeLog, wire.WriterCursor) { return l.log, l.end }

func (l *testLeader) IsChangeLogFollowed() bool { return true }

func (l *testLeader) ConfirmChangeLog(done func(wire.CommandReply)) {
	l.delayCall(func() { done(wire.CommandReply{}) })
}

func (l *testLeader) delayCall(call func()) {
	l.loop.After(eventloop.DrawDuration(l.loop, time.Millisecond, 20*time.Millisecond), call)
}

func (l *testLeader) openName(name string) {
	l.end.ChangeCount++
	l.log.PutEvent(l.epochs[name], l.end.ChangeCount, wire.WriterEvent{Name: name, Epoch: l.end.ChangeCount})
	l.epochs[name] = l.end.ChangeCount
	l.watches.HandleChange()
}

func (l *testLeader) newMirror() *Mirror {
	return NewMirror(l.loop, time.Second, func(command wire.Command, done func(wire.CommandReply)) {
		l.delayCall(func() {
			if l.isDown {
				done(wire.NewFailure(wire.StatusUnavailable, "no leader"))
			} else {
				l.watches.Serve(command, func(reply wire.CommandReply) { l.delayCall(func() { done(reply) }) })
			}
		})
	})
}

func (l *testLeader) sendCommand(t *testing.T, mirror *Mirror, command wire.Command) (reply wire.CommandReply) {
	isAnswered := false
	mirror.Serve(command, func(result wire.CommandReply) { reply, isAnswered = result, true })
	require.True(t, l.world.RunUntil(2*time.Second, func() bool { return isAnswered }))
	return reply
}

// The watcher asks a random mirror each time, while names change, the leader fails, and recoveries invalidate its cursor.
func TestWatcherGetsThePresentStateAndEveryLaterChange(t *testing.T) {
	const nameCount = 3 * maxPageEvents
	for seed := range testutil.GetSeedCount(20) {
		l := newTestLeader(seed)
		random, mirrors := l.world.Random(), []*Mirror{l.newMirror(), l.newMirror(), l.newMirror()}
		for index := range nameCount {
			l.openName(fmt.Sprint(index))
		}
		command, seen := wire.Command{Name: []string{"", "1"}[seed%2], IsPaged: true}, map[string]uint64{}
		for range 20 {
			if random.IntN(5) == 0 {
				l.end.LeaderID++
			}
			expected := maps.Clone(l.epochs)
			command.NeedsPresentState = random.IntN(2) == 0
			for isLast := false; !isLast; {
				for range random.IntN(300) {
					l.openName(fmt.Sprint(random.IntN(nameCount)))
				}
				l.isDown = random.IntN(10) == 0
				if reply := l.sendCommand(t, mirrors[random.IntN(len(mirrors))], command); reply.Status == wire.StatusOK {
					for _, event := range reply.Page.Events {
						require.True(t, strings.HasPrefix(event.Name, command.Name))
						seen[event.Name] = max(seen[event.Name], event.Epoch)
					}
					command.Cursor, isLast = reply.Cursor, reply.Page.IsLast
				}
			}
			for name, epoch := range expected {
				if isDue := command.NeedsPresentState || epoch <= command.Cursor.ChangeCount && l.epochs[name] == epoch; isDue && strings.HasPrefix(name, command.Name) && seen[name] < epoch {
					t.Fatalf("seed %d: name %q is at epoch %d, expected at least %d", seed, name, seen[name], epoch)
				}
			}
		}
	}
}

func TestMirrorDropsEvictedNamesAndItsLogOnceIdle(t *testing.T) {
	l := newTestLeader(1)
	mirror, command := l.newMirror(), wire.Command{IsPaged: true}
	for index := range 20 * maxPageEvents {
		l.openName(fmt.Sprint(index))
		l.log.RemoveEvent(l.epochs[fmt.Sprint(index-100)])
		if index%50 == 0 {
			command.Cursor = l.sendCommand(t, mirror, command).Cursor
			require.Less(t, mirror.log.GetNameCount(), 2*maxPageEvents)
		}
	}
	l.world.RunFor(2 * idleTimeoutCount * time.Second)
	require.Zero(t, mirror.log.GetNameCount())
	require.Zero(t, l.watches.requestCount)
	require.Len(t, l.sendCommand(t, mirror, wire.Command{}).Events, 100)
}

func TestMirrorWithoutALeaderSendsItsWatchersElsewhere(t *testing.T) {
	l := newTestLeader(1)
	mirror := l.newMirror()
	command := wire.Command{Cursor: l.sendCommand(t, mirror, wire.Command{}).Cursor}
	require.Equal(t, wire.StatusOK, l.sendCommand(t, mirror, command).Status)
	l.isDown = true
	l.world.RunFor(3 * time.Second)
	require.Equal(t, wire.StatusUnavailable, l.sendCommand(t, mirror, command).Status)
}

func TestManyListsLeaveTheLoopToOtherWork(t *testing.T) {
	l := newTestLeader(1)
	for index := range 5000 {
		l.openName(fmt.Sprint(index))
	}
	replyCounts := map[time.Duration]int{}
	for range 10 {
		l.watches.Serve(wire.Command{}, func(reply wire.CommandReply) {
			require.Len(t, reply.Events, 5000)
			replyCounts[l.loop.Now()]++
		})
	}
	l.world.RunFor(time.Second)
	require.Len(t, replyCounts, 10, "each list has a step of its own")
}
