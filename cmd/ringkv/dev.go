package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/localcluster"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/node/server"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	devStartTimeout = 2 * time.Minute
	devWriterName   = "dev-agent"
	loopbackHost    = "127.0.0.1"
	maxPort         = 65535
)

// devCluster uses the ports from basePort up: the nodes, the agent, the nodes' HTTP ports, the relays, and the relays' HTTP ports.
type devCluster struct {
	nodeCount, relayCount, basePort int
	// listenHost is the host that every process binds.
	listenHost  string
	directory   string
	isTemporary bool
}

func newDevCommand() *cobra.Command {
	var cluster devCluster
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster and an agent on this machine",
		Long: `Start one process for each node and an agent, without credentials, form the cluster,
and print a line that starts with "ready". SIGINT or SIGTERM stops them all. A
process that exits later is reported and not restarted.

In a container, pass --listen 0.0.0.0 and publish each port under its own number
on the host's 127.0.0.1. Anyone who can reach the ports can read and write.`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error { return cluster.run(command.Context()) },
	}
	flags := command.Flags()
	flags.IntVar(&cluster.nodeCount, "nodes", 6, "number of storage nodes")
	flags.IntVar(&cluster.relayCount, "relays", 0, "number of relays, which the agent then uses")
	flags.IntVar(&cluster.basePort, "base-port", 7000, "first port: the nodes, the agent, the nodes' HTTP ports, the relays, the relays' HTTP ports")
	flags.StringVar(&cluster.listenHost, "listen", loopbackHost, "`HOST` to bind, which clients dial; with 0.0.0.0 or :: they dial "+loopbackHost)
	flags.StringVar(&cluster.directory, "data-dir", "", "`DIR` for data and logs, kept for the next run (default: a temporary directory, deleted at exit)")
	return command
}

func (d *devCluster) formatAddresses(host string, count int) []string {
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = net.JoinHostPort(host, strconv.Itoa(d.basePort+index))
	}
	return addresses
}

func (d *devCluster) getPortCount() int { return 2*(d.nodeCount+d.relayCount) + 1 }

// getAdvertisedHost returns the host that clients dial. Loopback reaches a wildcard address both from
// inside a container and, through its published ports, from the container's host.
func (d *devCluster) getAdvertisedHost() string {
	if net.ParseIP(d.listenHost).IsUnspecified() {
		return loopbackHost
	}
	return d.listenHost
}

func (d *devCluster) run(ctx context.Context) (err error) {
	if d.nodeCount < ring.ReplicaCount || d.nodeCount > maxPort {
		return fmt.Errorf("--nodes is %d, expected at least %d, and two ports for each", d.nodeCount, ring.ReplicaCount)
	}
	if d.relayCount < 0 || d.relayCount > maxPort {
		return fmt.Errorf("--relays is %d, expected 0 or more, and two ports for each", d.relayCount)
	}
	if lastPort := d.basePort + d.getPortCount() - 1; d.basePort < 1 || lastPort > maxPort {
		return fmt.Errorf("--base-port %d needs the ports %d to %d, outside 1 to %d", d.basePort, d.basePort, lastPort, maxPort)
	}
	if _, err := netip.ParseAddr(d.listenHost); d.listenHost == "" || err != nil && strings.ContainsAny(d.listenHost, ":[], ") {
		return fmt.Errorf("--listen is %q, expected one host name or IP address without a port: --base-port sets the ports", d.listenHost)
	}
	if err := server.CheckAddressesFree(d.formatAddresses(d.listenHost, d.getPortCount())...); errors.Is(err, oserror.AddressInUse) {
		return fmt.Errorf("%w; choose another --base-port", err)
	} else if err != nil {
		return fmt.Errorf("%w; check --listen and --base-port", err)
	}
	if d.isTemporary = d.directory == ""; d.isTemporary {
		if d.directory, err = os.MkdirTemp("", "ringkv-dev-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(d.directory)) }()
	} else if err := os.MkdirAll(d.directory, 0o700); err != nil {
		return err
	}
	children := newProcessGroup(d.directory, d.nodeCount+d.relayCount+1)
	defer children.stop()
	if err := d.start(ctx, children); err != nil && ctx.Err() == nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case exit := <-children.exits:
			fmt.Fprintln(stderr, exit)
		}
	}
}

func (d *devCluster) start(ctx context.Context, children *processGroup) error {
	bound, advertised := d.formatAddresses(d.listenHost, d.getPortCount()), d.formatAddresses(d.getAdvertisedHost(), d.getPortCount())
	nodes, agent, statusPage := advertised[:d.nodeCount], advertised[d.nodeCount], advertised[d.nodeCount+1]
	cluster := strings.Join(nodes, ",")
	for index, address := range nodes {
		name := "node-" + strconv.Itoa(index)
		node := localcluster.Node{DataDirectory: filepath.Join(d.directory, name), Address: bound[index], HTTPAddress: bound[d.nodeCount+1+index]}
		if err := children.start(name, address, node.ListArguments(nodes, "--advertise", address, "--insecure", "--moved-from", server.AnyFormerAddress)...); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if err := children.runWhileAlive(ctx, func(ctx context.Context) error { return formCluster(ctx, nodes) }); err != nil {
		return err
	}
	agentTarget, relayDescription := "--cluster="+cluster, ""
	if first := 2*d.nodeCount + 1; d.relayCount > 0 {
		relays := advertised[first:][:d.relayCount]
		for index, address := range relays {
			if err := children.start("relay-"+strconv.Itoa(index), address, "relay", "--listen", bound[first+index], "--http", bound[first+d.relayCount+index], "--insecure", "--cluster", cluster); err != nil {
				return err
			}
			if err := children.runWhileAlive(ctx, func(ctx context.Context) error { return waitUntilListening(ctx, address) }); err != nil {
				return err
			}
		}
		agentTarget, relayDescription = "--relays="+strings.Join(relays, ","), ", relays "+strings.Join(relays, ",")
	}
	if err := children.start("agent", agent, "agent", "--listen", bound[d.nodeCount], "--insecure", agentTarget,
		"--writer", devWriterName, "--take-over", "--state-dir", filepath.Join(d.directory, "agent")); err != nil {
		return err
	}
	if err := children.runWhileAlive(ctx, func(ctx context.Context) error { return waitUntilListening(ctx, agent) }); err != nil {
		return err
	}
	if (*security.Credentials)(nil).CheckListenAddress(bound[0], false) != nil {
		fmt.Fprintf(stderr, "warning: anyone who can reach --listen %s can read and write this cluster\n", d.listenHost)
	}
	location := d.directory
	if d.isTemporary {
		location += " (deleted at exit; --data-dir keeps them)"
	}
	fmt.Fprintf(stdout, "ready: cluster %s%s, agent %s, status page http://%s/, data and logs in %s\n", cluster, relayDescription, agent, statusPage, location)
	return nil
}

func formCluster(ctx context.Context, addresses []string) error {
	client := admin.NewClient(addresses, nil)
	defer client.Close()
	// The nodes refuse if the data directory is from an earlier run.
	if err := client.InitCluster(ctx, 0, nil); err != nil && !errors.Is(err, admin.ErrRefused) {
		return err
	}
	_, err := client.GetHealthyStatus(ctx)
	return err
}

func waitUntilListening(ctx context.Context, address string) error {
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return connection.Close()
		}
		if ctx.Err() != nil {
			return fmt.Errorf("wait for %s to listen: %w", address, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
