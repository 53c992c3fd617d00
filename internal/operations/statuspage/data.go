package statuspage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	maxTableRows = 10
	// maxOpenProblems are always visible, or maxOpenOutageProblems while writes fail, and the others behind a disclosure.
	maxOpenProblems, maxOpenOutageProblems = 3, 12
	// maxOtherPages is the number of nodes that a stale page links to.
	maxOtherPages = 6
	// slowLag is the lag that a healthy cluster stays under.
	slowLag = time.Second
)

// The CSS classes of nodes, in the order of the table.
const nodeFailed, nodePlanned, nodeUp = "failed", "planned", "up"

// pageData is the input of pageTemplate. It has Failure, or else Status and the rest.
type pageData struct {
	Address string
	Failure error

	Status                 *wire.ClusterStatus
	Verdict                verdict
	Problems, MoreProblems []string
	UnwritableRanges       []wire.RangeStatus
	Graphs                 []graph
	// Handoff is nil unless data is moving.
	Handoff           *handoff
	Nodes, OtherPages []nodeRow
	Drawing           drawing
	Keys              []activity.Usage
	Clients           []clientRow
	Relays            []activity.Relay
	// SlowClientCount is a lower bound, since each node reports only its slowest clients.
	SlowClientCount int
	SilentNodeCount int
}

type nodeRow struct {
	wire.NodeStatus
	// PageURL is empty if it is unknown.
	PageURL string
}

type clientRow struct {
	activity.Client
	IsSlow bool
}

func (h *handler) newPageData(status *wire.ClusterStatus, summary activity.Summary) pageData {
	problems := slices.Concat(status.Problems, describeSilentRelays(summary.Relays), status.Warnings)
	unwritable := slices.DeleteFunc(slices.Clone(status.Ranges), func(current wire.RangeStatus) bool { return current.IsWritable })
	openCount := min(len(problems), maxOpenProblems)
	if len(unwritable) > 0 {
		openCount = min(len(problems), maxOpenOutageProblems)
	}
	h.history = activity.ExtendHistory(h.history, summary.History)
	data := pageData{
		Address: h.config.Address, Status: status, Verdict: getVerdict(status, summary),
		Problems: problems[:openCount], MoreProblems: problems[openCount:], UnwritableRanges: unwritable,
		Graphs: drawGraphs(h.history, summary.Clients), Handoff: h.handoffs.update(status, time.Now()), Drawing: drawRing(status),
		Keys:    activity.SelectBusiest(summary.Keys, activity.ByLargestShare, summary.Total, maxTableRows),
		Clients: selectClients(summary), Relays: summary.Relays, SilentNodeCount: len(summary.SilentNodes),
	}
	for _, client := range summary.Clients {
		if client.Lag > slowLag {
			data.SlowClientCount++
		}
	}
	maps.Copy(h.pageURLs, summary.PageURLs)
	for _, member := range status.Nodes {
		row := nodeRow{member, h.pageURLs[member.ID]}
		data.Nodes = append(data.Nodes, row)
		if row.PageURL != "" && member.Address != h.config.Address && getNodeClass(member) == nodeUp && len(data.OtherPages) < maxOtherPages {
			data.OtherPages = append(data.OtherPages, row)
		}
	}
	getRank := func(row nodeRow) int {
		return slices.Index([]string{nodeFailed, nodePlanned, nodeUp}, getNodeClass(row.NodeStatus))
	}
	slices.SortStableFunc(data.Nodes, func(a, b nodeRow) int { return cmp.Compare(getRank(a), getRank(b)) })
	return data
}

func listSilentRelays(relays []activity.Relay) (addresses []string) {
	for _, relay := range relays {
		if relay.IsSilent() {
			addresses = append(addresses, relay.Address)
		}
	}
	return addresses
}

// describeSilentRelays returns one problem, or none.
func describeSilentRelays(relays []activity.Relay) []string {
	addresses := listSilentRelays(relays)
	if len(addresses) == 0 {
		return nil
	}
	return []string{"no node hears these relays, so their clients are cut off unless they have another: " + joinNames(addresses)}
}

// selectClients returns the slow clients, in up to half of the rows, and then the busiest.
func selectClients(summary activity.Summary) (rows []clientRow) {
	others := summary.Clients
	for ; len(others) > 0 && others[0].Lag > slowLag && len(rows) < maxTableRows/2; others = others[1:] {
		rows = append(rows, clientRow{others[0], true})
	}
	for _, client := range activity.SelectBusiest(others, activity.ByLargestShare, summary.Total, maxTableRows-len(rows)) {
		rows = append(rows, clientRow{client, client.Lag > slowLag})
	}
	return rows
}

// getNodeClass returns the CSS class that colors a node.
func getNodeClass(status wire.NodeStatus) string {
	switch {
	case status.State == ring.NodeMaintenance || status.State == ring.NodeLeaving && status.HasAnswered:
		return nodePlanned
	case status.State != ring.NodeUp || !status.HasAnswered || status.IsFull():
		return nodeFailed
	default:
		return nodeUp
	}
}
