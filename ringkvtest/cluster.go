// Package ringkvtest starts a real ringkv cluster inside a test or an example.
// The nodes run in the calling process, on loopback sockets and temporary
// directories.
package ringkvtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	relayserver "github.com/helmsgate/ringkv/internal/relay/server"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	startTimeout = time.Minute
	// The ports lie below the ephemeral ranges of Linux, macOS and Windows, so that
	// no outgoing connection takes the port of a stopped node.
	firstPort, portCount = 12000, 20000
	maxPortAttempts      = 100
)

// Config configures a Cluster. The zero Config gives 3 nodes with default settings.
type Config struct {
	// NodeCount is at least 3.
	NodeCount int
	// LogRetentionBytes and ReplaceAfter are the node flags of the same names.
	LogRetentionBytes int64
	ReplaceAfter      time.Duration
	// CredentialsDirectory, if set, is the output of "ringkv credentials generate".
	// The cluster then requires TLS and a credential from that directory.
	CredentialsDirectory string
	// Logger gets the logs of the nodes. Default: none.
	Logger *slog.Logger
}

// Cluster is a running cluster. Its methods are not safe for concurrent use.
type Cluster struct {
	config      Config
	directory   string
	credentials *security.Credentials
	addresses   []string
	// servers has a nil element for a stopped node.
	servers []*server.Server
	// reservations has a UDP socket on each of addresses, which keeps other clusters from taking the address of a stopped node.
	reservations []io.Closer
	// relays has the running relays, by address.
	relays map[string]*relayserver.Server
}

// Start returns a healthy cluster that ends with the test.
func Start(t testing.TB, config Config) *Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := NewCluster(ctx, config)
	if err != nil {
		t.Fatalf("start ringkv cluster: %v", err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Errorf("close ringkv cluster: %v", err)
		}
	})
	return cluster
}

// NewCluster returns a healthy cluster. The caller must Close it.
func NewCluster(ctx context.Context, config Config) (*Cluster, error) {
	if config.NodeCount == 0 {
		config.NodeCount = ring.ReplicaCount
	}
	if config.NodeCount < ring.ReplicaCount {
		return nil, fmt.Errorf("NodeCount is %d, expected at least %d", config.NodeCount, ring.ReplicaCount)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	cluster := &Cluster{config: config, relays: map[string]*relayserver.Server{}}
	var err error
	if config.CredentialsDirectory != "" {
		if cluster.credentials, err = security.Load(filepath.Join(config.CredentialsDirectory, "node.pem"), config.Logger); err != nil {
			return nil, err
		}
	}
	if cluster.directory, err = os.MkdirTemp("", "ringkvtest-"); err != nil {
		return nil, err
	}
	if err := cluster.form(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) form(ctx context.Context) error {
	for range c.config.NodeCount {
		if _, err := c.AddNode(); err != nil {
			return err
		}
	}
	client := admin.NewClient(c.addresses, c.credentials)
	defer client.Close()
	if err := client.InitCluster(ctx, 0, nil); err != nil {
		return err
	}
	_, err := client.GetHealthyStatus(ctx)
	return err
}

// GetAddresses returns the addresses of all nodes, by index.
func (c *Cluster) GetAddresses() []string { return slices.Clone(c.addresses) }

// AddNode starts a new node, which joins the cluster, and returns its index.
func (c *Cluster) AddNode() (int, error) {
	index := len(c.servers)
	for attempt := 1; ; attempt++ {
		address := "127.0.0.1:" + strconv.Itoa(firstPort+rand.IntN(portCount))
		err := c.addNodeAt(address)
		if err == nil {
			return index, nil
		}
		if !errors.Is(err, oserror.AddressInUse) || attempt >= maxPortAttempts {
			return 0, err
		}
	}
}

func (c *Cluster) addNodeAt(address string) error {
	reservation, err := reservePort(address)
	if err != nil {
		return err
	}
	started, err := c.startServer(len(c.servers), address)
	if err != nil {
		return errors.Join(err, reservation.Close())
	}
	c.addresses, c.servers, c.reservations = append(c.addresses, address), append(c.servers, started), append(c.reservations, reservation)
	return nil
}

func (c *Cluster) startServer(index int, address string) (*server.Server, error) {
	return server.Start(context.Background(), server.Config{
		DataDirectory:     filepath.Join(c.directory, "node-"+strconv.Itoa(index)),
		ListenAddress:     address,
		JoinAddresses:     c.GetAddresses(),
		LogRetentionBytes: c.config.LogRetentionBytes,
		ReplaceAfter:      c.config.ReplaceAfter,
		Credentials:       c.credentials,
		Logger:            c.config.Logger.With("node", index),
	})
}

// StopNode stops the node with index without draining it, and keeps its data.
// It returns the error that made the node fail earlier, if there was one.
func (c *Cluster) StopNode(index int) error {
	stopped := c.servers[index]
	if stopped == nil {
		return fmt.Errorf("node %d is not running", index)
	}
	c.servers[index] = nil
	var failure error
	select {
	case cause := <-stopped.Failures():
		failure = fmt.Errorf("node %d failed: %w", index, cause)
	default:
	}
	return errors.Join(failure, stopped.Close())
}

// StartNode restarts the stopped node with index, on its address and its data.
func (c *Cluster) StartNode(index int) (err error) {
	if c.servers[index] != nil {
		return fmt.Errorf("node %d is running", index)
	}
	c.servers[index], err = c.startServer(index, c.addresses[index])
	return err
}

// WaitUntilHealthy returns once every range has 3 voters that have caught up.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	client := admin.NewClient(c.addresses, c.credentials)
	defer client.Close()
	_, err := client.GetHealthyStatus(ctx)
	return err
}

// Close stops every relay and node, and deletes the data.
func (c *Cluster) Close() error {
	var errs []error
	for address := range c.relays {
		errs = append(errs, c.StopRelay(address))
	}
	for index, running := range c.servers {
		if running != nil {
			errs = append(errs, c.StopNode(index))
		}
	}
	for _, reservation := range c.reservations {
		errs = append(errs, reservation.Close())
	}
	c.reservations = nil
	return errors.Join(append(errs, os.RemoveAll(c.directory))...)
}
