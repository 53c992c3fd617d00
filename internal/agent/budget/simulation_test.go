package budget

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	simulatedLimit   = 256 << 20
	simulatedTimeout = 5 * time.Second
	simulatedStep    = time.Millisecond
)

// request is one step of a simulated command, which then runs for duration.
type request struct {
	class     Class
	byteCount int64
	duration  time.Duration
}

type simulatedClient struct {
	account   *Account
	requests  []request
	busyUntil time.Time
}

// simulation runs clients beside a cache that evicts on demand.
type simulation struct {
	t          *testing.T
	random     *rand.Rand
	budget     *Budget
	now        time.Time
	cacheBytes int64
	clients    []*simulatedClient
	// refusedAt has the time of each refusal, by the class of the request.
	refusedAt map[Class][]time.Time
	peakBytes int64
}

// newSimulation starts with a full cache, of which one read needs readBytes.
func newSimulation(t *testing.T, seed uint64, readBytes int64) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1000, 0), refusedAt: map[Class][]time.Time{}}
	s.budget = New(simulatedLimit, simulatedTimeout, func() int64 { return s.cacheBytes })
	s.cacheBytes = s.budget.GetCacheTarget(readBytes)
	return s
}

func (s *simulation) addClient(delay time.Duration, requests ...request) {
	s.clients = append(s.clients, &simulatedClient{s.budget.NewAccount(), requests, s.now.Add(delay)})
}

func (s *simulation) runClient(c *simulatedClient) (isDone bool) {
	if s.now.Before(c.busyUntil) {
		return false
	}
	if len(c.requests) == 0 {
		if c.account.Command.IsIn(Reads) {
			s.budget.GetShare(Reads).RecordProgress(s.now)
		}
		c.account.Command.Shrink(0)
		c.account.Reply.Shrink(0)
		return true
	}
	next, reservation := c.requests[0], &c.account.Command
	if next.class == Replies {
		reservation = &c.account.Reply
	}
	switch reservation.Request(next.class, next.byteCount, s.now) {
	case Granted:
		c.requests, c.busyUntil = c.requests[1:], s.now.Add(next.duration)
	case Refused:
		c.requests, s.refusedAt[next.class] = nil, append(s.refusedAt[next.class], s.now)
	case MustEvict:
		require.Greater(s.t, next.class, Loads, "a read evicts")
		s.cacheBytes = max(min(s.cacheBytes, reservation.GetEvictionTarget(next.byteCount)), 0)
	}
	return false
}

func (s *simulation) checkShares() {
	var heldBytes, limitedBytes [classCount]int64
	for holder := range s.budget.holders {
		if heldBytes[holder.class] += holder.byteCount; s.budget.shares[holder.class].overdraft != holder {
			limitedBytes[holder.class] += holder.byteCount
		}
	}
	for class := range s.budget.shares {
		if share := &s.budget.shares[class]; heldBytes[class] != share.UsedBytes.Load() || limitedBytes[class] > share.maxBytes {
			s.t.Fatalf("class %d counts %d bytes, and holds %d, of which %d are no overdraft", class, share.UsedBytes.Load(), heldBytes[class], limitedBytes[class])
		}
	}
	s.peakBytes = max(s.peakBytes, simulatedLimit-s.budget.GetFreeBytes())
}

// run returns once every client has finished or was refused.
func (s *simulation) run() {
	for ; len(s.clients) > 0; s.now = s.now.Add(simulatedStep) {
		s.random.Shuffle(len(s.clients), func(a, b int) { s.clients[a], s.clients[b] = s.clients[b], s.clients[a] })
		s.clients = slices.DeleteFunc(s.clients, s.runClient)
		s.checkShares()
	}
	require.Zero(s.t, s.budget.GetBufferBytes())
	for class := range s.budget.shares {
		require.Empty(s.t, s.budget.shares[class].waiters)
		require.Nil(s.t, s.budget.shares[class].overdraft)
	}
}

func (s *simulation) pickDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func TestCachedWideReadOfAFullCacheStaysWithinTheLimit(t *testing.T) {
	const readBytes = simulatedLimit / 6
	for seed := range uint64(100) {
		s := newSimulation(t, seed, readBytes)
		cacheBytes := s.cacheBytes
		for range 30 {
			// A read reserves its items, and grows by its keys as they arrive.
			byteCount := readBytes/4 + s.random.Int64N(readBytes*3/4)
			s.addClient(s.pickDuration(time.Second),
				request{Reads, byteCount * 9 / 10, s.pickDuration(200 * time.Millisecond)},
				request{Reads, byteCount, s.pickDuration(400 * time.Millisecond)},
				request{Replies, 1 << 20, s.pickDuration(100 * time.Millisecond)})
		}
		s.run()
		require.Empty(t, s.refusedAt, "seed %d", seed)
		require.Equal(t, cacheBytes, s.cacheBytes, "seed %d", seed)
		require.LessOrEqual(t, s.peakBytes, int64(simulatedLimit+MinReplyBytes), "seed %d", seed)
	}
}

func TestPartlyReceivedCommandsDoNotDeadlock(t *testing.T) {
	for seed := range uint64(200) {
		s := newSimulation(t, seed, 0)
		for range 20 {
			var requests []request
			class, byteCount := []Class{Reads, Commands}[s.random.IntN(2)], int64(0)
			for range 1 + s.random.IntN(8) {
				byteCount += 1 + s.random.Int64N(4<<20)
				requests = append(requests, request{class, byteCount, s.pickDuration(20 * time.Millisecond)})
			}
			s.addClient(s.pickDuration(100*time.Millisecond), append(requests, request{Replies, 1 + s.random.Int64N(simulatedLimit/4), time.Millisecond})...)
		}
		s.run()
		require.Empty(t, s.refusedAt, "seed %d", seed)
	}
}

func TestLoadsInAnOutageEvictNothingAndRefuseNoCachedRead(t *testing.T) {
	const readBytes = simulatedLimit / 6
	for seed := range uint64(50) {
		s := newSimulation(t, seed, readBytes)
		cacheBytes := s.cacheBytes
		for range 10 {
			byteCount := 1 + s.random.Int64N(readBytes)
			s.addClient(s.pickDuration(time.Second), request{Reads, byteCount, time.Millisecond}, request{Loads, 2 * byteCount, 3 * simulatedTimeout})
			s.addClient(s.pickDuration(3*time.Second), request{Reads, 1 + s.random.Int64N(readBytes), s.pickDuration(100 * time.Millisecond)})
		}
		s.run()
		require.Empty(t, s.refusedAt[Reads], "seed %d", seed)
		require.Equal(t, cacheBytes, s.cacheBytes, "seed %d", seed)
	}
}

func TestStalledReadDelaysOthersOnce(t *testing.T) {
	const readBytes = simulatedLimit / 6
	s := newSimulation(t, 0, readBytes)
	stalled, startTime := s.budget.NewAccount(), s.now
	require.Equal(t, Granted, stalled.Command.Request(Reads, readBytes, s.now))
	for range 3 {
		for reader := (&simulatedClient{account: s.budget.NewAccount(), requests: []request{{Reads, readBytes, 0}}}); !s.runClient(reader); {
			s.now = s.now.Add(simulatedStep)
		}
	}
	require.Empty(t, s.refusedAt)
	require.InDelta(t, maxStallTimeout, s.now.Sub(startTime), float64(10*simulatedStep))
}

func TestLoadWaitsWhileEarlierOnesSucceed(t *testing.T) {
	s := newSimulation(t, 0, 0)
	holder, waiter := s.budget.NewAccount(), s.budget.NewAccount()
	require.Equal(t, Granted, holder.Command.Request(Loads, simulatedLimit/2, s.now), "one load may exceed the share")
	require.Equal(t, MustWait, waiter.Command.Request(Loads, 1, s.now))
	s.budget.GetShare(Loads).RecordProgress(s.now.Add(simulatedTimeout))
	require.Equal(t, MustWait, waiter.Command.Request(Loads, 1, s.now.Add(2*simulatedTimeout-1)))
	require.Equal(t, Refused, waiter.Command.Request(Loads, 1, s.now.Add(2*simulatedTimeout)))
}
