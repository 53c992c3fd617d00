package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete --writer NAME KEY | --prefix PREFIX",
		Short: "Delete a key and print the version of the deletion, or delete all keys under a prefix",
	}
	write, flags := newWriteFlags(command), command.Flags()
	prefix := flags.String("prefix", "", "delete every key that starts with `PREFIX`; --force also takes the keys of live writers")
	isDryRun := flags.Bool("dry-run", false, "with --prefix, check the deletes, list the keys, and change nothing")
	forgetsOwners := flags.Bool("forget-owners", false,
		"with --prefix, free the keys' index entries at once; no tombstone then keeps a former owner's put from creating a key again")
	command.Args = func(command *cobra.Command, arguments []string) error {
		switch {
		case *prefix != "" && write.takesOwnership && !write.isForced:
			return errors.New("with --prefix, the keys of a writer that is not running are taken anyway, and --force takes the others")
		case *prefix != "":
			return requireArguments(0, 0)(command, arguments)
		case flags.Changed("prefix") || *isDryRun || *forgetsOwners:
			return errors.New("expected a --prefix that is not empty")
		default:
			markRequired(command, "writer")
			return requireArguments(1, 1)(command, arguments)
		}
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *prefix != "" {
			if !flags.Changed("timeout") {
				write.cluster.timeout = defaultPageTimeout
			}
			return deletePrefix(command.Context(), importFlags{
				cluster: write.cluster, prefix: *prefix, releasingName: write.writerName, isForced: write.isForced, isDryRun: *isDryRun, takesIdleKeys: true,
				forgetsOwners: *forgetsOwners,
			})
		}
		return write.writeKey(command.Context(), arguments[0], func(ctx context.Context, writer *ringkv.Writer) (ringkv.Version, error) {
			return writer.Delete(ctx, arguments[0])
		})
	}
	return command
}

func deletePrefix(ctx context.Context, options importFlags) error {
	return options.runImport(ctx, func(destination backup.Destination, current *ring.Ring) error {
		summary, err := backup.DeletePrefix(ctx, options.getImportConfig(destination, current, progressBar{}))
		if err == nil && !options.isDryRun {
			_, err = fmt.Fprintf(stdout, "deleted %d keys\n", summary.DeletedKeyCount)
		}
		return err
	})
}
