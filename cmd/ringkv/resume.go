package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/operations/admin"
)

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Serve clients again after recover --accept-data-loss",
		Long: `Serve clients again after recover --accept-data-loss. It is refused while that command has yet
to delete its withheld keys, or while a lost node runs with its data directory.

If recover said that the last opens may be lost, a program's IfEpoch and Adopt refuse every
earlier epoch, and an agent needs --take-over. Once you are sure that each writer name has
at most one process, --any-epoch lifts that. The command may be repeated to add it.`,
		Args: requireArguments(0, 0),
	}
	cluster := newClusterFlags(command, time.Minute, "the command")
	acceptsAnyEpoch := command.Flags().Bool("any-epoch", false, "let programs reopen and adopt the epochs whose successors the recovery may have lost")
	servesWithheldKeys := command.Flags().Bool("serve-withheld-keys", false,
		"resume although the files of an interrupted recover are lost, which serves keys that may have been deleted")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			if *servesWithheldKeys {
				if err := skipWithheldDeletes(ctx, client); err != nil {
					return err
				}
			}
			err := client.Resume(ctx, *acceptsAnyEpoch, newCommandProgress("resume").report)
			if err == nil {
				fmt.Fprintln(stdout, "the cluster serves clients")
			}
			return err
		})
	}
	return command
}

func skipWithheldDeletes(ctx context.Context, client *admin.Client) error {
	current, err := client.GetRing(ctx)
	if err != nil || !current.Recovery.HasWithheldKeys {
		return err
	}
	return client.ConfirmWithheldDeletes(ctx, current.Recovery.ID)
}
