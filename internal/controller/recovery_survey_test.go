package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// fixedReportHost replaces the report of a Host.
type fixedReportHost struct {
	Host
	report Report
}

func (h fixedReportHost) GetReport() Report { return h.report }

func TestSurveyCarriesWhatARecoveryCompares(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	surveyor, member := c.nodes[0], c.nodes[1]
	expected := Report{
		DiskID: member.disk.id, Position: record.Position{LogEpoch: 3, Entry: 4}, IsDiskFull: true, IsIndexFull: true, StoredBytes: 5,
		Ranges: []RangeReport{{Epoch: 1}}, DiskWaits: []wire.DiskWait{{Epoch: 1}},
		Usage: wire.NodeUsage{PulledLogs: []wire.PulledLog{{Node: 1, Entry: 6}}, StartPositions: []record.Position{{LogEpoch: 2, Entry: 4}}},
	}
	member.controller.config.Host = fixedReportHost{member, expected}
	var results []inspection
	surveyor.controller.inspectNodes([]string{member.address}, &wire.Inspect{NeedsRing: true}, func(found []inspection) { results = found })
	require.True(t, c.world.RunUntil(surveyor.controller.config.DemoteAfter, func() bool { return results != nil }))
	require.Equal(t, expected, observeSurvey(c.newest, results)[c.newest.FindNodeByDisk(member.disk.id).ID].Report)
}
