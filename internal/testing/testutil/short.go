package testutil

import "testing"

// shortSeedDivisor is the factor by which -short reduces the seed count of a test.
const shortSeedDivisor = 20

// GetSeedCount returns fullCount, or with -short fullCount divided by shortSeedDivisor, rounded up.
// A test that asserts what its seeds cover together, or that searches them for a failure, calls SkipIfShort before that assertion.
func GetSeedCount(fullCount uint64) uint64 {
	if testing.Short() {
		return (fullCount + shortSeedDivisor - 1) / shortSeedDivisor
	}
	return fullCount
}

// SkipIfShort skips the test with -short. reason says what the test needs, as in "a cluster of processes".
func SkipIfShort(t testing.TB, reason string) {
	t.Helper()
	if testing.Short() {
		t.Skipf("skipped with -short: the test needs %s", reason)
	}
}
