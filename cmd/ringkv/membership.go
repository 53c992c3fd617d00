package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// initMinUptime covers two of the requests with which a member without a leader looks for the others.
const initMinUptime = time.Second

// newClusterOutput takes the cluster ID and the node count. Nodes whose volumes are not mounted look like new ones, so it warns of that case.
const newClusterOutput = `formed cluster %[1]d with %[2]d nodes
the cluster is new and empty: if these nodes had data, stop them and mount their volumes
add --cluster-id %[1]d to each node's flags, so that no later init takes them for new nodes
`

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Form a cluster, once, from the nodes in --cluster",
		Long: `Form a cluster from the nodes in --cluster, which are their advertised addresses.
It waits for them to listen, and returns when the cluster is healthy. Later nodes
join by starting. If the nodes are one cluster already, it changes nothing.
Nodes with empty data directories form a new, empty cluster, unless one has --cluster-id,
or has recorded a volume that is not mounted now.`,
		Args: requireArguments(0, 0),
	}
	cluster := newClusterFlags(command, 2*time.Minute, "the command")
	isStandby := command.Flags().Bool("standby", false, "form a standby, which takes only the writes of ringkv restore --follow until ringkv promote")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			outcome, initCluster := newClusterOutput, client.InitCluster
			if *isStandby {
				outcome, initCluster = "formed standby cluster %d, with %d nodes: feed it with ringkv restore URL --follow\n", client.InitStandby
			}
			// A repetition succeeds, so that no retry loop is left running until the volumes are unmounted.
			if err := initCluster(ctx, initMinUptime, newCommandProgress("init").report); errors.Is(err, admin.ErrRefused) && client.IsFormed(ctx) {
				outcome = "cluster %d is already formed, with %d nodes\n"
			} else if err != nil {
				return err
			}
			status, err := client.GetHealthyStatus(ctx)
			if err != nil {
				return fmt.Errorf("the cluster is formed: %w", err)
			}
			if *isStandby && status.Standby == nil {
				return fmt.Errorf("the nodes are cluster %d, which is no standby: a standby starts from empty data directories, on release 0.5 or later", status.ClusterID)
			}
			if !*isStandby && status.Standby != nil {
				return fmt.Errorf("the nodes are cluster %d, which is a standby: see ringkv promote", status.ClusterID)
			}
			_, err = fmt.Fprintf(stdout, outcome, status.ClusterID, len(status.Nodes))
			return err
		})
	}
	return command
}

// newNodeActionCommand returns a command that applies action to the node at its argument.
func newNodeActionCommand(name, summary string, action wire.Action, outcome string) *cobra.Command {
	command := &cobra.Command{Use: name + " ADDRESS", Short: summary, Args: requireArguments(1, 1)}
	cluster := newClusterFlags(command, noTimeout, "waiting; the cluster carries on with the change")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		trimPadding(&arguments[0])
		if err := admin.CheckAddresses(arguments); err != nil {
			return err
		}
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			// The node that is acted on may stop, and may be the only one in --cluster.
			if err := client.DiscoverNodes(ctx); err != nil {
				return err
			}
			progress := newCommandProgress(name)
			_, err := client.RunCommand(ctx, wire.Command{Action: action, Address: arguments[0]}, progress.report)
			progress.bar.clear()
			if err == nil {
				fmt.Fprintln(stdout, arguments[0], outcome)
			} else if ctx.Err() != nil {
				return fmt.Errorf("%w; the change is not canceled and may still take effect: see ringkv status", err)
			}
			return err
		})
	}
	return command
}

func newLeaveCommand() *cobra.Command {
	return newNodeActionCommand("leave", "Hand a node's arc to its neighbors and remove it, running or not",
		wire.ActionLeave, "has left the cluster")
}

func newMaintenanceCommand() *cobra.Command {
	return newParentCommand("maintenance", "Take a node out of service for a while",
		newNodeActionCommand("start", "Return once the node is safe to stop, and postpone its replacement",
			wire.ActionStartMaintenance, "is safe to stop"),
		newNodeActionCommand("stop", "Let the node vote, and be replaced, again",
			wire.ActionStopMaintenance, "is out of maintenance"))
}
