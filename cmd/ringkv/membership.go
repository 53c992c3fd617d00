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

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Form a cluster, once, from the nodes in --cluster",
		Long: `Form a cluster from the nodes in --cluster, which are their advertised addresses.
It waits for them to listen, and returns when the cluster is healthy. Later nodes
join by starting. If the nodes are one cluster already, it changes nothing.`,
		Args: requireArguments(0, 0),
	}
	cluster := newClusterFlags(command, 2*time.Minute, "the command")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			outcome := "formed cluster %d with %d nodes\n"
			// A repetition succeeds, so that no retry loop is left running until the volumes are unmounted.
			if err := client.InitCluster(ctx, initMinUptime, newCommandProgress("init").report); errors.Is(err, admin.ErrRefused) && client.IsFormed(ctx) {
				outcome = "cluster %d is already formed, with %d nodes\n"
			} else if err != nil {
				return err
			}
			status, err := client.GetHealthyStatus(ctx)
			if err != nil {
				return fmt.Errorf("the cluster is formed: %w", err)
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

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --accept-data-loss",
		Short: "Restart the ranges that lost a quorum permanently",
		Long: `Restart each range that lost a quorum from the best copies that are left. Saved
writes may be lost, and deleted keys may return. Use it only if the missing nodes
cannot come back: it gives them up, and they can then return only with an empty
directory. Without --accept-data-loss it lists what it would do, and changes nothing.`,
		Args: requireArguments(0, 0),
	}
	cluster := newClusterFlags(command, 2*time.Minute, "the command")
	isAccepted := command.Flags().Bool("accept-data-loss", false, "accept that saved writes may be lost")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			results, err := client.Recover(ctx, !*isAccepted, newCommandProgress("recover").report)
			hasEffect := false
			for _, result := range results {
				hasEffect = printRecovery(result, *isAccepted) || hasEffect
			}
			if err == nil {
				err = client.DeleteUnreadableKeys(ctx, !*isAccepted, func(key string) {
					hasEffect = true
					printUnreadableKey(key, *isAccepted)
				})
			}
			switch {
			case err != nil:
			case !hasEffect:
				fmt.Fprintln(stdout, "no range needs recovery")
			case !*isAccepted:
				err = errors.New("nothing was changed: recovery requires --accept-data-loss; if a missing node waits on a new address, restart it with --moved-from instead")
			}
			return err
		})
	}
	return command
}

func printUnreadableKey(key string, isDeleted bool) {
	outcome := "would be deleted"
	if isDeleted {
		outcome = "was deleted"
	}
	fmt.Fprintf(stdout, "key %q %s: its only replica cannot read its value\n", key, outcome)
}

// printRecovery reports whether reply has anything to print.
func printRecovery(reply *wire.CommandReply, isApplied bool) bool {
	restart, abandon := "would restart", "would be given up"
	if isApplied {
		restart, abandon = "restarted", "was given up"
	}
	if reply.RestartAddress != "" {
		fmt.Fprintf(stdout, "controller: %s from %s: the last leave, maintenance and writer retire commands may be lost\n", restart, reply.RestartAddress)
	}
	if reply.LosesWriters {
		fmt.Fprintln(stdout, "no controller replica is left, so all writer names, retirements and adoptions are lost, except for the latest: "+
			"a stopped zone that is refused must start once with --take-over, or without IfEpoch")
	}
	for _, recovered := range reply.Recovered {
		fmt.Fprintf(stdout, "slots %d-%d: %s from %s: %s\n", recovered.FirstSlot, recovered.LastSlot, restart, recovered.Source, recovered.Loss)
	}
	for _, address := range reply.AbandonedAddresses {
		fmt.Fprintf(stdout, "node %s %s: it can return only with an empty data directory\n", address, abandon)
	}
	for _, address := range reply.ReplacedDiskAddresses {
		fmt.Fprintf(stdout, "the original data directory of %s %s: that node keeps its present one\n", address, abandon)
	}
	if reply.IsDone && reply.Message != "" {
		fmt.Fprintln(stdout, reply.Message)
	}
	return reply.RestartAddress != "" || len(reply.Recovered) > 0 || reply.Message != ""
}
