package worker

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
)

func TestSharesAreCheckedAtOnce(t *testing.T) {
	foreign := writtenShare{files: make([]archive.File, 1)}
	var started sync.WaitGroup
	started.Add(3)
	missing := findMissingShares([]writtenShare{{}, foreign, foreign, {}, foreign}, func(index int) bool {
		started.Done()
		started.Wait()
		return index != 2
	})
	require.Equal(t, []bool{false, false, true, false, false}, missing)
}
