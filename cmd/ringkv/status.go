package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/internal/operations/recovery"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	maxPrintedProblems = 20
	// A problem of over maxRepeatedProblems nodes takes one line.
	maxRepeatedProblems = 3
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes and ranges, and what is wrong",
		Long: `Show the nodes, the ranges that are not in their final state, and what is wrong.
Healthy means that every range has 3 voters, no change is under way, and every
voter and controller replica answered after this request began, intact and caught up.
With --relays, show those relays instead.`,
		Args: requireArguments(0, 0),
	}
	cluster, isJSON := newClusterFlags(command, 30*time.Second, "the command"), addJSONFlag(command)
	showsAllRanges := command.Flags().Bool("ranges", false, "list every range")
	waitsUntilHealthy := command.Flags().Bool("wait", false, "wait until the cluster is healthy, and fail at --timeout")
	cluster.addRelaysFlag(command)
	command.MarkFlagsMutuallyExclusive("ranges", "relays")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if cluster.hasRelays() {
			return showRelays(command.Context(), cluster, *waitsUntilHealthy, *isJSON)
		}
		return cluster.runAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			getStatus := client.GetStatus
			if *waitsUntilHealthy {
				getStatus = client.GetHealthyStatus
			}
			status, err := getStatus(ctx)
			if err != nil {
				return err
			}
			cluster.addOutboxWarning(ctx, client, status)
			cluster.addMarkerWarnings(ctx, status)
			if recovery.AddAdvice(ctx, client, status); *isJSON {
				return printJSON(status)
			}
			return printStatus(status, *showsAllRanges)
		})
	}
	return command
}

// printTable prints rows with their tab-separated cells aligned. An empty row starts a new table.
func printTable(rows []string) error {
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintln(table, strings.Join(rows, "\n")); err != nil {
		return err
	}
	return table.Flush()
}

// groupProblems returns status.Problems, with one line for those that differ only in the address of their node.
func groupProblems(status *wire.ClusterStatus) (lines []string) {
	causes, addressesByCause := make([]string, len(status.Problems)), map[string][]string{}
	for index, problem := range status.Problems {
		for _, member := range status.Nodes {
			if before, after, isFound := strings.Cut(problem, " "+member.Address+" "); isFound && causes[index] == "" {
				causes[index] = before + "\x00" + strings.ReplaceAll(after, member.Address, "\x00")
				addressesByCause[causes[index]] = append(addressesByCause[causes[index]], member.Address)
			}
		}
	}
	for index, problem := range status.Problems {
		switch addresses := addressesByCause[causes[index]]; {
		case len(addresses) <= maxRepeatedProblems:
			lines = append(lines, problem)
		case slices.Index(causes, causes[index]) == index:
			lines = append(lines, fmt.Sprintf("%s (also %s)", problem, strings.Join(addresses[1:], ", ")))
		}
	}
	return lines
}

func printStatus(status *wire.ClusterStatus, showsAllRanges bool) error {
	health := "NOT HEALTHY"
	if status.IsHealthy {
		health = "healthy"
	}
	fmt.Fprintf(stdout, "%s: %s, %s, ring version %d\n", health, english.Plural(len(status.Nodes), "node", ""), english.Plural(len(status.Ranges), "range", ""), status.RingVersion)
	if status.Standby != nil {
		fmt.Fprintln(stdout, formatStandby(status.Standby))
	}
	problems := groupProblems(status)
	for index, problem := range problems {
		if index == maxPrintedProblems {
			fmt.Fprintf(stdout, "  and %d more; see --json\n", len(problems)-index)
			break
		}
		fmt.Fprintln(stdout, "  -", printable.Quote(problem))
	}
	for _, warning := range status.Warnings {
		fmt.Fprintln(stdout, "  - warning:", printable.Quote(warning))
	}
	rows := []string{"", "NODE\tSTATE\tRACK\tSHARE\tSTORED\tFREE\tLAG\tCONTROLLER"}
	for _, member := range status.Nodes {
		rows = append(rows, formatNodeRow(member, status.Leader))
	}
	rangeRows := []string{"", "SLOTS\tWRITABLE\tVOTERS\tLEARNERS"}
	for _, current := range status.Ranges {
		if showsAllRanges || admin.GetRangeCondition(current) != admin.RangeSettled {
			rangeRows = append(rangeRows, formatRangeRow(current))
		}
	}
	if len(rangeRows) > 2 {
		rows = append(rows, rangeRows...)
	}
	return printTable(rows)
}

func formatNodeRow(member wire.NodeStatus, leader string) string {
	report := "-\t-\t-"
	// Only a voter has a lag.
	if member.HasAnswered && leader != "" && member.SlotCount > 0 {
		report = fmt.Sprintf("%s\t%s\t%v", formatBytes(member.StoredBytes), formatBytes(member.FreeBytes), member.Lag.Round(time.Millisecond))
	} else if member.FreeBytes > 0 || member.HasAnswered && leader != "" {
		report = fmt.Sprintf("%s\t%s\t-", formatBytes(member.StoredBytes), formatBytes(member.FreeBytes))
	}
	return fmt.Sprintf("%s\t%s\t%s\t%.1f%%\t%s\t%s", printable.Quote(member.Address), admin.DescribeNodeState(member), printable.Quote(member.Rack),
		100*float64(member.SlotCount)/ring.SlotCount, report, admin.DescribeControllerRole(member, leader))
}

func formatRangeRow(current wire.RangeStatus) string {
	learners := make([]string, len(current.Learners))
	for index, address := range current.Learners {
		learners[index] = address
		for _, progress := range current.Copies {
			switch {
			case progress.Address != address:
			case progress.RemainingBytes > 0:
				learners[index] += fmt.Sprintf(" (at least %s left)", formatBytes(progress.RemainingBytes))
			default:
				// RemainingBytes omits the overwrites that the learner lacks.
				learners[index] += " (catching up)"
			}
		}
	}
	writable := "NO"
	if current.IsWritable {
		writable = "yes"
	}
	return fmt.Sprintf("%d-%d\t%s\t%s\t%s", current.FirstSlot, current.LastSlot, writable,
		printable.Quote(strings.Join(current.Voters, " ")), printable.Quote(strings.Join(learners, " ")))
}
