package main

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

const (
	shardCount         = 64
	parallelShardCount = 6
)

// batch is a part of a history.
type batch struct {
	Writes []*write
	Reads  []*read
	Calls  []call
}

type shard struct {
	file       *os.File
	compressor *gzip.Writer
	encoder    *gob.Encoder
}

// archive holds a history on disk, with its writes and reads sharded by key, so that a long run needs constant memory.
type archive struct {
	history *history
	// The last of shards holds the calls.
	shards        [shardCount + 1]shard
	outcomeCounts map[outcome]int
	readCount     int
	// featureCounts counts the saved writes of servers, by interface and by key prefix.
	featureCounts map[string]int
}

// getTag returns the {tag} of key, or else key.
func getTag(key string) string {
	if start, end := strings.IndexByte(key, '{'), strings.IndexByte(key, '}'); 0 <= start && start < end {
		return key[start:end]
	}
	return key
}

// getShardIndex keeps the keys of a commit together.
func getShardIndex(key string) uint32 { return crc32.ChecksumIEEE([]byte(getTag(key))) % shardCount }

func createArchive(h *history, directory string) *archive {
	requireNoError(os.MkdirAll(directory, 0o700))
	a := &archive{history: h, outcomeCounts: map[outcome]int{}, featureCounts: map[string]int{}}
	for index := range a.shards {
		file, err := os.Create(filepath.Join(directory, fmt.Sprintf("%d.gob.gz", index)))
		requireNoError(err)
		compressor, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
		requireNoError(err)
		a.shards[index] = shard{file, compressor, gob.NewEncoder(compressor)}
	}
	return a
}

// takeBatch removes and returns the writes, reads and calls that h holds.
func (h *history) takeBatch() (taken batch) {
	h.update(func() {
		taken = batch{h.writes, h.reads, h.calls}
		h.writes, h.reads, h.calls = nil, nil, nil
	})
	return taken
}

// flushHistory moves the history's writes, reads and calls to disk, in order.
func (a *archive) flushHistory() {
	taken := a.history.takeBatch()
	batches := [shardCount + 1]batch{shardCount: {Calls: taken.Calls}}
	for _, w := range taken.Writes {
		b := &batches[getShardIndex(w.Key)]
		b.Writes = append(b.Writes, w)
		a.outcomeCounts[w.Outcome]++
		if w.Outcome == outcomeSaved && w.CommitID != 0 {
			interfaceName, _, _ := strings.Cut(w.Client, "-")
			prefix, _, _ := strings.Cut(w.Key, "/")
			a.featureCounts[interfaceName]++
			a.featureCounts[prefix]++
			if w.isRelease() && w.TTL != 0 {
				a.featureCounts[interfaceName+"-ttl-release"]++
			}
		}
	}
	for _, r := range taken.Reads {
		b := &batches[getShardIndex(r.Key)]
		b.Reads = append(b.Reads, r)
	}
	a.readCount += len(taken.Reads)
	for index, b := range batches {
		requireNoError(a.shards[index].encoder.Encode(b))
	}
}

// describeCoverage shows how much the servers did. It follows checkShards.
func (a *archive) describeCoverage() string {
	return fmt.Sprintf("server-writes=%v adoptions=%d done=%d", a.featureCounts, len(a.history.writers.winners), len(a.history.writers.doneCalls))
}

// loadShard returns the history of one shard's keys. The shard's compressor must be closed.
func (a *archive) loadShard(index uint32) *history {
	file, err := os.Open(a.shards[index].file.Name())
	requireNoError(err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	requireNoError(err)
	h := &history{timeline: a.history.timeline}
	for decoder := gob.NewDecoder(decompressor); ; {
		var b batch
		if err = decoder.Decode(&b); errors.Is(err, io.EOF) {
			return h
		}
		requireNoError(err)
		h.writes, h.reads, h.calls = append(h.writes, b.Writes...), append(h.reads, b.Reads...), append(h.calls, b.Calls...)
	}
}

func (a *archive) visitShards(visit func(*history)) {
	var group sync.WaitGroup
	semaphore := make(chan struct{}, parallelShardCount)
	for index := range uint32(shardCount) {
		semaphore <- struct{}{}
		group.Go(func() {
			defer func() { <-semaphore }()
			visit(a.loadShard(index))
		})
	}
	group.Wait()
}

// checkShards ends the recording, and adds the violations of every shard to the history.
func (a *archive) checkShards() {
	a.flushHistory()
	for _, s := range a.shards {
		requireNoError(errors.Join(s.compressor.Close(), s.file.Close()))
	}
	summary := newHistory()
	a.visitShards(func(h *history) { summary.update(func() { summary.summarizeKeys(h) }) })
	a.history.lastSavedStarts, a.history.backupCut = summary.lastSavedStarts, summary.backupCut
	calls := a.loadShard(shardCount).calls
	a.history.update(func() { a.history.calls = append(calls, a.history.calls...) })
	a.history.writers = indexCalls(a.history.calls)
	checkCalls(a.history)
	a.visitShards(func(h *history) {
		checkHistory(h)
		a.history.update(func() { a.history.violations = append(a.history.violations, h.violations...) })
	})
}
