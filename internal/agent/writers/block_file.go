package writers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	// blockLifetime bounds the age of the blocks that a start inherits, since a key that has moved to another name is never acquired.
	blockLifetime = 24 * time.Hour
	// minCompactedLines is the number of outdated lines below which a blockFile is not rewritten.
	minCompactedLines = 1 << 16
	// blockLineFormat has the Unix time at which a key was added, or 0 for its removal.
	blockLineFormat = "%d %q\n"
)

// blockFile has the keys that the next writer of --writer must block, in the state directory. It is safe for concurrent use.
//
// A client can drop a transaction with RKV.SEND when the agent stops, and repeat the SET behind it. So a key is appended before its
// transaction is submitted, which needs no cluster. An append is not flushed: it outlasts the process, but not a crash of the machine.
//
// Only the goroutine of runAppends waits for the disk, and never with the mutex.
type blockFile struct {
	mutex  sync.Mutex
	path   string
	logger *slog.Logger
	// writer is nil until setWriter and after closeFile.
	writer  *ringkv.Writer
	entries map[string]*blockEntry
	// lineCount includes the lines of queued.
	lineCount int
	// running is nil unless runAppends runs, and queued unless an append waits for running.
	running, queued *blockAppend
	// hasFailed is set while the file may lack a line of a complete append. The next one then rewrites it.
	hasFailed bool
	// file is nil until the first append, and after a failure. It belongs to runAppends while that runs.
	file *os.File
}

// blockAppend is one write of a blockFile. Its success implies that the file has every earlier change too.
type blockAppend struct {
	lines []byte
	// isRewrite is set if lines replace the file.
	isRewrite bool
	startedAt time.Time
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

type blockEntry struct {
	addedAt int64
	// useCount counts the calls of addKeys with the key, and releaseCount those of their results.
	useCount, releaseCount int
	// commits has the Done channels of the commits that may be incomplete.
	commits []<-chan struct{}
}

func (e *blockEntry) removeCompleteCommits() {
	e.commits = slices.DeleteFunc(e.commits, func(done <-chan struct{}) bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	})
}

// loadKeys precedes every other call. It skips a line that a crash has cut off.
func (f *blockFile) loadKeys(path string, logger *slog.Logger) error {
	f.path, f.logger, f.entries = path, logger, map[string]*blockEntry{}
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for line := range bytes.Lines(contents) {
		f.lineCount++
		var (
			addedAt int64
			key     string
		)
		if _, err := fmt.Sscanf(string(line), blockLineFormat, &addedAt, &key); err != nil {
			continue
		}
		if delete(f.entries, key); time.Since(time.Unix(addedAt, 0)) < blockLifetime {
			f.entries[key] = &blockEntry{addedAt: addedAt}
		}
	}
	return nil
}

// setWriter blocks the keys in writer, which has had no write.
func (f *blockFile) setWriter(writer *ringkv.Writer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.writer = writer; len(f.entries) > 0 {
		client.GetTarget(writer).RefuseMail(slices.Collect(maps.Keys(f.entries)))
	}
}

// addKeys implements Shared.StoreBlocks.
func (f *blockFile) addKeys(keys []string) (release func(<-chan struct{})) {
	if len(keys) == 0 || f.path == "" {
		return func(<-chan struct{}) {}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var lines []byte
	entries, now := make([]*blockEntry, len(keys)), time.Now().Unix()
	for index, key := range keys {
		if f.entries[key] == nil {
			f.entries[key] = &blockEntry{}
		}
		if entries[index] = f.entries[key]; entries[index].addedAt != now {
			entries[index].addedAt, lines = now, fmt.Appendf(lines, blockLineFormat, now, key)
		}
		entries[index].useCount++
	}
	f.queueLines(lines)
	return func(commitDone <-chan struct{}) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, entry := range entries {
			entry.removeCompleteCommits()
			if entry.releaseCount++; commitDone != nil {
				entry.commits = append(entry.commits, commitDone)
			}
		}
	}
}

// removeEndedBlocks removes the keys that have no incomplete transaction, and refuse no write. It also retries a failed append.
func (f *blockFile) removeEndedBlocks(refusesRepetitions func(key string) bool) {
	useCounts := map[string]int{}
	f.mutex.Lock()
	f.queueLines(nil)
	writer := f.writer
	for key, entry := range f.entries {
		if entry.removeCompleteCommits(); entry.useCount == entry.releaseCount && len(entry.commits) == 0 {
			useCounts[key] = entry.useCount
		}
	}
	f.mutex.Unlock()
	if writer == nil || len(useCounts) == 0 {
		return
	}
	// An acquisition starts to refuse repetitions before it ends a block, so the blocks are read first.
	for _, key := range client.GetTarget(writer).FilterUnsettled(slices.Collect(maps.Keys(useCounts))) {
		delete(useCounts, key)
	}
	maps.DeleteFunc(useCounts, func(key string, _ int) bool { return refusesRepetitions(key) })
	// A writer that has stopped blocks no key of a failed commit.
	if writer.Err() != nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var lines []byte
	for key, useCount := range useCounts {
		if entry := f.entries[key]; f.writer == writer && entry != nil && entry.useCount == useCount {
			delete(f.entries, key)
			lines = fmt.Appendf(lines, blockLineFormat, 0, key)
		}
	}
	f.queueLines(lines)
}

func (f *blockFile) needsCompaction() bool { return f.lineCount > 2*len(f.entries)+minCompactedLines }

// queueLines needs the mutex, and follows the change of entries. Without lines, it only retries a failed append.
func (f *blockFile) queueLines(lines []byte) {
	if len(lines) == 0 && (!f.hasFailed || f.queued != nil) {
		return
	}
	if f.queued == nil {
		f.queued = &blockAppend{done: make(chan struct{})}
	}
	f.lineCount += bytes.Count(lines, []byte("\n"))
	if f.queued.lines = append(f.queued.lines, lines...); f.needsCompaction() {
		// That bounds the queue of a stalled disk.
		f.queued.lines, f.queued.isRewrite = nil, true
	}
	if f.running == nil {
		f.startQueuedAppend()
		go f.runAppends(f.running)
	}
}

// startQueuedAppend needs the mutex.
func (f *blockFile) startQueuedAppend() {
	next := f.queued
	if f.running, f.queued = next, nil; next == nil {
		return
	}
	if next.startedAt, next.isRewrite = time.Now(), next.isRewrite || f.hasFailed; next.isRewrite {
		next.lines, f.lineCount = nil, len(f.entries)
		for key, entry := range f.entries {
			next.lines = fmt.Appendf(next.lines, blockLineFormat, entry.addedAt, key)
		}
	}
}

// runAppends completes current, which is blockFile.running, and each append that is queued meanwhile.
func (f *blockFile) runAppends(current *blockAppend) {
	for current != nil {
		current.err = f.writeLines(current.lines, current.isRewrite)
		f.mutex.Lock()
		isFirstFailure := current.err != nil && !f.hasFailed
		f.hasFailed = current.err != nil
		f.startQueuedAppend()
		next := f.running
		f.mutex.Unlock()
		if isFirstFailure {
			f.logger.Warn("transactions with RKV.SEND are refused until --state-dir is writable", "path", f.path, "error", current.err)
		}
		close(current.done)
		current = next
	}
}

// writeLines appends lines, or if isRewrite is set replaces the file with them.
func (f *blockFile) writeLines(lines []byte, isRewrite bool) (err error) {
	if isRewrite {
		if f.file != nil {
			_ = f.file.Close() // Its contents are replaced.
			f.file = nil
		}
		if err := vfs.ReplaceFile(f.path, lines); err != nil {
			return err
		}
		lines = nil
	}
	if f.file == nil {
		if f.file, err = vfs.OpenPrivateFile(f.path, false); err != nil {
			return err
		}
		// The newline ends a line that a crash has cut off.
		lines = append([]byte("\n"), lines...)
		_, err = f.file.Seek(0, io.SeekEnd)
	}
	if err == nil {
		_, err = f.file.Write(lines)
	}
	if err != nil {
		err, f.file = errors.Join(err, f.file.Close()), nil
	}
	return err
}

// waitForAppends implements Shared.WaitForBlocks.
func (f *blockFile) waitForAppends(ctx context.Context, timeout time.Duration) error {
	f.mutex.Lock()
	f.queueLines(nil)
	running, last := f.running, cmp.Or(f.queued, f.running)
	f.mutex.Unlock()
	if running == nil {
		return nil
	}
	// So the transactions of a pipeline do not each wait for timeout.
	timer := time.NewTimer(timeout - time.Since(running.startedAt))
	defer timer.Stop()
	select {
	case <-last.done:
		return last.err
	case <-timer.C:
		return fmt.Errorf("the write of %s has exceeded --write-timeout of %v", f.path, timeout)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// closeFile follows every other call, retries a failed append, and flushes the file. The flush of the epoch file that follows covers their directory.
func (f *blockFile) closeFile() {
	if err := f.waitForAppends(context.Background(), math.MaxInt64); err != nil {
		f.logger.Warn("the next start may lack the blocks of failed transactions", "path", f.path, "error", err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.writer = nil; f.file == nil {
		return
	}
	if err := errors.Join(f.file.Sync(), f.file.Close()); err != nil {
		f.logger.Warn("a crash of the machine may end the blocks of failed transactions", "path", f.path, "error", err)
	}
	f.file = nil
}
