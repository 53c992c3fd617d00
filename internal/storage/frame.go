package storage

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

type frameKind byte

const (
	// frameCommit is one group commit in a log segment.
	frameCommit frameKind = iota + 1
	// frameFooter repeats the operations of a log segment without the values.
	frameFooter
	// frameCheckpoint is one part of a checkpoint.
	frameCheckpoint
	// frameRoot starts a file, and is written once the frames that it describes are durable.
	frameRoot
)

const (
	frameHeaderBytes = 48
	// maxFrameBytes bounds the memory that reading one frame takes.
	maxFrameBytes = 2 * maxSegmentBytes
	maxRootBytes  = 128
	// scanWindowBytes is the size of a sequential read during recovery.
	scanWindowBytes = 1 << 20
)

// frameHeader precedes the values and the operations of a frame. A frame starts
// at a block boundary and is padded to one, so no write touches an earlier frame.
type frameHeader struct {
	kind frameKind
	// fileID is a segment ID or a checkpoint number. It tells new frames from the
	// earlier contents of a reused file.
	fileID   uint32
	offset   int64
	sequence uint64
	// undurableCount is the number of preceding commits that were still in flight.
	undurableCount             uint8
	valueBytes, operationBytes int64
	bodyChecksum               uint64
}

func (d *directory) getFrameBytes(bodyBytes int64) int64 {
	return alignUp(frameHeaderBytes+bodyBytes, d.blockBytes)
}

func (d *directory) getRootBytes() int64 { return alignUp(maxRootBytes, d.blockBytes) }

// writeFrame encodes a frame and passes it to write, with header.offset.
func (d *directory) writeFrame(header frameHeader, values [][]byte, operations []byte, write func([]byte, int64) error) error {
	return d.withBuffer(d.getFrameBytes(header.valueBytes+int64(len(operations))), func(buffer []byte) error {
		end := frameHeaderBytes
		for _, value := range values {
			end += copy(buffer[end:], value)
		}
		end += copy(buffer[end:], operations)
		clear(buffer[end:])
		binary.LittleEndian.PutUint64(buffer[8:], xxh3.Hash(buffer[frameHeaderBytes:end]))
		binary.LittleEndian.PutUint64(buffer[16:], header.sequence)
		binary.LittleEndian.PutUint32(buffer[24:], header.fileID)
		binary.LittleEndian.PutUint32(buffer[28:], uint32(header.offset))
		binary.LittleEndian.PutUint32(buffer[32:], uint32(header.valueBytes))
		binary.LittleEndian.PutUint32(buffer[36:], uint32(len(operations)))
		binary.LittleEndian.PutUint64(buffer[40:], uint64(header.kind)|uint64(header.undurableCount)<<8)
		binary.LittleEndian.PutUint64(buffer, xxh3.HashSeed(buffer[8:frameHeaderBytes], d.salt))
		return write(buffer, header.offset)
	})
}

// decodeFrameHeader decodes the block read at offset, and reports whether a frame starts there.
func (d *directory) decodeFrameHeader(block []byte, offset int64) (frameHeader, bool) {
	header := frameHeader{
		bodyChecksum: binary.LittleEndian.Uint64(block[8:]), sequence: binary.LittleEndian.Uint64(block[16:]),
		fileID: binary.LittleEndian.Uint32(block[24:]), offset: offset,
		valueBytes:     int64(binary.LittleEndian.Uint32(block[32:])),
		operationBytes: int64(binary.LittleEndian.Uint32(block[36:])),
		kind:           frameKind(block[40]), undurableCount: block[41],
	}
	return header, binary.LittleEndian.Uint32(block[28:]) == uint32(offset) &&
		binary.LittleEndian.Uint64(block) == xxh3.HashSeed(block[8:frameHeaderBytes], d.salt) &&
		header.valueBytes+header.operationBytes <= maxFrameBytes
}

// scannedFrame is a frame with a valid header. Its operations are valid during the visit.
type scannedFrame struct {
	frameHeader
	operations []byte
	endOffset  int64
	isIntact   bool
}

// frameScanner reads the frames of one file at a time through a reused window.
type frameScanner struct {
	directory *directory
	buffer    []byte
}

// scanFrames visits the frames of kind that start from start to before end, and
// skips all other blocks. A fileID of zero matches any.
func (c *frameScanner) scanFrames(source *file, kind frameKind, fileID uint32, start, end int64, visit func(*scannedFrame)) error {
	d := c.directory
	// window holds the bytes from offset on that were already read.
	var window []byte
	fillWindow := func(offset, size int64) error {
		if int64(len(window)) >= size {
			return nil
		}
		c.buffer = d.growBuffer(c.buffer, max(size, alignUp(min(scanWindowBytes, end-offset), d.blockBytes)))
		keptBytes := copy(c.buffer, window)
		window = c.buffer
		return source.ReadAt(window[keptBytes:], offset+int64(keptBytes))
	}
	for offset := start; offset < end; {
		size := d.blockBytes
		if err := fillWindow(offset, size); err != nil {
			return err
		}
		if header, isValid := d.decodeFrameHeader(window, offset); isValid && header.kind == kind && (fileID == 0 || header.fileID == fileID) {
			size = d.getFrameBytes(header.valueBytes + header.operationBytes)
			if err := fillWindow(offset, size); err != nil {
				return err
			}
			body := window[frameHeaderBytes : frameHeaderBytes+header.valueBytes+header.operationBytes]
			visit(&scannedFrame{header, body[header.valueBytes:], offset + size, xxh3.Hash(body) == header.bodyChecksum})
		}
		window, offset = window[size:], offset+size
	}
	return nil
}

// root describes a complete footer or checkpoint.
type root struct {
	fileID uint32
	// offset is the start of a footer or the end of a checkpoint.
	offset int64
	// firstSequence and nextSequence are the commits of a segment, or those that
	// must be replayed to make a checkpoint consistent. nextSequence is exclusive.
	firstSequence, nextSequence uint64
	// The remaining fields are those of a checkpoint.
	firstSegment         segmentID
	head                 uint64
	frameCount, keyCount uint64
}

// writeRoot durably writes description. The frames that it describes must be durable.
func (d *directory) writeRoot(target *file, description root) error {
	body := appendNumbers(nil, uint64(description.offset), description.firstSequence, description.nextSequence,
		uint64(description.firstSegment), description.head, description.frameCount, description.keyCount)
	return d.writeFrame(frameHeader{kind: frameRoot, fileID: description.fileID}, nil, body, target.WriteDurableAt)
}

// readRoot returns the root of source, with a zero fileID if it has no intact one.
func (c *frameScanner) readRoot(source *file, fileID uint32) (result root, err error) {
	err = c.scanFrames(source, frameRoot, fileID, 0, 1, func(frame *scannedFrame) {
		fields := decoder{data: frame.operations}
		decoded := root{
			fileID: frame.fileID, offset: int64(fields.readNumber(1 << 48)),
			firstSequence: fields.readUint64(), nextSequence: fields.readUint64(),
			firstSegment: segmentID(fields.readNumber(1<<32 - 1)), head: fields.readUint64(),
			frameCount: fields.readUint64(), keyCount: fields.readNumber(1 << 32),
		}
		if frame.isIntact && !fields.isInvalid {
			result = decoded
		}
	})
	return result, err
}
