package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
)

const (
	watchPollInterval = 10 * time.Millisecond
	// maxHealthyLag is the lag that a healthy cluster stays under.
	maxHealthyLag = time.Second
)

// itemJSON is the --json form of an item. A key or value that is not valid UTF-8
// appears in its base64 field instead.
type itemJSON struct {
	Key             *string `json:"key,omitempty"`
	KeyBase64       []byte  `json:"key_base64,omitempty"`
	Value           *string `json:"value,omitempty"`
	ValueBase64     []byte  `json:"value_base64,omitempty"`
	Found           bool    `json:"found"`
	Version         string  `json:"version"`
	Owner           string  `json:"owner"`
	LagMilliseconds float64 `json:"lag_ms"`
}

func splitByEncoding(data string) (text *string, binary []byte) {
	if utf8.ValidString(data) {
		return &data, nil
	}
	return nil, []byte(data)
}

func newItemJSON(item ringkv.Item) itemJSON {
	encoded := itemJSON{Found: item.Found, Version: item.Version.String(), Owner: item.Owner, LagMilliseconds: float64(item.Lag.Microseconds()) / 1000}
	encoded.Key, encoded.KeyBase64 = splitByEncoding(item.Key)
	if item.Found {
		encoded.Value, encoded.ValueBase64 = splitByEncoding(string(item.Value))
	}
	return encoded
}

// writeItem writes one line: JSON, or the key, a tab and the value. A deleted key has no tab.
func writeItem(output io.Writer, item ringkv.Item, isJSON bool) (err error) {
	switch {
	case isJSON:
		err = json.NewEncoder(printable.NewWriter(output)).Encode(newItemJSON(item))
	case item.Found:
		_, err = fmt.Fprintf(output, "%s\t%s\n", printable.Quote(item.Key), printable.Quote(string(item.Value)))
	default:
		_, err = fmt.Fprintf(output, "%s (deleted)\n", printable.Quote(item.Key))
	}
	return err
}

// printLag prints lag on a terminal, and elsewhere only if the cluster is not healthy.
func printLag(lag time.Duration) {
	if lag >= standbylag.Unknown && lag != ringkv.UnwatchedLag {
		fmt.Fprintln(stderr, "lag unknown: no follower has reported to this standby")
	} else if isTerminal(os.Stdout) || lag > maxHealthyLag {
		fmt.Fprintln(stderr, "lag", lag.Round(10*time.Microsecond))
	}
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key; exit with 1 if it is absent",
		Args:  requireArguments(1, 1),
	}
	cluster, isJSON := newClusterFlags(command, defaultRequestTimeout, "the read"), addJSONFlag(command)
	isRaw := command.Flags().Bool("raw", false, "print exactly the value's bytes, with no newline")
	command.MarkFlagsMutuallyExclusive("json", "raw")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := cluster.withTimeout(command.Context())
		defer cancel()
		return cluster.runClient(ctx, func(client *ringkv.Client) error {
			item, err := client.Get(ctx, arguments[0])
			if err == nil {
				err = printValue(item, *isJSON, *isRaw)
			}
			if err == nil && !item.Found {
				return errNegativeAnswer
			}
			return err
		})
	}
	return command
}

func printValue(item ringkv.Item, isJSON, isRaw bool) (err error) {
	switch {
	case isJSON:
		return writeItem(os.Stdout, item, true)
	case !item.Found:
		_, err = fmt.Fprintf(stderr, "key %q is absent\n", item.Key)
	case isRaw:
		_, err = os.Stdout.Write(item.Value)
		if item.Lag <= maxHealthyLag {
			return err
		}
	case isTerminal(os.Stdout):
		_, err = fmt.Fprintln(stdout, printable.Quote(string(item.Value)))
	default:
		_, err = fmt.Printf("%s\n", item.Value)
	}
	printLag(item.Lag)
	return err
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan PREFIX",
		Short: "Print the keys under a prefix, with their values",
		Args:  requireArguments(1, 1),
	}
	cluster, isJSON := newClusterFlags(command, defaultRequestTimeout, "connecting"), addJSONFlag(command)
	flags := command.Flags()
	after, limit := flags.String("after", "", "start after `KEY`"), flags.Uint32("limit", 0, "print at most `COUNT` keys; 0 for all")
	isReverse, omitsValues := flags.Bool("reverse", false, "print in descending order"), flags.Bool("keys-only", false, "print every value as empty")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options := []ringkv.ScanOption{ringkv.After(*after)}
		for option, isSet := range map[ringkv.ScanOption]bool{ringkv.Limit(int(*limit)): *limit > 0, ringkv.Reverse(): *isReverse, ringkv.KeysOnly(): *omitsValues} {
			if isSet {
				options = append(options, option)
			}
		}
		return cluster.runClient(command.Context(), func(client *ringkv.Client) error {
			return printItems(client.Scan(command.Context(), arguments[0], options...), *isJSON)
		})
	}
	return command
}

func printItems(items iter.Seq2[ringkv.Item, error], isJSON bool) error {
	output := bufio.NewWriter(os.Stdout)
	var highestLag time.Duration
	for item, err := range items {
		if err == nil {
			err = writeItem(output, item, isJSON)
		}
		if err != nil {
			return errors.Join(err, output.Flush())
		}
		highestLag = max(highestLag, item.Lag)
	}
	defer printLag(highestLag)
	return output.Flush()
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch PREFIX",
		Short: "Print the keys under a prefix, then their changes",
		Long: `Print the keys under a prefix, then their changes until SIGINT or SIGTERM. A key
that changes faster than it is printed appears with its newest value only.`,
		Args: requireArguments(1, 1),
	}
	cluster, isJSON := newClusterFlags(command, time.Minute, "connecting, and for a load of the prefix that makes no progress"), addJSONFlag(command)
	maxBytes := int64(ringkv.DefaultViewMaxBytes)
	command.Flags().Var(newByteCountValue(&maxBytes), "max-bytes", "memory limit for the watched keys and values")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return cluster.runClient(command.Context(), func(client *ringkv.Client) error {
			view, err := client.NewView(ringkv.ViewConfig{MaxBytes: maxBytes})
			if err != nil {
				return err
			}
			if err := view.WatchPrefix(command.Context(), arguments[0]); err != nil {
				return err
			}
			return printChanges(command.Context(), view, *isJSON)
		})
	}
	return command
}

// watchedKeys says, for each key that has a value or an owner, whether it has a value.
type watchedKeys map[string]bool

// observeChange records item. It reports false if only the owner of an absent key has changed, which is no deletion.
func (k watchedKeys) observeChange(item ringkv.Item) (changesValue bool) {
	wasFound, wasHeld := k[item.Key]
	isHeld := item.Found || item.Owner != ""
	if k[item.Key] = item.Found; !isHeld {
		delete(k, item.Key)
	}
	return item.Found || wasFound || !wasHeld && !isHeld
}

// printChanges prints until ctx ends, and reports when the lag crosses 1 s in either direction.
func printChanges(ctx context.Context, view *ringkv.View, isJSON bool) error {
	output := bufio.NewWriter(os.Stdout)
	ticker := time.NewTicker(watchPollInterval)
	defer ticker.Stop()
	keys := watchedKeys{}
	for isStale := false; ; {
		for item := range view.Changes() {
			if !isJSON && !keys.observeChange(item) {
				continue
			}
			if err := writeItem(output, item, isJSON); err != nil {
				return err
			}
		}
		if err := output.Flush(); err != nil {
			return err
		}
		if lag := view.Lag(); lag == ringkv.UnwatchedLag {
			return fmt.Errorf("%w: writes took the prefix past twice --max-bytes", ringkv.ErrViewFull)
		} else if (lag > maxHealthyLag) != isStale {
			isStale = !isStale
			fmt.Fprintln(stderr, "lag", lag.Round(time.Millisecond))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}
