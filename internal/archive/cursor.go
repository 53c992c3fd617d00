package archive

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

var (
	// ErrCursorExpired reports a cursor whose following changes the archive no longer has.
	ErrCursorExpired = errors.New("the cursor has expired")
	// ErrCursorInvalid reports a cursor that is malformed, or belongs to another archive, history or selection.
	ErrCursorInvalid = errors.New("the cursor is invalid")
)

// cutReference identifies a cut. Its zero value is the empty state before the first.
type cutReference struct{ sequence, id uint64 }

func (c Cut) getReference() cutReference { return cutReference{c.Sequence, c.ID} }

// cursor is a position in the changes of an archive.
type cursor struct {
	archiveID, incarnation uint64
	// selectionHash identifies the keys of which the consumer has the changes.
	selectionHash uint64
	// complete is the last cut whose changes the consumer has.
	complete cutReference
	// It also has the changes of the batch that ends at partial, before the key nextKey in the slot nextSlot.
	partial  cutReference
	nextSlot uint64
	nextKey  string
}

// cursorPrefix is a version. It also keeps a cursor from looking like a flag.
const cursorPrefix = "c1"

func (c *cursor) listIntegers() []*uint64 {
	return []*uint64{&c.archiveID, &c.incarnation, &c.selectionHash, &c.complete.sequence, &c.complete.id, &c.partial.sequence, &c.partial.id, &c.nextSlot}
}

func (c cursor) String() string {
	var data []byte
	for _, field := range c.listIntegers() {
		data = binary.AppendUvarint(data, *field)
	}
	data = append(data, c.nextKey...)
	return cursorPrefix + base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, record.ComputeChecksum(data)))
}

func hashSelection(selection Selection) uint64 {
	start, end := selection.Interval.Start, selection.Interval.End
	return xxh3.HashString(fmt.Sprintf("%q %d %q %d %q", selection.Prefix, start.Slot, start.Key, end.Slot, end.Key))
}

// CheckCursor returns an ErrCursorInvalid unless text is empty, or a cursor of a for selection. It makes no request.
func (a *Archive) CheckCursor(text string, selection Selection) error {
	_, err := a.parseCursor(text, selection)
	return err
}

// GetStartedSequence returns the cut of the batch that the cursor text is within, or zero if it is between two batches.
func (a *Archive) GetStartedSequence(text string, selection Selection) (uint64, error) {
	parsed, err := a.parseCursor(text, selection)
	return parsed.partial.sequence, err
}

// OpenStateAtCursor opens the last cut whose changes the cursor text has. It returns an ErrCursorInvalid if a has another cut of that number.
func (a *Archive) OpenStateAtCursor(ctx context.Context, text string) (*State, error) {
	parsed, err := a.decodeCursor(text)
	if err != nil {
		return nil, err
	}
	state, err := a.OpenState(ctx, parsed.complete.sequence)
	if err == nil && state.GetCut().getReference() != parsed.complete {
		return nil, fmt.Errorf("%w: the archive has another cut %d than the cursor", ErrCursorInvalid, parsed.complete.sequence)
	}
	return state, err
}

// parseCursor accepts the empty text as the position before all keys.
func (a *Archive) parseCursor(text string, selection Selection) (parsed cursor, err error) {
	if text == "" {
		return cursor{archiveID: a.descriptor.ID, selectionHash: hashSelection(selection)}, nil
	}
	if parsed, err = a.decodeCursor(text); err != nil {
		return cursor{}, err
	}
	if parsed.selectionHash != hashSelection(selection) {
		return cursor{}, fmt.Errorf("%w: it was made for another prefix or partition, and would miss the earlier changes of these keys; start without a cursor", ErrCursorInvalid)
	}
	return parsed, nil
}

func (a *Archive) decodeCursor(text string) (parsed cursor, err error) {
	encoded, hasPrefix := strings.CutPrefix(text, cursorPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	bodyLength := len(data) - 4
	if !hasPrefix || err != nil || bodyLength < 0 || record.ComputeChecksum(data[:bodyLength]) != binary.LittleEndian.Uint32(data[bodyLength:]) {
		return cursor{}, fmt.Errorf("%w: %.40q is malformed", ErrCursorInvalid, text)
	}
	decoder := datafile.FieldDecoder{Data: data[:bodyLength]}
	for _, field := range parsed.listIntegers() {
		*field = decoder.ReadInteger(1<<64 - 1)
	}
	if parsed.nextKey = string(decoder.Data); decoder.IsInvalid || parsed.archiveID != a.descriptor.ID {
		return cursor{}, fmt.Errorf("%w: it belongs to another archive", ErrCursorInvalid)
	}
	return parsed, nil
}

// HasBaseBetween reports whether the cursor older will expire before the cursor newer, since a base separates them.
func (a *Archive) HasBaseBetween(ctx context.Context, older, newer string) (bool, error) {
	first, firstErr := a.decodeCursor(older)
	last, lastErr := a.decodeCursor(newer)
	if err := errors.Join(firstErr, lastErr); err != nil {
		return false, err
	}
	bases, err := a.listRuns(ctx, baseLevel, -1)
	return findLastUpTo(bases, last.complete.sequence) > first.complete.sequence, err
}
