package worker

import (
	"sync"
	"testing"
	"time"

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

func TestNewCoordinatorOfAnArchiveWithoutAnIntactCutKeepsTheCutAge(t *testing.T) {
	opened, err := archive.OpenForCluster(t.Context(), t.TempDir(), 1)
	require.NoError(t, err)
	publisher, err := opened.NewPublisher(t.Context())
	require.NoError(t, err)
	var counted stats
	// A follower has recorded step 7 of the first copy.
	counted.recordCut(7, time.Hour)
	counted.recordIntactCut(publisher.GetIntactCut())
	require.GreaterOrEqual(t, counted.getCutAge(), time.Hour)
	require.Zero(t, counted.getSequence())

	counted.recordIntactCut(archive.Cut{Sequence: 8, Time: time.Now()})
	require.Less(t, counted.getCutAge(), time.Hour)
}
