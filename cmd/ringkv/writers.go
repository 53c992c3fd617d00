package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/operations/printable"
)

func newWriterCommand() *cobra.Command {
	return newParentCommand("writer", "List, close or retire writer names, or deliver their messages",
		newWriterListCommand(), newWriterCloseCommand(), newWriterRetireCommand(), newWriterDeliverCommand())
}

func newWriterListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Show each writer name, its epoch, and whether a process holds it",
		Args:  requireArguments(0, 0),
	}
	cluster, isJSON := newClusterFlags(command, defaultRequestTimeout, "the command"), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			writers, err := client.ListWriters(ctx)
			if err != nil {
				return err
			}
			if *isJSON {
				return printJSON(map[string]any{"writers": writers})
			}
			rows := []string{"NAME\tEPOCH\tSTATE"}
			for _, listed := range writers {
				rows = append(rows, fmt.Sprintf("%s\t%d\t%s", printable.Quote(listed.Name), listed.Epoch, describeWriter(listed)))
			}
			return printTable(rows)
		})
	}
	return command
}

func describeWriter(listed admin.WriterState) string {
	switch {
	case listed.IsRetired:
		return "retired"
	case listed.IsConnected:
		return "connected"
	default:
		return "idle"
	}
}

// requireNoWithheldKeys precedes a delivery or a release. A withheld outbox entry may have been delivered already.
func requireNoWithheldKeys(ctx context.Context, client *admin.Client) error {
	current, err := client.GetRing(ctx)
	if err != nil {
		return err
	}
	return checkWithheldKeys(ctx, client, current)
}

func newWriterCloseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "close PREFIX",
		Short: "Close the writer names that crashed processes have left open",
		Long: `List the names under PREFIX that are open, have no lease and are connected to no node.
With --force, close them, so that the controller can make room for new names, and deliver
their outboxes. They keep their keys and can be opened again. A process that is only cut
off or paused is fenced.`,
		Args: requireArguments(1, 1),
	}
	cluster := newClusterFlags(command, 10*time.Minute, "the command")
	isForced := command.Flags().Bool("force", false, "close the names instead of listing them")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			if *isForced {
				if err := requireNoWithheldKeys(ctx, client); err != nil {
					return err
				}
			}
			writers, err := client.ListWriters(ctx)
			if err != nil {
				return err
			}
			writers = slices.DeleteFunc(writers, func(listed admin.WriterState) bool {
				return !listed.NeedsClose || listed.IsConnected || !strings.HasPrefix(listed.Name, arguments[0])
			})
			verb := "would close"
			if *isForced {
				// The list may have waited past the deadline of ctx.
				ctx, cancel := cluster.withTimeout(command.Context())
				defer cancel()
				if verb, err = "closed", client.CloseWriters(ctx, writers); err != nil {
					return err
				}
				err = cluster.runWithStrandedOutboxes(ctx, client, func(stranded *backup.StrandedOutboxes) error {
					stranded.SelectOwners(func(name string) bool { return name != "" && strings.HasPrefix(name, arguments[0]) })
					return stranded.Deliver(ctx)
				})
				if err != nil {
					return fmt.Errorf("the names are closed, but their messages may be undelivered: %w", err)
				}
			}
			for _, listed := range writers {
				fmt.Fprintln(stdout, verb, printable.Quote(listed.Name))
			}
			return nil
		})
	}
	return command
}

func newWriterRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire NAME",
		Short: "Fence a writer name permanently and release its keys",
		Long: `Fence a writer name permanently, deliver its outbox, and release its keys with their values,
so that any writer can acquire them. The name of a running writer needs --force.
Repeat the command if it was interrupted.`,
		Args: requireArguments(1, 1),
	}
	cluster := newClusterFlags(command, 10*time.Minute, "the command")
	isForced := command.Flags().Bool("force", false, "retire the name even if its writer runs")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			if err := client.DiscoverNodes(ctx); err != nil {
				return err
			}
			if err := requireNoWithheldKeys(ctx, client); err != nil {
				return err
			}
			if !*isForced {
				if err := client.CheckRetirement(ctx, arguments[0]); errors.Is(err, admin.ErrNameHeld) {
					return fmt.Errorf("%w: stop it, or pass --force to fence it permanently", err)
				} else if err != nil {
					return err
				}
			}
			// The check may have waited past the deadline of ctx.
			ctx, cancel := cluster.withTimeout(command.Context())
			defer cancel()
			releasedCount, err := client.RetireWriter(ctx, arguments[0])
			if err == nil {
				fmt.Fprintf(stdout, "retired writer %q and released %d keys\n", arguments[0], releasedCount)
			}
			return err
		})
	}
	return command
}
