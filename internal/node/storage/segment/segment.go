// Package segment manages the files that hold values: their live bytes, the pool of
// spare files and the reserve for a full disk, reads, and the choice of what to clean.
package segment

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
)

// The limits of a segment's size.
const (
	MinBytes = 512
	MaxBytes = 1 << 30
)

// ID is twice a log segment's number, or twice a data segment's number plus one.
// A log segment holds frames; a data segment holds only moved values.
type ID uint32

// The first ID of each kind.
const (
	FirstLogID  ID = 2
	FirstDataID ID = 3
)

// IDStep separates consecutive segments of one kind.
const IDStep = 2

// IsLog reports whether id identifies a log segment.
func (id ID) IsLog() bool { return id%IDStep == 0 }

// GetName returns the name of the segment's file.
func (id ID) GetName() string {
	if id.IsLog() {
		return fmt.Sprintf("%s%010d", datadir.LogPrefix, id/IDStep)
	}
	return fmt.Sprintf("%s%010d", datadir.DataPrefix, id/IDStep)
}

func parseName(name string) (ID, bool) {
	_, digits, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 10, 31)
	if err != nil || number == 0 {
		return 0, false
	}
	id := ID(number) * IDStep
	if strings.HasPrefix(name, datadir.DataPrefix) {
		id++
	}
	return id, id.GetName() == name
}

// Location is a segment ID and a byte offset. Zero means that there are no value bytes.
type Location uint64

// NewLocation returns the location of offset in the segment with id.
func NewLocation(id ID, offset int64) Location { return Location(id)<<32 | Location(offset) }

// GetSegmentID returns the segment of l.
func (l Location) GetSegmentID() ID { return ID(l >> 32) }

// GetOffset returns the byte offset of l in its segment.
func (l Location) GetOffset() int64 { return int64(uint32(l)) }

// Segment is one file of values.
type Segment struct {
	ID ID
	// File is nil until the segment gets one, and for a segment that recovery found only references to.
	File *datadir.File
	// FileBytes is the size of the file. UsedBytes is the size of the values that the cleaner
	// has assigned to a data segment since the start, and for any other segment FileBytes.
	FileBytes, UsedBytes int64
	LiveBytes            int64
	// LastEntry is the highest entry number in a log segment.
	LastEntry uint64
	// CreatedDuring is the log segment that was active when this segment was created.
	CreatedDuring ID
	// CleanAfter delays the cleaning of a segment with an unreadable value.
	CleanAfter time.Duration
	// HasUnreadableValue says that a read of a live value has failed since the start.
	HasUnreadableValue bool
	// HasBadBlock says that the disk has failed a read of the file since the start. The file is then not reused.
	HasBadBlock bool
	// IsWriting marks the active log segment and the data segment that the cleaner is filling.
	IsWriting bool

	// useCount counts the reads and writes that keep the file from being recycled.
	useCount int
	// releaseSequence is a frame at or after the last one that superseded a value here.
	releaseSequence uint64
	// position is the index of the segment in Table.list.
	position int
	// isReclaimable says that only live values and users keep the segment on the disk, and isEmptied that it is in Table.emptied.
	isReclaimable, isEmptied bool
}

// getGarbageBytes returns what cleaning the segment would free, or zero if it cannot be cleaned or needs no cleaning.
func (s *Segment) getGarbageBytes() int64 {
	// Below 1/16 of garbage, the padding of the copy could cancel the gain.
	if garbageBytes := s.UsedBytes - s.LiveBytes; s.isReclaimable && s.LiveBytes > 0 && garbageBytes > s.UsedBytes/16 {
		return garbageBytes
	}
	return 0
}

func (s *Segment) isSparse() bool { return s.LiveBytes <= s.UsedBytes/sparseDivisor }
