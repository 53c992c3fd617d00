package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// maxNamedEntries limits the outbox entries that a warning names.
const maxNamedEntries = 3

func newWriterDeliverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "deliver",
		Short: "Deliver the messages that wait in the outboxes of ended writers, or without an owner",
		Long: `Deliver, once each, the messages of saved commits that no open writer will deliver. No process
is fenced, and the names keep their other keys. Repeat the command if it was interrupted.`,
		Args: requireArguments(0, 0),
	}
	cluster := newClusterFlags(command, defaultPageTimeout, "a wait without progress")
	isDryRun := command.Flags().Bool("dry-run", false, "list the outbox entries, and change nothing")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			if !*isDryRun {
				if err := requireNoWithheldKeys(ctx, client); err != nil {
					return err
				}
			}
			return cluster.runWithStrandedOutboxes(command.Context(), client, func(stranded *backup.StrandedOutboxes) error {
				entries := stranded.ListEntries()
				if *isDryRun {
					for _, key := range entries {
						fmt.Fprintln(stdout, "deliver", printable.Quote(key))
					}
					return nil
				}
				if err := stranded.Deliver(command.Context()); err != nil {
					return err
				}
				_, err := fmt.Fprintln(stdout, "delivered", english.Plural(len(entries), "message", ""))
				return err
			})
		})
	}
	return command
}

func (f *clusterFlags) runWithStrandedOutboxes(ctx context.Context, adminClient *admin.Client, run func(*backup.StrandedOutboxes) error) error {
	credentials, err := security.Load(f.credentialsPath, nil)
	if err != nil {
		return err
	}
	return f.runClient(ctx, func(client *ringkv.Client) error {
		stranded, err := backup.FindStrandedOutboxes(ctx, backup.DestinationConfig{Client: client, Admin: adminClient, Identity: credentials.GetIdentity(), Timeout: f.timeout})
		if err != nil {
			return fmt.Errorf("list the outboxes: %w", err)
		}
		return run(stranded)
	})
}

// addOutboxWarning names the stranded outbox entries of a healthy cluster. In a standby, no name is open.
func (f *clusterFlags) addOutboxWarning(ctx context.Context, adminClient *admin.Client, status *wire.ClusterStatus) {
	if !status.IsHealthy || status.Standby != nil {
		return
	}
	err := f.runWithStrandedOutboxes(ctx, adminClient, func(stranded *backup.StrandedOutboxes) error {
		if entries := stranded.ListEntries(); len(entries) > 0 {
			status.Warnings = append(status.Warnings, fmt.Sprintf("no open writer delivers %s, such as %q: ringkv writer deliver does",
				english.Plural(len(entries), "outbox entry", "outbox entries"), entries[:min(len(entries), maxNamedEntries)]))
		}
		return nil
	})
	if err != nil {
		status.Warnings = append(status.Warnings, fmt.Sprintf("undelivered messages are not checked: %v", err))
	}
}
