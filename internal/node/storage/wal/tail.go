package wal

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// The end of the log stays in memory, as a list of images. A value is copied once, into its frame in the last image.
// Frames are written from there, and recent values are read from there. See journal/decisions/log-tail.md.
//
// An image is reused once its frames are durable and the list exceeds its capacity. A slice of it is therefore valid
// only until the next append or the end of the running callback, unless a [Pin] holds it.

// MaxImageBytes bounds an image, and so a frame of small operations.
const MaxImageBytes = 8 << 20

// image holds consecutive frames of one segment, as they are on the disk.
type image struct {
	start  segment.Location
	buffer []byte
	// valueEnd is the offset in buffer after the last value.
	valueEnd int64
	// lastSequence is the last frame in buffer.
	lastSequence uint64
	pinCount     int
}

// Pin keeps the memory of a value from being reused. The zero Pin holds nothing.
// A Pin that is never released costs one allocation of an image.
type Pin struct{ held *image }

// Release ends the validity of the pinned value. It is idempotent.
func (p *Pin) Release() {
	if p.held != nil {
		p.held.pinCount--
		p.held = nil
	}
}

// logTail is the list of images.
type logTail struct {
	// images is in the order of the log.
	images []*image
	// imageBytes is the size of every image except one for a larger operation.
	imageBytes               int64
	usedBytes, capacityBytes int64
}

func (t *logTail) getLast() *image { return t.images[len(t.images)-1] }

// mayGrow leaves a margin, so that a capacity that varies a little does not free and allocate images in turn.
func (t *logTail) mayGrow() bool { return t.usedBytes+t.imageBytes*3/2 <= t.capacityBytes }

// findImage returns the image that holds the length bytes at location, or nil.
func (t *logTail) findImage(location segment.Location, length uint32) (found *image, offset int64) {
	if len(t.images) == 0 || location < t.images[0].start {
		return nil, 0
	}
	if found = t.getLast(); location < found.start {
		next, _ := slices.BinarySearchFunc(t.images, location+1, func(listed *image, target segment.Location) int { return cmp.Compare(listed.start, target) })
		found = t.images[next-1]
	}
	if offset = int64(location - found.start); offset+int64(length) > found.valueEnd {
		return nil, 0
	}
	return found, offset
}

// BorrowValue returns the length bytes at location, or nil if they are not in memory.
func (w *Writer) BorrowValue(location segment.Location, length uint32) []byte {
	found, offset := w.tail.findImage(location, length)
	if found == nil {
		return nil
	}
	return found.buffer[offset : offset+int64(length) : offset+int64(length)]
}

// PinValue is BorrowValue for a value that is not durable. The result is valid until the release of the Pin.
func (w *Writer) PinValue(location segment.Location, length uint32) ([]byte, Pin) {
	found, _ := w.tail.findImage(location, length)
	found.pinCount++
	return w.BorrowValue(location, length), Pin{found}
}

// IsDurable reports whether the value at location can be read from the disk.
func (w *Writer) IsDurable(location segment.Location) bool {
	first := w.open
	if len(w.queue) > 0 {
		first = w.queue[0]
	}
	return first == nil || !location.GetSegmentID().IsLog() || location < segment.NewLocation(first.segment.ID, first.header.Offset)
}

// GetTailBytes returns the memory of the images.
func (w *Writer) GetTailBytes() int64 { return w.tail.usedBytes }

// SetTailCapacity releases durable images, except the last, until the memory is within capacityBytes.
func (w *Writer) SetTailCapacity(capacityBytes int64) {
	for w.tail.capacityBytes = capacityBytes; w.tail.usedBytes > capacityBytes && w.canReleaseImage(); {
		w.releaseImage()
	}
}

func (w *Writer) canReleaseImage() bool {
	return len(w.tail.images) > 1 && w.tail.images[0].lastSequence <= w.durableSequence
}

// releaseImage removes the oldest image, and returns its buffer unless that is pinned.
func (w *Writer) releaseImage() []byte {
	t := &w.tail
	released := t.images[0]
	t.images, t.usedBytes = slices.Delete(t.images, 0, 1), t.usedBytes-int64(len(released.buffer))
	if released.pinCount > 0 {
		return nil
	}
	if invariant.IsEnabled {
		invariant.Overwrite(released.buffer[:released.valueEnd])
	}
	return released.buffer
}

// hasImageCapacity reports whether the last image can hold the active segment up to end.
func (w *Writer) hasImageCapacity(end int64) bool {
	if len(w.tail.images) == 0 {
		return false
	}
	last := w.tail.getLast()
	return last.start.GetSegmentID() == w.active.ID && end-last.start.GetOffset() <= int64(len(last.buffer))
}

// startImage adds an image of at least minBytes for the next frame.
func (w *Writer) startImage(minBytes int64) {
	t := &w.tail
	added := &image{start: segment.NewLocation(w.active.ID, w.offset), lastSequence: w.lastSequence + 1}
	t.images = append(t.images, added)
	if !t.mayGrow() && w.canReleaseImage() {
		added.buffer = w.releaseImage()
	}
	if size := max(minBytes, t.imageBytes); int64(len(added.buffer)) != size {
		added.buffer = vfs.NewBuffer(int(size), int(w.directory.GetBlockBytes()))
	}
	t.usedBytes += int64(len(added.buffer))
}
