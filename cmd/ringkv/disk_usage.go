package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/operations/printable"
)

// prefixUsage sums the keys that start with prefix. Bytes counts their names and stored values.
type prefixUsage struct {
	prefix       string
	Prefix       *string `json:"prefix,omitempty"`
	PrefixBase64 []byte  `json:"prefix_base64,omitempty"`
	KeyCount     int64   `json:"key_count"`
	Bytes        int64   `json:"bytes"`
}

// usageCounter finds the largest groups under the prefix of total. Keys arrive in order, so each group is consecutive, and only the largest are kept.
type usageCounter struct {
	total, current prefixUsage
	largest        []prefixUsage
	maxGroupCount  int
}

func (c *usageCounter) addKey(key string, valueBytes uint32) {
	group := key
	if index := strings.IndexAny(key[len(c.total.prefix):], "/:"); index >= 0 {
		group = key[:len(c.total.prefix)+index+1]
	}
	if group != c.current.prefix {
		c.endGroup()
		c.current = prefixUsage{prefix: strings.Clone(group)}
	}
	for _, sum := range []*prefixUsage{&c.current, &c.total} {
		sum.KeyCount++
		sum.Bytes += int64(len(key)) + int64(valueBytes)
	}
}

func (c *usageCounter) endGroup() {
	index, _ := slices.BinarySearchFunc(c.largest, c.current, func(kept, ended prefixUsage) int { return cmp.Or(cmp.Compare(ended.Bytes, kept.Bytes), -1) })
	if c.current.KeyCount > 0 && index < c.maxGroupCount {
		c.largest = slices.Insert(c.largest[:min(len(c.largest), c.maxGroupCount-1)], index, c.current)
	}
}

func (c *usageCounter) printUsages(isJSON bool) error {
	usages, rows := append(c.largest, c.total), []string{"KEYS\tSIZE\tPREFIX"}
	for index := range usages {
		usage := &usages[index]
		usage.Prefix, usage.PrefixBase64 = splitByEncoding(usage.prefix)
		name := printable.Quote(usage.prefix)
		if index == len(c.largest) {
			name = "in all"
		}
		rows = append(rows, fmt.Sprintf("%d\t%s\t%s", usage.KeyCount, formatBytes(usage.Bytes), name))
	}
	if isJSON {
		return printJSON(map[string]any{"prefixes": usages[:len(c.largest)], "total": usages[len(c.largest)]})
	}
	return printTable(rows)
}

func newDiskUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "du [PREFIX]",
		Short: "Print the keys and stored bytes of the largest prefixes",
		Args:  requireArguments(0, 1),
	}
	cluster, isJSON := newClusterFlags(command, defaultRequestTimeout, "connecting, and for reading one page of keys"), addJSONFlag(command)
	var counter usageCounter
	command.Flags().IntVar(&counter.maxGroupCount, "count", 20, "`NUMBER` of prefixes to print")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if counter.maxGroupCount < 1 {
			return fmt.Errorf("--count is %d, expected 1 or more", counter.maxGroupCount)
		}
		counter.total.prefix = strings.Join(arguments, "")
		return cluster.runClient(command.Context(), func(client *ringkv.Client) error {
			if err := clientcore.GetTarget(client).VisitStoredSizes(command.Context(), counter.total.prefix, counter.addKey); err != nil {
				return err
			}
			counter.endGroup()
			return counter.printUsages(*isJSON)
		})
	}
	return command
}
