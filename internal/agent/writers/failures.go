package writers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

const (
	// maxFlushReports bounds the reports of one writer. The oldest is dropped, and its failure then needs a new flush and number.
	maxFlushReports = 8192
	// maxReportNumber keeps a report's number exact in a language whose numbers are floating-point.
	maxReportNumber = 1<<53 - 1
)

// writerFailures holds the failures of one writer's RKV.SETASYNC commands, and the flush replies that have reported them.
//
// The agent cannot tell whether a client has read a reply. So each reported failure has a random number, and the connection's
// flushes fail until a client presents it. For example, a library discards "NOTOWNER ... RKV.FLUSH ACK 7" after a timeout:
// its caller never learns 7, and gets the failure from its next flush.
type writerFailures struct {
	client.FailureLog
	reportMutex sync.Mutex
	// reports has the first unacknowledged report of each cursor, oldest first. It outlives the connection, as with a command-line client.
	reports []flushReport
}

// flushReport is a flush reply to the connection of cursor, which covers the writes up to lastSequence.
type flushReport struct {
	number       uint64
	cursor       *client.FlushCursor
	lastSequence uint64
}

// reportFailures returns nil, or a failure among the complete writes up to lastSequence, with the number of the report of cursor.
func (f *writerFailures) reportFailures(cursor *client.FlushCursor, lastSequence uint64) error {
	err := cursor.ReportFailures(lastSequence)
	if err == nil {
		return nil
	}
	f.reportMutex.Lock()
	defer f.reportMutex.Unlock()
	// The cursor's report stays until it is acknowledged, so that concurrent flushes of a pool outdate no number.
	index := slices.IndexFunc(f.reports, func(report flushReport) bool { return report.cursor == cursor })
	if index < 0 {
		if len(f.reports) == maxFlushReports {
			f.reports = slices.Delete(f.reports, 0, 1)
		}
		index, f.reports = len(f.reports), append(f.reports, flushReport{1 + rand.Uint64N(maxReportNumber), cursor, lastSequence})
	}
	return fmt.Errorf("%w; flushes fail until RKV.FLUSH ACK %d", err, f.reports[index].number)
}

// acknowledgeReport settles the failures of a report for its own connection, and for the connection of cursor, which a pool may have chosen instead.
// An unknown number settles nothing.
func (f *writerFailures) acknowledgeReport(number uint64, cursor *client.FlushCursor) {
	f.reportMutex.Lock()
	defer f.reportMutex.Unlock()
	if index := slices.IndexFunc(f.reports, func(report flushReport) bool { return report.number == number }); index >= 0 {
		f.reports[index].cursor.SettleFailures(f.reports[index].lastSequence)
		cursor.SettleFailures(f.reports[index].lastSequence)
		f.reports = slices.Delete(f.reports, index, index+1)
	}
}

// waitForWrites returns nil once the earlier writes of writer are saved or have failed.
func waitForWrites(ctx context.Context, writer *ringkv.Writer) error {
	access := client.GetTarget(writer)
	return access.FlushCursor(ctx, access.NewCursor())
}

// findUnsettledFailure returns, without waiting, what a new connection's flush would find in failures.
// writer is nil, or the writer of those writes, and then an incomplete write counts as a failure too.
func findUnsettledFailure(writer *ringkv.Writer, failures *writerFailures) (err error) {
	if writer != nil {
		ctx, cancel := context.WithTimeout(context.Background(), 0)
		defer cancel()
		err = waitForWrites(ctx, writer)
	}
	if unsettled := failures.ListUnsettled(); len(unsettled) > 0 {
		return unsettled[0].Err
	}
	return err
}
