// Command ringkv runs the nodes, relays and agents of a ringkv cluster, and operates it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes other than success.
const (
	// exitNegative is a negative answer: an absent key, or replicas that are not identical.
	exitNegative = 1
	exitFailure  = 2
)

// errNegativeAnswer ends a command that has printed its answer with exitNegative.
var errNegativeAnswer = errors.New("negative answer")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// A second signal terminates the process at once.
	context.AfterFunc(ctx, stop)
	err := newRootCommand().ExecuteContext(ctx)
	exitCode := 0
	switch {
	case errors.Is(err, errNegativeAnswer):
		exitCode = exitNegative
	case err != nil:
		fmt.Fprintln(stderr, "ringkv:", err)
		exitCode = exitFailure
	}
	flushLog()
	os.Exit(exitCode)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "ringkv",
		Short:         "A replicated key-value store with local reads",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(addUsageLine)
	addGroup(root, "Processes", newDevCommand(), newNodeCommand(), newRelayCommand(), newAgentCommand())
	addGroup(root, "Data", newPutCommand(), newDeleteCommand(), newReleaseCommand(), newGetCommand(), newScanCommand(), newWatchCommand(),
		newDiskUsageCommand(), newExportCommand(), newImportCommand())
	addGroup(root, "History", newArchiveCommand(), newChangesCommand(), newRestoreCommand(), newPromoteCommand())
	addGroup(root, "Operations", newInitCommand(), newStatusCommand(), newTopCommand(), newClientsCommand(), newVerifyCommand(), newLeaveCommand(),
		newMaintenanceCommand(), newWriterCommand(), newRecoverCommand(), newResumeCommand(), newCredentialsCommand())
	root.AddCommand(newVersionCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func addUsageLine(command *cobra.Command, err error) error {
	return fmt.Errorf("%w\nusage: %s", err, command.UseLine())
}

// requireArguments accepts from minimum to maximum positional arguments.
func requireArguments(minimum, maximum int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minimum {
			return addUsageLine(command, errors.New("missing argument"))
		}
		if len(arguments) > maximum {
			return addUsageLine(command, fmt.Errorf("unexpected argument %q", arguments[maximum]))
		}
		return nil
	}
}

// newParentCommand returns a command that fails unless one of children is named.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return fmt.Errorf("missing subcommand\n%s", command.UsageString())
		},
	}
	parent.AddCommand(children...)
	return parent
}

func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
