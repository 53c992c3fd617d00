package activity

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// MaxWriterNames limits the names that are listed for one client.
const MaxWriterNames = 16

// Client is one client process, as one node or the whole cluster sees it.
type Client struct {
	ID uint64 `json:"id,string"`
	// Address is the remote address of one of its connections.
	Address string `json:"address"`
	// Process is the program, host and process ID of a client that has a view.
	Process            string        `json:"process"`
	Writers            []string      `json:"writers"`
	WatchedKeyCount    int           `json:"watched_keys"`
	WatchedPrefixCount int           `json:"watched_prefixes"`
	BacklogKeyCount    int           `json:"backlog_keys"`
	Lag                time.Duration `json:"lag_ns"`
	// IsSilent means that the process has stopped reporting: it is paused, cut off or gone. Lag then includes the silence.
	IsSilent bool `json:"silent"`
	Rates
}

// Report is what one node knows.
type Report struct {
	Node ring.NodeID
	// PageURL is the URL of the node's status page, or empty.
	PageURL        string
	Total          Rates
	Keys, Prefixes []Usage
	Clients        []Client
	SilentReaders  []SilentReader `json:",omitempty"`
	Relays         []Relay        `json:",omitempty"`
	// History is oldest first.
	History []Point
	// Time is the node's clock when it reported, and ArrivalTime the reader's when the report arrived.
	// StartTime is the node's clock when its process began to take lag reports.
	Time, StartTime time.Duration
	ArrivalTime     time.Time `json:"-"`
}

// AddSamples sets the rates of r and of its Clients, from samples taken during period.
// It then keeps the maxClientCount busiest clients, and as many with the highest lag.
func (r *Report) AddSamples(writes, reads, deliveries []Sample, period time.Duration, maxClientCount int) {
	keys, prefixes, clients := usageTable{}, usageTable{}, map[uint64]*Client{}
	for index := range r.Clients {
		clients[r.Clients[index].ID] = &r.Clients[index]
	}
	for index, sample := range slices.Concat(writes, reads, deliveries) {
		rate := float64(sample.Weight) / period.Seconds()
		rates := Rates{Writes: rate, WrittenBytes: rate * float64(sample.Bytes)}
		if index >= len(writes)+len(reads) {
			rates = Rates{Deliveries: rate, DeliveredBytes: rates.WrittenBytes}
		} else if index >= len(writes) {
			rates = Rates{Reads: rate, ReadBytes: rates.WrittenBytes}
		}
		r.Total.add(rates)
		keys.add(sample.Key, rates)
		for _, prefix := range listPrefixes(sample.Key) {
			prefixes.add(prefix, rates)
		}
		if client := clients[sample.ClientID]; client != nil {
			client.add(rates)
		}
	}
	r.Keys = SelectBusiest(keys.listUsages(), ByLargestShare, r.Total, maxUsageCount)
	r.Prefixes = SelectBusiest(prefixes.listUsages(), ByLargestShare, r.Total, maxUsageCount)
	if len(r.Clients) > maxClientCount {
		sortByLag(r.Clients)
		r.Clients = append(r.Clients[:maxClientCount], SelectBusiest(r.Clients[maxClientCount:], ByLargestShare, r.Total, maxClientCount)...)
	}
}

func sortByLag(clients []Client) {
	slices.SortFunc(clients, func(a, b Client) int { return cmp.Or(cmp.Compare(b.Lag, a.Lag), cmp.Compare(a.Address, b.Address)) })
}

// Summary is the merged reports of a cluster.
type Summary struct {
	Total          Rates
	Keys, Prefixes []Usage
	// Clients has the highest lag first.
	Clients []Client
	// Relays has the silent ones first.
	Relays []Relay
	// History is oldest first.
	History  []ClusterPoint
	PageURLs map[ring.NodeID]string
	// SilentNodes holds the addresses of the running nodes whose traffic is missing.
	SilentNodes []string
}

// MergeReports returns the summary of reports, which were requested at requestTime.
func MergeReports(reports []*Report, requestTime time.Time) Summary {
	summary := Summary{PageURLs: map[ring.NodeID]string{}, Clients: []Client{}, Relays: mergeRelays(reports), History: mergeHistories(reports, requestTime)}
	keys, prefixes, clientIndexes := usageTable{}, usageTable{}, map[uint64]int{}
	addClient := func(client Client) {
		if _, isListed := clientIndexes[client.ID]; !isListed {
			clientIndexes[client.ID] = len(summary.Clients)
			summary.Clients = append(summary.Clients, Client{ID: client.ID, Address: client.Address, Writers: []string{}})
		}
		summary.Clients[clientIndexes[client.ID]].merge(client)
	}
	receivers := map[ring.NodeID]receiverState{}
	for _, report := range reports {
		receivers[report.Node] = receiverState{report.SilentReaders, report.Time - report.StartTime}
		summary.PageURLs[report.Node] = report.PageURL
		summary.Total.add(report.Total)
		for _, usage := range report.Keys {
			keys.add(string(usage.Name), usage.Rates)
		}
		for _, usage := range report.Prefixes {
			prefixes.add(string(usage.Name), usage.Rates)
		}
		for _, client := range report.Clients {
			addClient(client)
		}
	}
	for _, reader := range confirmSilentReaders(receivers) {
		addClient(Client{ID: reader.ID, Address: reader.Address, Process: reader.Process, Lag: reader.Lag, IsSilent: true})
	}
	summary.Keys, summary.Prefixes = keys.listUsages(), prefixes.listUsages()
	sortByLag(summary.Clients)
	return summary
}

func (c *Client) merge(other Client) {
	c.Writers = append(c.Writers, other.Writers...)
	slices.Sort(c.Writers)
	c.Writers = slices.Compact(c.Writers)
	c.Writers = c.Writers[:min(len(c.Writers), MaxWriterNames)]
	c.Process = cmp.Or(c.Process, other.Process)
	c.WatchedKeyCount += other.WatchedKeyCount
	c.WatchedPrefixCount = max(c.WatchedPrefixCount, other.WatchedPrefixCount)
	c.BacklogKeyCount += other.BacklogKeyCount
	c.Lag, c.IsSilent = max(c.Lag, other.Lag), c.IsSilent || other.IsSilent
	c.add(other.Rates)
}
