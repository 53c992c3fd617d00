package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestStatusShowsNoZeroForALearnerThatIsBehind(t *testing.T) {
	member := wire.NodeStatus{Address: "a:1", State: ring.NodeUp, HasAnswered: true, FreeBytes: 1}
	require.Contains(t, formatNodeRow(member, "b:1"), "\t1 B\t-\t")
	member.SlotCount, member.Lag = 1, time.Millisecond
	require.Contains(t, formatNodeRow(member, "b:1"), "\t1 B\t1ms\t")

	current := wire.RangeStatus{Learners: []string{"a:1"}, Copies: []wire.CopyStatus{{Address: "a:1"}}}
	require.Contains(t, formatRangeRow(current), "a:1 (catching up)")
	current.Copies[0].RemainingBytes = 1
	require.Contains(t, formatRangeRow(current), "a:1 (at least 1 B left)")
}
