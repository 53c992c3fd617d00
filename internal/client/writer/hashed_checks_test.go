package writer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestPassReturnsEachDueHashedCheckOnce(t *testing.T) {
	const checkCount, checkDelay, duration = 2 * maxScannedChecksPerStep, 4 * time.Second, 20 * time.Second
	var checks hashedChecks
	random, dueTimes := rand.New(rand.NewPCG(1, 2)), map[uint64]time.Duration{}
	for range checkCount {
		hash := random.Uint64()
		dueTimes[hash] = time.Duration(random.Int64N(int64(duration)))
		checks.addCheck(newHashedCheck(hash, ring.Slot(hash>>48), dueTimes[hash]))
	}
	for now := 10 * time.Millisecond; now < duration+time.Second; now += time.Second {
		for checks.count > 0 && checks.nextPassAt <= now {
			due := checks.takeDueChecks(now, checkDelay)
			require.LessOrEqual(t, len(due), maxChecksPerStep)
			for _, check := range due {
				dueAt, exists := dueTimes[check.hash]
				require.True(t, exists && dueAt <= now && dueAt > now-time.Second-time.Millisecond)
				require.Equal(t, ring.Slot(check.hash>>48), check.getSlot())
				require.GreaterOrEqual(t, checks.findCheck(check.hash).getDueTime(), now+checkDelay)
				checks.removeCheck(check.hash)
				delete(dueTimes, check.hash)
			}
		}
	}
	require.Empty(t, dueTimes)
	require.Nil(t, checks.shards)
}
