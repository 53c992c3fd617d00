package backup

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// readAheadBytes is the size of each sequential read of a backup. In a bucket, every read is a request.
const readAheadBytes = 16 << 20

// visitFilePages calls visit with each key of the backup once, in pages, each with how many bytes are read after it. It returns the last state.
func visitFilePages(ctx context.Context, file *io.SectionReader, visit func([]Entry, int64) error) (fileState, error) {
	// The decoder verifies that count when it reaches the trailer.
	var tail [12]byte
	_, tailError := file.ReadAt(tail[:], max(0, file.Size()-int64(len(tail))))
	input, err := newDecoder(bufio.NewReaderSize(file, int(min(readAheadBytes, file.Size()))))
	if err != nil {
		return fileState{}, err
	}
	if tailError != nil && !errors.Is(tailError, io.EOF) {
		return fileState{}, tailError
	}
	if input.version > singleCutFormatVersion && binary.LittleEndian.Uint64(tail[:]) > 1 {
		return mergeRounds(ctx, file, input, visit)
	}
	err = input.visitPages(ctx, func(read page) error {
		for index := range read.entries {
			resolveOwner(&read.entries[index], &input.round)
		}
		return visit(read.entries, input.offset)
	})
	return input.fileState, err
}

// visitPages calls visit with each remaining page, and checks the trailer.
func (d *decoder) visitPages(ctx context.Context, visit func(page) error) error {
	for ctx.Err() == nil {
		read, err := d.readPage()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(read)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func resolveOwner(entry *Entry, last *admin.ExportRound) {
	entry.applyAdoption(last.Adoptions[entry.Owner].ResolveOwner(record.Writer{Name: entry.Owner, Epoch: entry.ownerEpoch}))
	entry.ownerEpoch = 0
}

// pageLocation is where a page that has entries is in its file.
type pageLocation struct {
	firstPosition wire.ScanPosition
	start         fileState
	byteCount     int64
}

// roundCursor is at one entry of a round.
type roundCursor struct {
	// number counts the rounds from 1.
	number         uint64
	age, ttlMargin time.Duration
	// unread is in order, and follows entries, of which the first has position.
	unread   []pageLocation
	entries  []Entry
	position wire.ScanPosition
}

// roundMerger holds one page of each round.
type roundMerger struct {
	file  io.ReaderAt
	input *decoder
	// cursors has the lowest position first, and among equal ones the latest round.
	cursors *btree.BTreeG[*roundCursor]
	// copyNumbers has, for each slot, the last round that copied it. That hides the entries of earlier rounds.
	copyNumbers []uint64
	readBytes   int64
}

// mergeRounds is visitFilePages for several rounds. It reads the file twice.
func mergeRounds(ctx context.Context, file io.ReaderAt, input *decoder, visit func([]Entry, int64) error) (fileState, error) {
	m := &roundMerger{file: file, input: input, copyNumbers: make([]uint64, ring.SlotCount), cursors: btree.NewBTreeG(func(a, b *roundCursor) bool {
		order := a.position.Compare(b.position)
		return order < 0 || order == 0 && a.number > b.number
	})}
	cursors, err := m.indexPages(ctx)
	end, last := input.fileState, input.round
	for index := 0; err == nil && index < len(cursors); index++ {
		err = m.insertCursor(cursors[index])
	}
	var entries []Entry
	var previous *wire.ScanPosition
	for pageBytes := 0; err == nil && m.cursors.Len() > 0; {
		cursor, _ := m.cursors.PopMin()
		entry, position := cursor.entries[0], cursor.position
		isNewest := previous == nil || *previous != position
		if previous = &position; isNewest && cursor.number >= m.copyNumbers[position.Slot] && (!entry.IsAbsent || entry.Owner != "" || entry.isTombstone) {
			if resolveOwner(&entry, &last); entry.TTL > 0 {
				entry.TTL = max(entry.TTL-max(0, last.Age-cursor.age-cursor.ttlMargin), time.Nanosecond)
			}
			// A copy keeps one value from retaining its page.
			entry.Value = slices.Clone(entry.Value)
			entries, pageBytes = append(entries, entry), pageBytes+len(entry.Key)+len(entry.Value)
		}
		cursor.entries = cursor.entries[1:]
		if err = m.insertCursor(cursor); err == nil && (pageBytes >= targetPageBytes || len(entries) == maxPageEntries || m.cursors.Len() == 0) {
			if err = ctx.Err(); err == nil {
				err = visit(entries, m.readBytes)
			}
			entries, pageBytes = nil, 0
		}
	}
	return end, err
}

// indexPages reads the whole file, and returns a cursor before each round.
func (m *roundMerger) indexPages(ctx context.Context) (cursors []*roundCursor, err error) {
	input := m.input
	err = input.visitPages(ctx, func(read page) error {
		if len(cursors) == 0 || cursors[len(cursors)-1].number != input.roundCount {
			cursors = append(cursors, &roundCursor{number: input.roundCount, age: input.round.Age, ttlMargin: input.round.TTLMargin})
		}
		if cursor := cursors[len(cursors)-1]; len(read.entries) > 0 {
			cursor.unread = append(cursor.unread, pageLocation{read.interval.Start, input.pageStart, input.offset - input.pageStart.offset})
		}
		for _, copied := range cut.GetSpans(read.interval) {
			for slot := int(copied.First); !read.hasOnlyChanges && slot <= int(copied.Last); slot++ {
				m.copyNumbers[slot] = input.roundCount
			}
		}
		return nil
	})
	for _, cursor := range cursors {
		slices.SortFunc(cursor.unread, func(a, b pageLocation) int { return a.firstPosition.Compare(b.firstPosition) })
	}
	return cursors, err
}

// insertCursor adds cursor to m.cursors, unless it has no entry left.
func (m *roundMerger) insertCursor(cursor *roundCursor) error {
	for len(cursor.entries) == 0 {
		if len(cursor.unread) == 0 {
			return nil
		}
		next := cursor.unread[0]
		read, err := m.input.readPageAt(m.file, next.start, next.byteCount)
		if err != nil {
			return fmt.Errorf("read round %d again: %w", cursor.number, err)
		}
		cursor.entries, cursor.unread, m.readBytes = read.entries, cursor.unread[1:], m.readBytes+next.byteCount
	}
	cursor.position = wire.GetScanPosition(cursor.entries[0].Key)
	m.cursors.Set(cursor)
	return nil
}
