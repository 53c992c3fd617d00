package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/wire"
)

func TestLossIsAdvisedOnlyIfTheNeededNodesAreSilent(t *testing.T) {
	const recovery, override = "no quorum: if they are lost, run ringkv recover --accept-data-loss", "a waits: restart a once with --skip-disk-verification"
	for _, testCase := range []struct {
		leader, problem, silentNodes string
		isChanging, isAdvised        bool
	}{
		{problem: recovery, silentNodes: "b"},
		{problem: recovery, silentNodes: "b c", isAdvised: true},
		{problem: override},
		{problem: override, silentNodes: "c", isAdvised: true},
		{leader: "a", problem: recovery, silentNodes: "d"},
		{leader: "a", problem: recovery, silentNodes: "d", isChanging: true, isAdvised: true},
		{leader: "a", problem: recovery, silentNodes: "c d", isAdvised: true},
	} {
		status := &wire.ClusterStatus{
			Leader: testCase.leader, Problems: []string{testCase.problem},
			Nodes:  []wire.NodeStatus{{Address: "a", IsController: true}, {Address: "b", IsController: true}, {Address: "c", IsController: true}, {Address: "d"}},
			Ranges: []wire.RangeStatus{{Voters: []string{"b", "c", "d"}, IsChanging: testCase.isChanging}},
		}
		silentNodes := map[string]bool{}
		for address := range strings.FieldsSeq(testCase.silentNodes) {
			silentNodes[address] = true
		}
		removeNeedlessAdvice(status, silentNodes)
		require.Equal(t, testCase.isAdvised, strings.Contains(status.Problems[0], "--"), "%+v", testCase)
	}
}
