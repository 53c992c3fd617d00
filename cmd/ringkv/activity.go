package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const rateColumns = "WRITES/S\tWRITTEN/S\tREADS/S\tREAD/S\tDELIVERIES/S\tDELIVERED/S"

// getActivity returns the traffic of all clients, and warns of the nodes that it lacks.
func getActivity(ctx context.Context, cluster *clusterFlags) (summary activity.Summary, err error) {
	err = cluster.runWithRing(ctx, func(ctx context.Context, client *admin.Client, current *ring.Ring) (err error) {
		summary, err = client.GetActivity(ctx, current, math.MaxInt32)
		return err
	})
	if err == nil && len(summary.SilentNodes) > 0 {
		fmt.Fprintln(stderr, "warning: the result lacks the nodes that did not answer:", strings.Join(summary.SilentNodes, ", "))
	}
	return summary, err
}

func formatRates(rates activity.Rates) string {
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s", activity.FormatRate(rates.Writes), formatBytes(int64(rates.WrittenBytes)),
		activity.FormatRate(rates.Reads), formatBytes(int64(rates.ReadBytes)),
		activity.FormatRate(rates.Deliveries), formatBytes(int64(rates.DeliveredBytes)))
}

// usageJSON is the --json form of a key or a prefix, which is in the base64 field if it is not valid UTF-8.
type usageJSON struct {
	Key          *string `json:"key,omitempty"`
	KeyBase64    []byte  `json:"key_base64,omitempty"`
	Prefix       *string `json:"prefix,omitempty"`
	PrefixBase64 []byte  `json:"prefix_base64,omitempty"`
	activity.Rates
}

func convertUsages(usages []activity.Usage, isPrefix bool) []usageJSON {
	converted := make([]usageJSON, len(usages))
	for index, usage := range usages {
		target := &converted[index]
		if target.Rates = usage.Rates; isPrefix {
			target.Prefix, target.PrefixBase64 = splitByEncoding(string(usage.Name))
		} else {
			target.Key, target.KeyBase64 = splitByEncoding(string(usage.Name))
		}
	}
	return converted
}

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest keys, prefixes and clients",
		Long: `Show the busiest keys, prefixes and clients of the last 10 seconds, by writes, reads, bytes and
deliveries to views. The rates are estimated from a sample. A prefix ends at a key's
first / or :, or at the end of its {tag}.`,
		Args: requireArguments(0, 0),
	}
	cluster, isJSON := newClusterFlags(command, defaultRequestTimeout, "the command"), addJSONFlag(command)
	count := command.Flags().Uint16("count", 10, "`NUMBER` of rows in each list")
	orderName := command.Flags().String("sort", "share", "`ORDER` of the lists: writes, reads, bytes, deliveries, or share for the largest share of any rate")
	command.RunE = func(command *cobra.Command, _ []string) error {
		order := activity.Orders[*orderName]
		if order == nil {
			return fmt.Errorf("--sort is %q, expected share, writes, reads, bytes or deliveries", *orderName)
		}
		summary, err := getActivity(command.Context(), cluster)
		if err != nil {
			return err
		}
		summary.Keys = activity.SelectBusiest(summary.Keys, order, summary.Total, int(*count))
		summary.Prefixes = activity.SelectBusiest(summary.Prefixes, order, summary.Total, int(*count))
		summary.Clients = activity.SelectBusiest(summary.Clients, order, summary.Total, int(*count))
		if !*isJSON {
			return printTop(summary)
		}
		return printJSON(map[string]any{
			"window_seconds": activity.Window.Seconds(), "total": summary.Total, "silent_nodes": summary.SilentNodes,
			"keys": convertUsages(summary.Keys, false), "prefixes": convertUsages(summary.Prefixes, true), "clients": summary.Clients,
		})
	}
	return command
}

func printTop(summary activity.Summary) error {
	rows := []string{rateColumns + "\tKEY"}
	addUsages := func(usages []activity.Usage) {
		for _, usage := range usages {
			rows = append(rows, formatRates(usage.Rates)+"\t"+printable.Quote(string(usage.Name)))
		}
	}
	addUsages(summary.Keys)
	rows = append(rows, "", rateColumns+"\tPREFIX")
	addUsages(summary.Prefixes)
	rows = append(rows, "", rateColumns+"\tCLIENT\tWRITERS")
	for _, client := range summary.Clients {
		rows = append(rows, formatRates(client.Rates)+"\t"+printable.Quote(client.Address)+"\t"+client.FormatWriters())
	}
	return printTable(append(rows, "", rateColumns+"\t", formatRates(summary.Total)+"\tin all"))
}

func newClientsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clients",
		Short: "Show each client's address, writers, watches, backlog and lag",
		Long: `Show each connected client process, the highest lag first. Its backlog is the changed keys
that wait on the nodes for it to read. Its lag is the highest of its views.`,
		Args: requireArguments(0, 0),
	}
	cluster, isJSON := newClusterFlags(command, defaultRequestTimeout, "the command"), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		summary, err := getActivity(command.Context(), cluster)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(map[string]any{"clients": summary.Clients, "silent_nodes": summary.SilentNodes})
		}
		rows := []string{"CLIENT\tKEYS\tPREFIXES\tBACKLOG\tLAG\tWRITES/S\tREADS/S\tDELIVERIES/S\tPROCESS\tWRITERS"}
		for _, client := range summary.Clients {
			rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s", printable.Quote(client.Address), client.WatchedKeyCount, client.WatchedPrefixCount, client.BacklogKeyCount,
				client.FormatLag(), activity.FormatRate(client.Writes), activity.FormatRate(client.Reads), activity.FormatRate(client.Deliveries),
				printable.Quote(cmp.Or(client.Process, "-")), client.FormatWriters()))
		}
		return printTable(rows)
	}
	return command
}
