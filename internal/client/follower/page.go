package follower

import (
	"errors"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// ErrEndOfStream follows the last page of a Stream. It is not io.EOF, which the failure of a read can wrap.
var ErrEndOfStream = errors.New("the stream has no further cut")

// Stream reads the differences between the cuts of an archive.
type Stream interface {
	// ReadPage calls done on the loop, never before it returns. Only one call is in progress. The error at the end of the stream is ErrEndOfStream.
	ReadPage(done func(*Page, error))
	// Close may be followed by one call of done.
	Close()
}

// Page is a part of the difference that leads to Cut. It has all changes of each of its tags, unless there are too many.
type Page struct {
	Cut     *Cut
	Entries []Entry
	// StartCursor precedes Entries. EndCursor follows Cut, and is empty unless this is its last page.
	StartCursor, EndCursor string
	// Observations are those since the previous page, the oldest first.
	Observations []Observation
}

// Cut describes the primary at one cut.
type Cut struct {
	Sequence                         uint64
	LastWriterEpoch, FirstGeneration uint64
	Adoptions                        record.Adoptions
	RetiredNames                     []string
}

// Entry is the record of a key at a cut.
type Entry struct {
	Key     string
	Owner   record.Writer
	Lineage record.Lineage
	// Value holds the stored bytes, and is nil for an absent key.
	Value        []byte
	IsCompressed bool
	TTL          time.Duration
}

// writeEntries calls done once all entries are saved, or have failed. The entries of one tag are one commit, as far as that can hold them.
func (f *Follower) writeEntries(entries []Entry, done func(error)) {
	var firstError error
	remainingCount := 1
	handleResult := func(key string, err error) {
		if err != nil && firstError == nil {
			firstError = writeError{key, err}
		}
		if remainingCount--; remainingCount == 0 {
			// A Handler must not call the writer.
			f.config.Loop.Defer(func() { done(firstError) })
		}
	}
	for _, group := range groupEntries(entries) {
		onResult := func(result writer.Result) { handleResult(group[0].Key, result.Err) }
		members := make([]writer.Operation, len(group))
		for index, entry := range group {
			members[index] = writer.NewCopy(entry.Key, entry.Value, entry.IsCompressed, writer.Timer{TTL: entry.TTL}, entry.Owner, entry.Lineage, onResult)
		}
		remainingCount++
		if commit := (&writer.Operation{Handler: writer.HandlerFunc(onResult)}); len(members) == 1 {
			f.writer.Submit(&members[0])
		} else if err := commit.SetMembers(members); err != nil {
			onResult(writer.Result{Err: err})
		} else {
			f.writer.Submit(commit)
		}
	}
	handleResult("", nil)
}

// groupEntries divides entries by tag, and within the limits of a commit. A key without a tag is alone.
func groupEntries(entries []Entry) (groups [][]*Entry) {
	type openGroup struct{ index, byteCount int }
	openGroups := make(map[string]openGroup, len(entries))
	for index := range entries {
		entry := &entries[index]
		tag, byteCount := ring.GetTag(entry.Key), len(entry.Key)+len(entry.Value)
		open, exists := openGroups[tag]
		if tag == "" || !exists || len(groups[open.index]) == record.MaxCommitKeys || open.byteCount+byteCount > record.MaxCommitBytes {
			open, groups = openGroup{index: len(groups)}, append(groups, nil)
		}
		groups[open.index], openGroups[tag] = append(groups[open.index], entry), openGroup{open.index, open.byteCount + byteCount}
	}
	return groups
}
