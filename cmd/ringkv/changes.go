package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/ringkvarchive"
)

// changeJSON is one line of "ringkv changes". Its lag is the age of the cut.
type changeJSON struct {
	itemJSON
	TTLMilliseconds float64              `json:"ttl_ms,omitzero"`
	IsEphemeral     bool                 `json:"ephemeral,omitzero"`
	Time            time.Time            `json:"time"`
	EndsCut         bool                 `json:"ends_cut"`
	Cursor          ringkvarchive.Cursor `json:"cursor"`
}

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes URL",
		Short: "Print all keys of an archive and then their changes, as JSON lines",
		Long: `Print all keys at the newest cut of an archive, or the changes after a cursor, as JSON lines.
A key appears once for each cut in which it changed, with its newest value. Each line has
the cursor that continues after it, and "ends_cut" marks the lines that complete a cut.`,
		Args: requireArguments(1, 1),
	}
	var config ringkvarchive.ChangesConfig
	flags := command.Flags()
	after := flags.String("after", "", "continue after the line with this `CURSOR`")
	startTime := flags.String("start-time", latestTime, "without a cursor, start with all keys at the restore point of `TIME` (RFC 3339)")
	flags.StringVar(&config.Prefix, "prefix", "", "print only the keys that start with `PREFIX`")
	follows := flags.Bool("follow", false, "wait for new cuts until SIGINT or SIGTERM, instead of ending at the newest")
	flags.IntVar(&config.Partition, "partition", 0, "print only the partition with this `INDEX`, from 0")
	flags.IntVar(&config.PartitionCount, "partition-count", 1, "`NUMBER` of partitions")
	flags.Uint64Var(&config.Incarnation, "incarnation", 0, "continue past the recovery that started this `INCARNATION`, which may delete keys and undo writes")
	ignoreClusterFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		trimPadding(&arguments[0], after)
		if config.StartTime, err = parsePointTime("start-time", *startTime); err != nil {
			return err
		}
		config.After, config.EndsAtNewestCut = ringkvarchive.Cursor(*after), !*follows
		err = printArchivedChanges(command.Context(), arguments[0], config)
		if recovered, isRecovered := errors.AsType[*ringkvarchive.RecoveredError](err); isRecovered {
			return fmt.Errorf("%w: the next changes may delete keys and undo writes; --incarnation %d continues", err, recovered.Incarnation)
		} else if errors.Is(err, ringkvarchive.ErrCursorExpired) {
			return fmt.Errorf("%w: start again without --after, and replace all that was read", err)
		} else if *follows && command.Context().Err() != nil {
			return nil
		}
		return err
	}
	return command
}

func printArchivedChanges(ctx context.Context, url string, config ringkvarchive.ChangesConfig) error {
	source, err := ringkvarchive.Open(ctx, url)
	if err != nil {
		return err
	}
	core, err := archive.Open(ctx, url)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(os.Stdout)
	printer := changePrinter{core: core, encoder: json.NewEncoder(printable.NewWriter(output)), cursor: config.After}
	for batch, err := range source.Changes(ctx, config) {
		if err == nil {
			err = errors.Join(printer.printBatch(ctx, batch), output.Flush())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A changePrinter lists the bases at empty batches whose cuts are an eighth of their age apart, within these bounds.
// So a consumer that is far behind makes few requests, and still checks at the end of its run.
const minBaseCheckInterval, maxBaseCheckInterval = time.Second, 30 * time.Second

// changePrinter prints batches, and keeps the cursor of its consumer from expiring while no key changes.
type changePrinter struct {
	core    *archive.Archive
	encoder *json.Encoder
	// cursor is the last that the consumer has.
	cursor ringkvarchive.Cursor
	// checkedCutTime is the time of the last batch at which the bases were listed.
	checkedCutTime time.Time
}

// needsCursor reports whether the empty batch must give the consumer its cursor.
func (p *changePrinter) needsCursor(ctx context.Context, batch ringkvarchive.Batch) (bool, error) {
	checkInterval := min(max(time.Since(batch.Time)/8, minBaseCheckInterval), maxBaseCheckInterval)
	// A consumer without a cursor has no key either, and starts again with a snapshot.
	if p.cursor == "" || batch.Time.Sub(p.checkedCutTime).Abs() < checkInterval {
		return false, nil
	}
	p.checkedCutTime = batch.Time
	return p.core.HasBaseBetween(ctx, string(p.cursor), string(batch.Cursor))
}

// printBatch holds each line back until it knows whether another follows.
func (p *changePrinter) printBatch(ctx context.Context, batch ringkvarchive.Batch) error {
	var line changeJSON
	for change, err := range batch.All() {
		if line.Cursor != "" {
			err = errors.Join(err, p.encoder.Encode(line))
		}
		if err != nil {
			return err
		}
		line = changeJSON{
			itemJSON: newItemJSON(ringkv.Item{
				Key: change.Key, Value: change.Value, Found: !change.IsDeleted, Version: change.Version, Owner: change.Owner, Lag: max(time.Since(batch.Time), 0),
			}),
			TTLMilliseconds: float64(change.TTL) / float64(time.Millisecond), IsEphemeral: change.IsEphemeral, Time: batch.Time, Cursor: batch.GetCursorAfter(change),
		}
	}
	if line.Cursor == "" {
		if needsCursor, err := p.needsCursor(ctx, batch); !needsCursor || err != nil {
			return err
		}
		// No archive has this key, and every consumer accepts the delete of a key that it never saw.
		line = changeJSON{itemJSON: newItemJSON(ringkv.Item{Key: archive.LastCutKey, Lag: max(time.Since(batch.Time), 0)}), Time: batch.Time}
	}
	line.Cursor, line.EndsCut, p.cursor = batch.Cursor, true, batch.Cursor
	return p.encoder.Encode(line)
}
