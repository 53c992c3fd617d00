package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/operations/admin"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check that all replicas are reachable, intact and identical",
		Long: `Compare the replicas of every range, and read and checksum every live value on
each, and all that its next start would read. It may run under load, and while nodes
join or leave. The exit code is 0 only if all replicas are reachable and identical.
A mismatch starts a repair.`,
		Args: requireArguments(0, 0),
	}
	cluster, isJSON := newClusterFlags(command, noTimeout, "the command"), addJSONFlag(command)
	isQuick := command.Flags().Bool("quick", false, "compare digests only, and read no values")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			bar := newProgressBar("verify")
			result, err := client.Verify(ctx, admin.VerifyOptions{IsQuick: *isQuick, OnProgress: bar.update})
			bar.clear()
			switch {
			case err != nil:
				return err
			case *isJSON:
				err = printJSON(result)
			default:
				printVerification(result)
			}
			if err == nil && !result.IsIdentical {
				return errNegativeAnswer
			}
			return err
		})
	}
	return command
}

func printVerification(result *admin.Verification) {
	failedCount := 0
	for _, verified := range result.Ranges {
		if verified.IsIdentical {
			continue
		}
		failedCount++
		for _, problem := range verified.Problems {
			fmt.Fprintf(stdout, "slots %d-%d: %s\n", verified.FirstSlot, verified.LastSlot, problem)
		}
		if verified.IsRepairStarted {
			fmt.Fprintf(stdout, "slots %d-%d: a repair has started; verify again to confirm it\n", verified.FirstSlot, verified.LastSlot)
		}
	}
	if failedCount > 0 {
		fmt.Fprintf(stdout, "NOT VERIFIED: %d of %d ranges\n", failedCount, len(result.Ranges))
		return
	}
	fmt.Fprintf(stdout, "identical: %d ranges, %d keys, %s on each of 3 replicas\n", len(result.Ranges), result.KeyCount, formatBytes(result.LiveBytes))
}
