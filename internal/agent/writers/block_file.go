package writers

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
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
type blockFile struct {
	mutex  sync.Mutex
	path   string
	logger *slog.Logger
	// writer is nil until setWriter and after closeFile, and file until the first change.
	writer    *ringkv.Writer
	file      *os.File
	entries   map[string]*blockEntry
	lineCount int
	// hasFailed is set while the file may lack a line.
	hasFailed bool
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
	f.appendLines(lines)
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

// removeEndedBlocks removes the keys that have no incomplete transaction, and refuse no write.
func (f *blockFile) removeEndedBlocks(refusesRepetitions func(key string) bool) {
	useCounts := map[string]int{}
	f.mutex.Lock()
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
	f.appendLines(lines)
}

// appendLines needs the mutex, and follows the change of entries. It only logs a failure, since a refused transaction would need its line too.
func (f *blockFile) appendLines(lines []byte) {
	if len(lines) == 0 {
		return
	}
	var err error
	if f.lineCount += bytes.Count(lines, []byte("\n")); f.file == nil || f.lineCount > 2*len(f.entries)+minCompactedLines {
		err = f.rewriteFile()
	} else if _, err = f.file.Write(lines); err != nil {
		err, f.file = errors.Join(err, f.file.Close()), nil
	}
	if err != nil && !f.hasFailed {
		f.logger.Warn("a restart may end the blocks of failed transactions", "path", f.path, "error", err)
	}
	f.hasFailed = err != nil
}

// rewriteFile needs the mutex. After a failure, file is nil.
func (f *blockFile) rewriteFile() error {
	if f.file != nil {
		_ = f.file.Close() // Its contents are replaced.
	}
	var lines []byte
	for key, entry := range f.entries {
		lines = fmt.Appendf(lines, blockLineFormat, entry.addedAt, key)
	}
	f.file, f.lineCount = nil, len(f.entries)
	if err := vfs.ReplaceFile(f.path, lines); err != nil {
		return err
	}
	file, err := vfs.OpenPrivateFile(f.path, false)
	if err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekEnd); err != nil {
		return errors.Join(err, file.Close())
	}
	f.file = file
	return nil
}

// closeFile flushes the file. The flush of the epoch file that follows covers their directory.
func (f *blockFile) closeFile() {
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
