package conditional

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// chainModel is the saved records of one key, and the attempts that are or are not among their ancestors.
type chainModel struct {
	newest            record.Record
	generation, floor uint64
	// isApplied has the last attempt of each client.
	isApplied map[logEntry]bool
}

func (m *chainModel) addAttempt(clientID uint64, value []byte, isApplied bool) {
	m.generation++
	maps.DeleteFunc(m.isApplied, func(entry logEntry, _ bool) bool { return entry.clientID == clientID })
	if m.isApplied[logEntry{clientID, m.generation}] = isApplied; isApplied {
		written := attempt{generation: m.generation}
		written.applyChange(&Call{}, Change{Value: value}, nil, 1)
		m.newest = written.newRecord(&m.newest, readLog(&m.newest, m.floor), clientID, true)
	}
}

// modelSteps are the ways in which the newest record changes. The first three are conditional writes.
var modelSteps = []func(m *chainModel, clientID uint64){
	func(m *chainModel, clientID uint64) { m.addAttempt(clientID, []byte("value"), true) },
	func(m *chainModel, clientID uint64) { m.addAttempt(clientID, []byte("lost"), false) },
	func(m *chainModel, clientID uint64) { m.addAttempt(clientID, nil, true) },
	// A recovery's copy.
	func(m *chainModel, _ uint64) {
		if m.generation++; !m.newest.Version.IsZero() {
			m.newest.Version = m.newest.GetRecoveredVersion(m.generation)
		}
	},
	// An acquisition, and a release that keeps the value or writes another.
	func(m *chainModel, clientID uint64) {
		m.generation++
		if m.newest.Version = (record.Version{Generation: m.generation, Counter: 2}); clientID == 1 || !m.newest.Compressed {
			m.newest = record.Record{Header: record.Header{Version: m.newest.Version}}
		}
	},
	// An expiry.
	func(m *chainModel, _ uint64) {
		if m.generation++; m.newest.IsLive() {
			m.newest = record.Record{Header: record.NewExpiryTombstone(m.generation, m.newest.GetOriginalGeneration(), record.Ending{ExpiryID: 1})}
		}
	},
	// A purge.
	func(m *chainModel, _ uint64) {
		if m.newest.Deleted {
			m.generation++
			m.newest, m.floor = record.Record{}, m.newest.Version.Generation+1
		}
	},
}

// checkVerdicts requires that no verdict is false, and returns the number of unknown ones.
func (m *chainModel) checkVerdicts(t *testing.T) (unknownCount int) {
	log := readLog(&m.newest, m.floor)
	for entry, isApplied := range m.isApplied {
		switch found := (&attempt{generation: entry.generation}).findVerdict(&m.newest, &log, entry.clientID); {
		case found == verdictUnknown:
			unknownCount++
		case (found == verdictApplied) != isApplied:
			t.Fatalf("attempt %+v has the verdict %d and isApplied %t, under %+v with the log %+v", entry, found, isApplied, m.newest.Header, log)
		}
	}
	return unknownCount
}

func TestEveryHistoryGetsATrueVerdict(t *testing.T) {
	var explore func(m chainModel, depth int)
	explore = func(m chainModel, depth int) {
		m.checkVerdicts(t)
		for index := 0; depth > 0 && index < 2*len(modelSteps); index++ {
			next := m
			next.isApplied = maps.Clone(m.isApplied)
			modelSteps[index/2](&next, uint64(1+index%2))
			explore(next, depth-1)
		}
	}
	explore(chainModel{isApplied: map[logEntry]bool{}}, 5)
}

func TestExpiryHidesNoAttemptOfALoneClient(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		m := chainModel{isApplied: map[logEntry]bool{}}
		m.addAttempt(1, []byte("first"), true)
		m.addAttempt(1, []byte("second"), isApplied)
		modelSteps[5](&m, 0)
		require.True(t, m.newest.IsExpiry())
		require.Zero(t, m.checkVerdicts(t))
	}
}

func TestOnlyMoreClientsThanALogHoldsHideAnUpdate(t *testing.T) {
	for clientCount, expectsUnknown := range map[uint64]bool{maxLogEntries: false, maxLogEntries + 8: true} {
		m, random, unknownCount := chainModel{isApplied: map[logEntry]bool{}}, rand.New(rand.NewPCG(1, 2)), 0
		for range 5000 {
			modelSteps[[]int{0, 0, 1, 3}[random.IntN(4)]](&m, 1+random.Uint64N(clientCount))
			unknownCount += m.checkVerdicts(t)
			require.Less(t, len(m.newest.Value), record.MaxSuffixBytes)
		}
		require.Equal(t, expectsUnknown, unknownCount > 0, "%d clients", clientCount)
	}
}
