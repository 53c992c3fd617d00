// Package versiontest compares versions in tests on real sockets. There, a late hedge or a pause can
// start a recovery at any time, which saves the newest value again under a later version.
package versiontest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Parse returns the version whose String is text.
func Parse(t testing.TB, text string) (version ringkv.Version) {
	t.Helper()
	_, err := fmt.Sscanf(text, "%d.%d", &version.Generation, &version.Counter)
	require.NoError(t, err)
	require.Equal(t, text, version.String())
	return version
}

// RequireVersionOrCopy requires that actual is written, or the version of a recovery's copy of that value. owner is the value's owner, or empty.
func RequireVersionOrCopy(t testing.TB, written, actual ringkv.Version, owner string) {
	t.Helper()
	if actual.Generation > written.Generation {
		original := record.Header{Version: record.Version(written), Owner: record.Writer{Name: owner}}
		written = ringkv.Version(original.GetRecoveredVersion(actual.Generation))
	}
	require.Equal(t, written, actual)
}

// RequireSwap requires that swap, a compare-and-swap, succeeds with written or with the version of a recovery's copy of that value.
// It returns the new version.
func RequireSwap(t testing.TB, written ringkv.Version, swap func(expected ringkv.Version) (ringkv.Version, error)) ringkv.Version {
	t.Helper()
	for expected := written; ; {
		saved, err := swap(expected)
		conflict, isConflict := errors.AsType[*ringkv.ConflictError](err)
		if !isConflict {
			require.NoError(t, err)
			return saved
		}
		require.Positive(t, conflict.Item.Version.Compare(expected), "a conflict with the expected version %v", expected)
		expected = conflict.Item.Version
		RequireVersionOrCopy(t, written, expected, "")
	}
}
