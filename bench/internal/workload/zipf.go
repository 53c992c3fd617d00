package workload

import (
	"math"
	"math/rand/v2"
	"sync"
)

// Zipf selects ranks 0 to n-1 with probability proportional to (rank+1)^-skew.
// Unlike rand.Zipf, it accepts a skew of 1 or less. It is safe for concurrent use.
type Zipf struct {
	cumulativeWeights []float64
	// firstRanks has the lowest rank of each of its equal parts of the total weight. A draw so needs no binary search,
	// whose cache misses take most of the time to build a large schedule.
	firstRanks []int32
}

type zipfParameters struct {
	rankCount int
	skew      float64
}

// zipfCache shares the tables between application nodes.
var zipfCache sync.Map

// NewZipf returns the distribution over rankCount ranks, which must be positive.
func NewZipf(rankCount int, skew float64) *Zipf {
	parameters := zipfParameters{rankCount, skew}
	cached, _ := zipfCache.Load(parameters)
	if zipf, isCached := cached.(*Zipf); isCached {
		return zipf
	}
	zipf, sum := &Zipf{make([]float64, rankCount), make([]int32, rankCount)}, 0.0
	for rank := range rankCount {
		sum += math.Pow(float64(rank+1), -skew)
		zipf.cumulativeWeights[rank] = sum
	}
	rank := 0
	for part := range zipf.firstRanks {
		rank = zipf.findRank(rank, float64(part)/float64(rankCount))
		zipf.firstRanks[part] = int32(rank)
	}
	zipfCache.Store(parameters, zipf)
	return zipf
}

// DrawRank returns a random rank.
func (z *Zipf) DrawRank(random *rand.Rand) int {
	share := random.Float64()
	return z.findRank(int(z.firstRanks[int(share*float64(len(z.firstRanks)-1))]), share)
}

// findRank returns the lowest rank from firstRank on whose cumulative weight reaches share of the total.
func (z *Zipf) findRank(firstRank int, share float64) int {
	rank, weight := firstRank, share*z.cumulativeWeights[len(z.cumulativeWeights)-1]
	for z.cumulativeWeights[rank] < weight {
		rank++
	}
	return rank
}

// DrawRankExcept returns a random rank for which isExcluded is false, or false if there is none.
func (z *Zipf) DrawRankExcept(random *rand.Rand, isExcluded func(rank int) bool) (int, bool) {
	const maxRejectionCount = 64
	for range maxRejectionCount {
		if rank := z.DrawRank(random); !isExcluded(rank) {
			return rank, true
		}
	}
	// Nearly all weight is excluded: sample the remainder in one weighted pass.
	selected, remainingWeight, previous := -1, 0.0, 0.0
	for rank, cumulative := range z.cumulativeWeights {
		if weight := cumulative - previous; !isExcluded(rank) {
			remainingWeight += weight
			if random.Float64()*remainingWeight <= weight {
				selected = rank
			}
		}
		previous = cumulative
	}
	return selected, selected >= 0
}

// NewRandom returns the generator that the workload's seed and stream determine.
func (w *Workload) NewRandom(stream ...int) *rand.Rand {
	state := uint64(len(stream))
	for _, element := range stream {
		state = mixBits(state + uint64(element)*goldenRatio)
	}
	return rand.New(rand.NewPCG(uint64(w.Seed), state))
}
