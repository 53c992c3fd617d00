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
	"github.com/helmsgate/ringkv/internal/operations/recovery"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

type recoverFlags struct {
	cluster                              *clusterFlags
	lostLists, sourceLists               []string
	areDisksNotRestored, acceptsDataLoss bool
	saveDirectory                        string
}

func newRecoverCommand() *cobra.Command {
	var options recoverFlags
	command := &cobra.Command{
		Use:   "recover --lost ADDRESSES [--disks-not-restored] [--accept-data-loss --save-to DIR]",
		Short: "Go on without the nodes whose data directories cannot return",
		Long: `Go on without the nodes whose data directories cannot return. ringkv status prints the command to run.

With neither flag, it prints the plan and changes nothing.
--disks-not-restored alone loses nothing, and is refused if it could.
--accept-data-loss restarts each range without a quorum from one copy, ends every writer,
and serves only commands until ringkv resume. It first saves what the other copies have.

If the command fails or is interrupted, repeat it.`,
		Args: func(command *cobra.Command, arguments []string) error {
			switch {
			case options.acceptsDataLoss && options.saveDirectory == "":
				return addUsageLine(command, errors.New("--accept-data-loss requires --save-to DIR"))
			case !options.acceptsDataLoss && command.Flags().Changed("save-to"):
				return addUsageLine(command, errors.New("--save-to requires --accept-data-loss"))
			case options.isLossless() && command.Flags().Changed("source"):
				return addUsageLine(command, errors.New("--source with --disks-not-restored requires --accept-data-loss"))
			}
			return requireArguments(0, 0)(command, arguments)
		},
		RunE: func(command *cobra.Command, _ []string) error { return options.runRecover(command.Context()) },
	}
	options.cluster = newClusterFlags(command, 2*time.Minute, "each wait for the cluster")
	flags := command.Flags()
	flags.StringArrayVar(&options.lostLists, "lost", nil, "`ADDRESSES` of all members whose data directories do not answer and cannot return")
	flags.BoolVar(&options.areDisksNotRestored, "disks-not-restored", false, "state that no remaining data directory was restored from a copy or a snapshot")
	flags.BoolVar(&options.acceptsDataLoss, "accept-data-loss", false, "start a new incarnation, in which saved writes may be lost")
	flags.StringVar(&options.saveDirectory, "save-to", "", "`DIR` that gets the records that the recovered cluster will lack")
	flags.StringArrayVar(&options.sourceLists, "source", nil, "`ADDRESSES` of the nodes to restart ranges from, in order of preference (default: a voter, or else the newest copy)")
	return command
}

func (f *recoverFlags) isLossless() bool { return f.areDisksNotRestored && !f.acceptsDataLoss }

func (f *recoverFlags) runRecover(ctx context.Context) error {
	operator := &recovery.Operator{
		LostAddresses: splitList(f.lostLists...), PreferredSources: splitList(f.sourceLists...),
		AreDisksNotRestored: f.areDisksNotRestored, StepTimeout: f.cluster.timeout, OnProgress: newCommandProgress("recover").report,
	}
	err := admin.CheckAddresses(slices.Concat(operator.LostAddresses, operator.PreferredSources))
	if err == nil {
		operator.Admin, err = f.cluster.newAdminClient()
	}
	if err != nil {
		return err
	}
	defer operator.Admin.Close()
	switch {
	case f.acceptsDataLoss:
		return f.acceptDataLoss(ctx, operator)
	case f.isLossless():
		return retireDisks(ctx, operator)
	default:
		return printPreview(ctx, operator)
	}
}

func retireDisks(ctx context.Context, operator *recovery.Operator) error {
	err := operator.RetireDisks(ctx)
	if errors.Is(err, admin.ErrNeedsDataLoss) {
		return fmt.Errorf("%w; nothing was changed: start the lost nodes, or run %s", err, recovery.FormatCommand(operator.LostAddresses, true))
	} else if err != nil {
		return err
	}
	printLostNodes(operator.LostAddresses, "was")
	fmt.Fprintln(stdout, "every range saves writes")
	return nil
}

func printPreview(ctx context.Context, operator *recovery.Operator) error {
	preview, err := operator.PreviewRecovery(ctx)
	if err != nil {
		return err
	}
	if preview.LosslessRefusal == nil && len(operator.LostAddresses) == 0 && len(preview.Ranges) == 0 {
		fmt.Fprintln(stdout, "no range needs recovery")
		return nil
	}
	printLostNodes(operator.LostAddresses, "would be")
	if preview.LosslessRefusal == nil {
		fmt.Fprintf(stdout, "if no other disk was restored from a copy, this loses nothing and ends no writer:\n  %s\notherwise:\n", recovery.FormatCommand(operator.LostAddresses, false))
	} else {
		fmt.Fprintf(stdout, "--disks-not-restored is not enough: %v\n", preview.LosslessRefusal)
	}
	fmt.Fprintf(stdout, "  %s\nwould end every writer, and serve clients only after ringkv resume\n", recovery.FormatCommand(operator.LostAddresses, true))
	printRanges(preview.Ranges, "would restart")
	if slices.ContainsFunc(preview.Ranges, func(planned recovery.RangePlan) bool {
		return planned.CountWithheldKeys() > 0 && planned.Copies[0].Kind == recovery.UnverifiedVoter
	}) {
		fmt.Fprintln(stdout, "if no running node's disk was restored from a copy, add --disks-not-restored, which withholds no key that another copy merely lacks")
	}
	printWriterTable(preview.Result)
	if err := operator.Admin.DeleteUnreadableKeys(ctx, nil, func(key string) { printUnreadableKey(key, "would be") }); err != nil {
		return err
	}
	return errors.New("nothing was changed: recovery requires --disks-not-restored or --accept-data-loss")
}

func (f *recoverFlags) acceptDataLoss(ctx context.Context, operator *recovery.Operator) error {
	outcome, err := operator.StartIncarnation(ctx, f.saveDirectory)
	if err != nil {
		return err
	}
	plan := outcome.Plan
	if outcome.IsRepeated {
		fmt.Fprintln(stdout, "an earlier run has started this recovery; another --save-to would start a new one")
	}
	printWriterTable(outcome.Result)
	printLostNodes(plan.LostAddresses, "was")
	printRanges(plan.Ranges, "restarted")
	plans, err := plan.ListEffectivePlans()
	if err != nil {
		return fmt.Errorf("the cluster is recovered, but the files of an earlier recover are missing: %w", err)
	}
	for _, effective := range plans {
		fmt.Fprintf(stdout, "%s lists the differences in %s\n", effective.Directory, recovery.KeyListName)
	}
	err = operator.DeleteWithheldKeys(ctx, plan, func(path string) error { return f.importDeletes(ctx, path) }, func(key string) { printUnreadableKey(key, "was") })
	for _, effective := range plans {
		paths, listError := effective.ListBackups()
		for _, path := range paths {
			fmt.Fprintln(stdout, "saved", path)
		}
		err = errors.Join(err, listError)
	}
	if err == nil {
		fmt.Fprintln(stdout, "import what you need, and then run ringkv resume")
	}
	return err
}

// checkWithheldKeys refuses a writing command until recover has deleted its withheld keys, since that would delete the command's writes too.
// A node may not have the ring that follows those deletes yet, so the leader decides.
func checkWithheldKeys(ctx context.Context, client *admin.Client, current *ring.Ring) error {
	if !current.Recovery.HasWithheldKeys {
		return nil
	}
	status, err := client.GetStatus(ctx)
	if err == nil && (status.Recovery == nil || status.Recovery.HasWithheldKeys) {
		err = errors.New("ringkv recover has yet to delete its withheld keys, which would undo this write: first repeat that command with the same --save-to; nothing was changed")
	}
	return err
}

// importDeletes takes each key of the backup at path from its owner, and deletes it.
func (f *recoverFlags) importDeletes(ctx context.Context, path string) error {
	options := importFlags{cluster: f.cluster, isForced: true, isReleased: true, deletesWithheldKeys: true}
	return options.runImport(ctx, func(destination backup.Destination, current *ring.Ring) error {
		summary, err := backup.Import(ctx, backup.ImportConfig{
			Path: path, Cluster: getBackupHeader(current), Destination: destination, IsReleased: true,
			MaxResumeAge: defaultMaxResumeAge, PageTimeout: f.cluster.timeout, Logger: newWarningLogger(), OnProgress: func(int64, int64) {},
		})
		if err == nil {
			fmt.Fprintf(stdout, "deleted %d withheld keys\n", summary.KeyCount)
		}
		return err
	})
}

func printLostNodes(addresses []string, verb string) {
	for _, address := range addresses {
		fmt.Fprintf(stdout, "the data directory of %s %s given up: start that node with an empty one, or run ringkv leave %s\n", address, verb, address)
	}
}

func printRanges(plans []recovery.RangePlan, verb string) {
	for _, planned := range plans {
		if len(planned.Copies) == 0 {
			fmt.Fprintf(stdout, "slots %d-%d: %s empty: no running node has a copy\n", planned.FirstSlot, planned.LastSlot, verb)
			continue
		}
		var descriptions []string
		for _, held := range planned.Copies {
			descriptions = append(descriptions, fmt.Sprintf("%s (%s)", held.Address, held.Kind))
		}
		comparison := "the only copy"
		if len(descriptions) > 1 {
			comparison = fmt.Sprintf("%d keys withheld; %d newer and %d older records on %s",
				planned.CountWithheldKeys(), planned.Counts[recovery.Newer], planned.Counts[recovery.Older], strings.Join(descriptions[1:], ", "))
		}
		fmt.Fprintf(stdout, "slots %d-%d: %s from %s: %s\n", planned.FirstSlot, planned.LastSlot, verb, descriptions[0], comparison)
	}
}

func printWriterTable(result wire.RecoveryResult) {
	switch {
	case result.LosesWriterTable:
		fmt.Fprintln(stdout, "no controller replica is left, so all writer names, retirements and adoptions are lost: see ringkv resume --help")
	case !result.IsWriterTableExact:
		fmt.Fprintln(stdout, "the last opens, adoptions, retirements, leaves and maintenance commands may be lost: see ringkv resume --help")
	}
}

func printUnreadableKey(key, verb string) {
	fmt.Fprintf(stdout, "key %q %s deleted: its only replica cannot read its value\n", key, verb)
}
