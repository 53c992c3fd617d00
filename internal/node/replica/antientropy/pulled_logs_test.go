package antientropy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestLaterLossVoidsTheIntactEntry(t *testing.T) {
	pulledLogs := []wire.PulledLog{{Last: 9, Entry: 50, HasGaps: true, IntactEntry: 30}, {First: 10, Last: 19, Entry: 50, HasGaps: true, IntactEntry: 30}}
	require.True(t, markGaps(pulledLogs, ring.Span{Last: 9}))
	require.Zero(t, pulledLogs[0].GetIntactEntry())
	require.EqualValues(t, 30, pulledLogs[1].GetIntactEntry())
	require.False(t, markGaps(pulledLogs, ring.Span{Last: 9}))
}
