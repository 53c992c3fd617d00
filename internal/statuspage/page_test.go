package statuspage

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// newStatus returns 4 nodes, each of which votes in 3 adjacent quarters of the ring.
func newStatus() *wire.ClusterStatus {
	status := &wire.ClusterStatus{}
	addresses := []string{"a:1", "b:1", "c:1", "d:1", "a:1", "b:1"}
	for index := range 4 {
		status.Nodes = append(status.Nodes, wire.NodeStatus{ID: ring.NodeID(index + 1), Address: addresses[index], State: ring.NodeUp})
		status.Ranges = append(status.Ranges, wire.RangeStatus{
			FirstSlot: ring.Slot(index * ring.SlotCount / 4), LastSlot: ring.Slot((index+1)*ring.SlotCount/4 - 1),
			Voters: addresses[index : index+3], Target: addresses[index : index+3],
		})
	}
	return status
}

func getPage(status *wire.ClusterStatus, err error) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	NewHandler("a:1", func(context.Context) (*wire.ClusterStatus, error) { return status, err }).
		ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	return response
}

func TestArcsJoinAcrossSlotZeroAndDoNotOverlap(t *testing.T) {
	arcs := findArcs(newStatus(), false)
	require.Len(t, arcs, 4)
	for _, found := range arcs {
		require.Equal(t, 3*ring.SlotCount/4, found.end-found.start)
	}
	require.Len(t, assignLanes(arcs), 4)
}

func TestPageEscapesText(t *testing.T) {
	const markup = `<script>alert("x")</script>`
	status := newStatus()
	status.Nodes[0].Rack, status.Problems = markup, []string{markup}
	status.Nodes[1].Address, status.Ranges[0].Voters = markup, []string{markup}
	status.Ranges[1].Copies = []wire.CopyStatus{{Address: markup, RemainingBytes: 3 << 20}}
	response := getPage(status, nil)
	require.Equal(t, http.StatusOK, response.Code)
	require.NotContains(t, response.Body.String(), "<script")
	require.Contains(t, response.Body.String(), "&lt;script&gt;")
	require.Contains(t, response.Body.String(), "3.0 MiB")
}

func TestPageReportsMissingStatus(t *testing.T) {
	response := getPage(nil, errors.New("the node has not joined"))
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "the node has not joined")
}

func TestRemainingTimeFollowsTheObservedRate(t *testing.T) {
	var tracker handoffTracker
	status, start := newStatus(), time.Unix(0, 0)
	status.Ranges[0].Copies = []wire.CopyStatus{{Address: "d:1", RemainingBytes: 1000}}
	require.Zero(t, tracker.update(status, start)[0].RemainingTime)
	status.Ranges[0].Copies[0].RemainingBytes = 795
	require.Equal(t, 39*time.Second, tracker.update(status, start.Add(10*time.Second))[0].RemainingTime)
}
