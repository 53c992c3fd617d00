package statuspage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// newStatus returns healthy nodes, each of which votes in 3 adjacent ranges.
func newStatus(nodeCount int) *wire.ClusterStatus {
	status := &wire.ClusterStatus{IsHealthy: true, Leader: formatAddress(0), ClusterID: 1 << 63}
	for index := range nodeCount {
		status.Nodes = append(status.Nodes, wire.NodeStatus{
			ID: ring.NodeID(index + 1), Address: formatAddress(index), Rack: fmt.Sprint("eu-central-1-rack-", index%3), State: ring.NodeUp, HasAnswered: true,
			SlotCount: 3 * ring.SlotCount / nodeCount, StoredBytes: 100 << 30, FreeBytes: 150 << 30, Lag: 21 * time.Millisecond,
		})
		voters := []string{formatAddress(index), formatAddress((index + 1) % nodeCount), formatAddress((index + 2) % nodeCount)}
		status.Ranges = append(status.Ranges, wire.RangeStatus{
			FirstSlot: ring.Slot(index * ring.SlotCount / nodeCount), LastSlot: ring.Slot((index+1)*ring.SlotCount/nodeCount - 1),
			Voters: voters, Target: slices.Clone(voters), IsWritable: true, StoredBytes: 1000,
		})
	}
	return status
}

func formatAddress(index int) string { return fmt.Sprintf("ringkv-%d.example:7000", index) }

func TestArcsJoinAcrossSlotZeroAndDoNotOverlap(t *testing.T) {
	arcs := findArcs(newStatus(4), false)
	require.Len(t, arcs, 4)
	for _, found := range arcs {
		require.Equal(t, 3*ring.SlotCount/4, found.end-found.start)
	}
	require.Len(t, assignLanes(arcs), 4)
}

func TestVerdictTellsAMoveFromLostRedundancyFromAnOutage(t *testing.T) {
	status := newStatus(4)
	require.Equal(t, "Writes work. The cluster is healthy", getVerdict(status, activity.Summary{}).Text)
	status.IsHealthy, status.Ranges[0].Learners = false, []string{formatAddress(3)}
	require.Contains(t, getVerdict(status, activity.Summary{}).Text, "routine move")
	status.Nodes[0].HasAnswered = false
	require.Equal(t, "Writes work, but 75% of keys have lost redundancy", getVerdict(status, activity.Summary{}).Text)
	status.Nodes[1].IsIndexFull = true
	require.Contains(t, getVerdict(status, activity.Summary{}).Text, "creating a key fails for 50% of keys")
	status.Nodes[1].IsIndexFull, status.Leader = false, ""
	require.Contains(t, getVerdict(status, activity.Summary{}).Text, "no leader")
	status.Ranges[0].IsWritable = false
	require.Equal(t, "Outage: writes fail for 25% of keys", getVerdict(status, activity.Summary{}).Text)
}

func TestHandoffHasOneProgressForAllItsCopies(t *testing.T) {
	var tracker handoffTracker
	status, start := newStatus(4), time.Unix(0, 0)
	require.Nil(t, tracker.update(status, start))
	status.Ranges[0].Target[0], status.Ranges[1].Target[0] = formatAddress(3), formatAddress(0)
	status.Ranges[0].Copies = []wire.CopyStatus{{Address: formatAddress(3), CopiedBytes: 200, RemainingBytes: 800}}
	require.Equal(t, &handoff{CopyCount: 2, Receivers: []string{formatAddress(0), formatAddress(3)}, CopiedBytes: 200, RemainingBytes: 1800}, tracker.update(status, start))
	status.Ranges[0].Voters, status.Ranges[0].Copies = status.Ranges[0].Target, nil
	require.Equal(t, &handoff{1, []string{formatAddress(0)}, 1000, 1000, 13 * time.Second}, tracker.update(status, start.Add(10*time.Second)))

	// The finished part outlasts a restart of the remaining receiver.
	status.Nodes[0].HasAnswered = false
	require.Nil(t, tracker.update(status, start.Add(12*time.Second)))
	status.Nodes[0].HasAnswered = true
	require.EqualValues(t, 50, tracker.update(status, start.Add(14*time.Second)).GetPercent())
}

func TestHandoffCountsOnlyCopiesThatCanProceed(t *testing.T) {
	var tracker handoffTracker
	status, start := newStatus(4), time.Unix(0, 0)
	status.Nodes[0].State, status.Ranges[0].Voters = ring.NodeMaintenance, status.Ranges[0].Voters[1:]
	require.Nil(t, tracker.update(status, start))

	status.Ranges[0].Learners, status.Ranges[3].Target[1] = []string{formatAddress(3)}, formatAddress(2)
	require.Equal(t, &handoff{CopyCount: 2, Receivers: []string{formatAddress(2), formatAddress(3)}, RemainingBytes: 2000}, tracker.update(status, start))
	status.Nodes[2].HasAnswered = false
	require.Equal(t, &handoff{CopyCount: 1, Receivers: []string{formatAddress(3)}, RemainingBytes: 1000}, tracker.update(status, start.Add(time.Second)))
}

func TestPageOfAnOutageWithoutALeaderHasItsFactsInText(t *testing.T) {
	status, summary := newStatus(20), newSummary(20)
	status.Leader, status.Ranges[1].IsWritable, status.Problems = "", false, []string{"1", "2", "3", "4", "run ringkv recover"}
	for index := range 17 {
		summary.Clients[index].Lag = 2 * time.Second
	}
	response := httptest.NewRecorder()
	NewHandler(Config{
		GetStatus:   func(context.Context) (*wire.ClusterStatus, error) { return status, nil },
		GetActivity: func(context.Context, int) (activity.Summary, error) { return summary, nil },
	}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	for _, expected := range []string{"slots 3276-6552, with the voters ringkv-1.example:7000, ", "run ringkv recover</li></ul>\n<section id=\"graphs\"", "at least 17", "150 GiB"} {
		require.Contains(t, response.Body.String(), expected)
	}
}

func TestPageShowsNoZeroForALearnerThatIsBehind(t *testing.T) {
	status := newStatus(3)
	status.Ranges = status.Ranges[:1]
	status.Nodes[0].SlotCount, status.Nodes[0].Lag, status.Ranges[0].Voters = 0, 0, status.Ranges[0].Voters[1:]
	status.Ranges[0].Learners, status.Ranges[0].Copies = []string{formatAddress(0)}, []wire.CopyStatus{{Address: formatAddress(0), CopiedBytes: 5000}}
	response := httptest.NewRecorder()
	NewHandler(Config{
		GetStatus:   func(context.Context) (*wire.ClusterStatus, error) { return status, nil },
		GetActivity: func(context.Context, int) (activity.Summary, error) { return activity.Summary{}, nil },
	}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Contains(t, response.Body.String(), "Handoff: catching up")
	for _, unexpected := range []string{"0 B left", ">0s<", "<progress"} {
		require.NotContains(t, response.Body.String(), unexpected)
	}
}

func TestPageReportsMissingStatus(t *testing.T) {
	response := httptest.NewRecorder()
	NewHandler(Config{
		GetStatus:   func(context.Context) (*wire.ClusterStatus, error) { return nil, errors.New("the node has not joined") },
		GetActivity: func(context.Context, int) (activity.Summary, error) { return activity.Summary{}, nil },
	}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "the node has not joined")
}
