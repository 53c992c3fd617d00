// Package ringkv runs ringkv as a benchmark target, through its command line and its Go client.
package ringkv

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"

	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	modulePath = "github.com/helmsgate/ringkv"
	// maxJoinAddressCount bounds the --join list of each node.
	maxJoinAddressCount = 5
)

// BuildBinary compiles the ringkv command of the enclosing repository into directory, and returns its path.
// hasShiftableClock builds it with server.WriteClockOverlay.
func BuildBinary(ctx context.Context, directory string, hasShiftableClock bool) (string, error) {
	moduleDirectory, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", modulePath).Output()
	if err != nil {
		return "", fmt.Errorf("find module %s (run from the bench directory, or pass --binary): %w", modulePath, err)
	}
	path := filepath.Join(directory, "ringkv")
	var overlayPath string
	if hasShiftableClock {
		goRoot, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
		if err != nil {
			return "", fmt.Errorf("find GOROOT: %w", err)
		}
		if overlayPath, err = server.WriteClockOverlay(strings.TrimSpace(string(goRoot)), directory); err != nil {
			return "", err
		}
	}
	command := exec.CommandContext(ctx, "go", "build", "-overlay="+overlayPath, "-o", path, "./cmd/ringkv")
	command.Dir, command.Env = strings.TrimSpace(string(moduleDirectory)), append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build ringkv: %w\n%s", err, output)
	}
	return path, nil
}

// Cluster implements target.Cluster and all of its optional interfaces.
type Cluster struct {
	target.Config
	isCompressed bool
	// prefersRack gives clients and relays the racks of the nodes, in turn.
	prefersRack bool
	// tickInterval, unless zero, is passed to View.SetTick.
	tickInterval time.Duration
	// isPolled has each client call Client.Poll once in tickInterval.
	isPolled bool
	// lease, unless zero, is passed to ringkv.WithLease for each writer.
	lease time.Duration
	// credentialsDirectory is empty without TLS.
	credentialsDirectory string
	operatorCredentials  *security.Credentials
	httpClient           *http.Client
	httpScheme           string
	// relayAddresses is empty if the clients dial the nodes.
	relayAddresses  []string
	relayHTTPClient *http.Client
	// archiveAddresses has the HTTP address of each archive worker.
	archiveAddresses []string
	// attachedAddresses and attachedVoters are set by Attach, in place of Servers.
	attachedAddresses, attachedVoters []string
	skipsValueVerification            bool
}

// newOptions returns the options that Start and Attach share.
func (c *Cluster) newOptions() *flag.FlagSet {
	options := flag.NewFlagSet("ringkv", flag.ContinueOnError)
	options.BoolVar(&c.isCompressed, "compression", true, "compress values in the client")
	options.BoolVar(&c.prefersRack, "prefer-rack", true, "give clients and relays a rack, if the nodes have racks")
	options.DurationVar(&c.tickInterval, "tick", 0, "ask for deliveries once in this interval, aligned with the first tick")
	options.BoolVar(&c.isPolled, "poll", false, "send and receive only once in the interval of the option tick")
	options.DurationVar(&c.lease, "lease", 0, "open each writer with a lease of this duration")
	return options
}

// Start implements target.StartFunc.
func Start(ctx context.Context, config target.Config) (target.Cluster, error) {
	return StartCluster(ctx, config)
}

// StartCluster is Start with a concrete result. It also uses the nodes that config.Servers already has.
func StartCluster(ctx context.Context, config target.Config) (*Cluster, error) {
	c := &Cluster{Config: config, httpClient: http.DefaultClient, relayHTTPClient: http.DefaultClient, httpScheme: "http"}
	options := c.newOptions()
	usesTLS := options.Bool("tls", false, "use mutual TLS on every connection")
	archiveURL := options.String("archive", "", "archive to this empty directory or bucket")
	archiveWorkerCount := options.Int("archive-workers", 2, "number of workers for the option archive")
	archiveCPUList := options.String("archive-cpus", "", "CPUs of those workers, by default the clients' CPUs")
	if err := config.Options.Apply(options); err != nil {
		return nil, err
	}
	if *usesTLS {
		if err := c.generateCredentials(ctx); err != nil {
			return nil, err
		}
	}
	for len(c.Servers.GetNodes()) < config.Workload.StorageNodeCount {
		if _, err := c.Servers.AddNode(2); err != nil {
			return nil, err
		}
	}
	for _, node := range c.Servers.GetNodes() {
		if err := c.StartNode(node); err != nil {
			return nil, err
		}
	}
	if _, err := c.runClusterCommand(ctx, "init"); err != nil {
		return nil, err
	}
	if err := c.WaitUntilHealthy(ctx); err != nil || *archiveURL == "" {
		return c, err
	}
	return c, c.startArchiveWorkers(ctx, *archiveURL, *archiveWorkerCount, *archiveCPUList)
}

// WaitUntilHealthy returns the last problem if ctx ends first.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	return target.RetryUntilSuccess(ctx, 100*time.Millisecond, func() error { return c.checkHealth(ctx) })
}

func (c *Cluster) generateCredentials(ctx context.Context) error {
	c.credentialsDirectory = filepath.Join(c.Servers.GetDirectory(), "credentials")
	if _, err := c.runCommand(ctx, "credentials", "generate", c.credentialsDirectory); err != nil {
		return err
	}
	credentials, err := security.Load(c.getCredentialsPath("operator"), slog.Default())
	if err != nil {
		return err
	}
	c.operatorCredentials = credentials
	c.relayHTTPClient = &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.GetRelayClientTLS()}}
	c.httpClient, c.httpScheme = &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.GetClientTLS()}}, "https"
	return nil
}

// getCredentialsPath returns an empty path without TLS.
func (c *Cluster) getCredentialsPath(role string) string {
	if c.credentialsDirectory == "" {
		return ""
	}
	return filepath.Join(c.credentialsDirectory, role+".pem")
}

// StartNode starts a node of Config.Servers for the first time.
func (c *Cluster) StartNode(node *server.Process) error {
	location := localcluster.Node{DataDirectory: node.DataDirectory, Address: node.Addresses[0], HTTPAddress: node.Addresses[1]}
	joinAddresses := c.listAddresses()
	joinAddresses = joinAddresses[:min(len(joinAddresses), maxJoinAddressCount)]
	node.Command = append([]string{c.Binary}, location.ListArguments(joinAddresses, "--credentials", c.getCredentialsPath("node"))...)
	if seconds := c.Workload.ReplaceAfterSeconds; seconds != 0 {
		node.Command = append(node.Command, "--replace-after", workload.ToDuration(seconds).String())
	}
	if c.Workload.RackCount != 0 {
		node.Command = append(node.Command, "--rack", c.formatRack(node.Index))
	}
	if byteCount := c.Workload.LogRetentionBytes; byteCount != 0 {
		node.Command = append(node.Command, "--log-retention-bytes", strconv.FormatInt(byteCount, 10))
	}
	node.Command = append(node.Command, c.ServerFlags...)
	return node.Start()
}

func (c *Cluster) formatRack(index int) string {
	return "rack-" + strconv.Itoa(c.Workload.GetRack(index))
}

// getPreferredRack returns the rack of the client or relay with index, or "".
func (c *Cluster) getPreferredRack(index int) string {
	if !c.prefersRack || c.Workload.RackCount == 0 {
		return ""
	}
	return c.formatRack(index)
}

// listAddresses omits the nodes that are stopped or paused.
func (c *Cluster) listAddresses() (addresses []string) {
	if c.attachedAddresses != nil {
		return c.attachedAddresses
	}
	for _, node := range c.Servers.GetNodes() {
		if startCount, isRunning := node.GetState(); isRunning || startCount == 0 {
			addresses = append(addresses, node.Addresses[0])
		}
	}
	return addresses
}

func (c *Cluster) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return localcluster.RunCommand(ctx, c.Binary, arguments...)
}

func (c *Cluster) runClusterCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.runCommand(ctx, append(arguments,
		"--cluster", strings.Join(c.listAddresses(), ","), "--credentials", c.getCredentialsPath("operator"))...)
}

type status struct {
	IsHealthy        bool     `json:"healthy"`
	Problems         []string `json:"problems"`
	ControllerLeader string   `json:"controller_leader"`
	Ranges           []struct {
		FirstSlot int      `json:"first_slot"`
		LastSlot  int      `json:"last_slot"`
		Voters    []string `json:"voters"`
		Learners  []string `json:"learners"`
	} `json:"ranges"`
}

func (c *Cluster) getStatus(ctx context.Context) (*status, error) {
	output, commandError := c.runClusterCommand(ctx, "status", "--json")
	var current status
	if err := json.Unmarshal(output, &current); err != nil || len(current.Ranges) == 0 {
		if commandError != nil {
			return nil, commandError
		}
		return nil, fmt.Errorf("ringkv status printed no ranges: %.1000s", output)
	}
	return &current, nil
}

func (c *Cluster) checkHealth(ctx context.Context) error {
	current, err := c.getStatus(ctx)
	if err == nil && !current.IsHealthy {
		err = fmt.Errorf("cluster is not healthy: %s", strings.Join(current.Problems, "; "))
	}
	return err
}

func (c *Cluster) GetPlacement(ctx context.Context) (*target.Placement, error) {
	current, err := c.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	findIndexes := func(addresses []string) (indexes []int) {
		for _, address := range addresses {
			indexes = append(indexes, c.findNodeIndex(address))
		}
		return indexes
	}
	placement := &target.Placement{ControllerLeader: c.findNodeIndex(current.ControllerLeader)}
	for _, span := range current.Ranges {
		placement.Shards = append(placement.Shards, target.Shard{
			Share:  float64(span.LastSlot-span.FirstSlot+1) / ring.SlotCount,
			Voters: findIndexes(span.Voters), Learners: findIndexes(span.Learners),
		})
	}
	placement.FindShard = func(key string) int {
		slot := int(ring.HashKey(key))
		return sort.Search(len(current.Ranges), func(index int) bool { return current.Ranges[index].LastSlot >= slot })
	}
	return placement, nil
}

func (c *Cluster) ReadPlacement(ctx context.Context, nodeIndexes []int) (*target.Placement, error) {
	var addresses []string
	for _, index := range nodeIndexes {
		addresses = append(addresses, c.Servers.GetNodes()[index].Addresses[0])
	}
	client := admin.NewClient(addresses, c.operatorCredentials)
	defer client.Close()
	current, err := client.GetRing(ctx)
	if err != nil {
		return nil, err
	}
	placement := &target.Placement{ControllerLeader: -1, FindShard: func(key string) int { return current.FindRangeIndex(ring.HashKey(key)) }}
	for _, span := range current.Ranges {
		var shard target.Shard
		for _, id := range span.Voters {
			shard.Voters = append(shard.Voters, c.findNodeIndex(current.FindNode(id).Address))
		}
		placement.Shards = append(placement.Shards, shard)
	}
	return placement, nil
}

func (c *Cluster) CheckConvergence(ctx context.Context) error {
	if err := c.checkHealth(ctx); err != nil {
		return err
	}
	_, err := c.runClusterCommand(ctx, "verify", "--quick")
	return err
}

func (c *Cluster) VerifyValues(ctx context.Context) error {
	if c.skipsValueVerification {
		return nil
	}
	_, err := c.runClusterCommand(ctx, "verify")
	return err
}

func (c *Cluster) formatURL(nodeIndex int, path string) string {
	return c.httpScheme + "://" + c.Servers.GetNodes()[nodeIndex].Addresses[1] + path
}

// GetCounters reports the archive's counters with the counters of node 0.
func (c *Cluster) GetCounters(ctx context.Context, nodeIndex int) (map[string]float64, error) {
	counters, err := target.FetchCounters(ctx, c.httpClient, c.formatURL(nodeIndex, "/metrics"), "ringkv_")
	if err == nil && nodeIndex == 0 {
		err = c.addArchiveCounters(ctx, counters)
	}
	return counters, err
}

// GetMetrics returns all metrics of a node, gauges included.
func (c *Cluster) GetMetrics(ctx context.Context, nodeIndex int) (map[string]float64, error) {
	return target.FetchMetrics(ctx, c.httpClient, c.formatURL(nodeIndex, "/metrics"), "ringkv_")
}

func (c *Cluster) FetchProfile(ctx context.Context, nodeIndex, seconds int) ([]byte, error) {
	return target.FetchURL(ctx, c.httpClient, c.formatURL(nodeIndex, "/debug/pprof/profile?seconds="+strconv.Itoa(seconds)))
}

func (c *Cluster) CheckReady(ctx context.Context, nodeIndex int) error {
	_, err := target.FetchURL(ctx, c.httpClient, c.formatURL(nodeIndex, "/ready"))
	return err
}

func (c *Cluster) AddNode() (int, error) {
	node, err := c.Servers.AddNode(2)
	if err != nil {
		return 0, err
	}
	return node.Index, c.StartNode(node)
}

func (c *Cluster) RemoveNode(ctx context.Context, nodeIndex int) error {
	_, err := c.runClusterCommand(ctx, "leave", c.Servers.GetNodes()[nodeIndex].Addresses[0])
	return err
}

func (c *Cluster) ExportBackup(ctx context.Context, path string) error {
	_, err := c.runClusterCommand(ctx, "export", path)
	return err
}

func (c *Cluster) ReportsLag() bool { return true }

func (c *Cluster) Close() { c.httpClient.CloseIdleConnections() }
