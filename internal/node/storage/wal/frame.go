package wal

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
)

type FrameKind byte

const (
	// FrameLog holds the operations of one sync in a log segment.
	FrameLog FrameKind = iota + 1
	// FrameFooter repeats the operations of a log segment without the values.
	FrameFooter
	// FrameCheckpoint is one part of a checkpoint.
	FrameCheckpoint
	// FrameRoot starts a file, and is written once the frames that it describes are durable.
	FrameRoot
)

const (
	frameHeaderBytes = 48
	// maxFrameBytes bounds the memory that reading one frame takes.
	maxFrameBytes = 2 * segment.MaxBytes
	maxRootBytes  = 128
	// scanWindowBytes is the size of a sequential read during recovery.
	scanWindowBytes = 1 << 20
)

// FrameHeader precedes the values and the operations of a frame. A frame starts
// at a block boundary and is padded to one, so no write touches an earlier frame.
type FrameHeader struct {
	Kind FrameKind
	// FileID is a segment ID or a checkpoint number. It tells new frames from the
	// earlier contents of a reused file.
	FileID   uint32
	Offset   int64
	Sequence uint64
	// UndurableCount is the number of preceding frames that were still in flight.
	UndurableCount             uint8
	valueBytes, operationBytes int64
	bodyChecksum               uint64
	// operationChecksum has 48 bits. It is zero in a frame without values, and in every frame of release 0.4.
	operationChecksum uint64
}

func GetFrameBytes(d *datadir.Directory, bodyBytes int64) int64 {
	return datadir.AlignUp(frameHeaderBytes+bodyBytes, d.GetBlockBytes())
}

func GetRootBytes(d *datadir.Directory) int64 {
	return datadir.AlignUp(maxRootBytes, d.GetBlockBytes())
}

// WriteFrame encodes a frame that has no values, and passes it to write, with header.Offset.
func WriteFrame(d *datadir.Directory, header FrameHeader, operations []byte, write func([]byte, int64) error) error {
	return d.WithBuffer(GetFrameBytes(d, int64(len(operations))), func(buffer []byte) error {
		sealFrame(d, buffer, &header, operations)
		return write(buffer, header.Offset)
	})
}

// sealFrame completes buffer, which has the size of the frame and holds its values.
func sealFrame(d *datadir.Directory, buffer []byte, header *FrameHeader, operations []byte) {
	end := frameHeaderBytes + int(header.valueBytes)
	end += copy(buffer[end:], operations)
	clear(buffer[end:])
	binary.LittleEndian.PutUint64(buffer[8:], xxh3.Hash(buffer[frameHeaderBytes:end]))
	binary.LittleEndian.PutUint64(buffer[16:], header.Sequence)
	binary.LittleEndian.PutUint32(buffer[24:], header.FileID)
	binary.LittleEndian.PutUint32(buffer[28:], uint32(header.Offset))
	binary.LittleEndian.PutUint32(buffer[32:], uint32(header.valueBytes))
	binary.LittleEndian.PutUint32(buffer[36:], uint32(len(operations)))
	if header.valueBytes > 0 {
		header.operationChecksum = computeOperationChecksum(operations)
	}
	binary.LittleEndian.PutUint64(buffer[40:], uint64(header.Kind)|uint64(header.UndurableCount)<<8|header.operationChecksum<<16)
	binary.LittleEndian.PutUint64(buffer, xxh3.HashSeed(buffer[8:frameHeaderBytes], d.GetSalt()))
}

func computeOperationChecksum(operations []byte) uint64 { return xxh3.Hash(operations)>>16 | 1 }

// decodeFrameHeader decodes the block read at offset, and reports whether a frame starts there.
func decodeFrameHeader(d *datadir.Directory, block []byte, offset int64) (FrameHeader, bool) {
	header := FrameHeader{
		bodyChecksum: binary.LittleEndian.Uint64(block[8:]), Sequence: binary.LittleEndian.Uint64(block[16:]),
		FileID: binary.LittleEndian.Uint32(block[24:]), Offset: offset,
		valueBytes:     int64(binary.LittleEndian.Uint32(block[32:])),
		operationBytes: int64(binary.LittleEndian.Uint32(block[36:])),
		Kind:           FrameKind(block[40]), UndurableCount: block[41], operationChecksum: binary.LittleEndian.Uint64(block[40:]) >> 16,
	}
	return header, binary.LittleEndian.Uint32(block[28:]) == uint32(offset) &&
		binary.LittleEndian.Uint64(block) == xxh3.HashSeed(block[8:frameHeaderBytes], d.GetSalt()) &&
		header.valueBytes+header.operationBytes <= maxFrameBytes
}

// ScannedFrame is a frame with a valid header. Its operations are valid during the visit.
type ScannedFrame struct {
	FrameHeader
	Operations []byte
	EndOffset  int64
	IsIntact   bool
}

// HasIntactOperations reports whether at most the values of f are corrupt or torn.
func (f *ScannedFrame) HasIntactOperations() bool {
	return f.IsIntact || f.operationChecksum == computeOperationChecksum(f.Operations)
}

// FrameScanner reads the frames of one file at a time through a reused window.
type FrameScanner struct {
	Directory *datadir.Directory
	buffer    []byte
}

// ScanFrames visits the frames of kind that start from start to before end, and
// skips all other blocks. A fileID of zero matches any.
func (c *FrameScanner) ScanFrames(source *datadir.File, kind FrameKind, fileID uint32, start, end int64, visit func(*ScannedFrame)) error {
	d := c.Directory
	// window holds the bytes from offset on that were already read.
	var window []byte
	fillWindow := func(offset, size int64) error {
		if int64(len(window)) >= size {
			return nil
		}
		c.buffer = d.GrowBuffer(c.buffer, max(size, datadir.AlignUp(min(scanWindowBytes, end-offset), d.GetBlockBytes())))
		keptBytes := copy(c.buffer, window)
		window = c.buffer
		return source.ReadAt(window[keptBytes:], offset+int64(keptBytes))
	}
	for offset := start; offset < end; {
		size := d.GetBlockBytes()
		if err := fillWindow(offset, size); err != nil {
			return err
		}
		if header, isValid := decodeFrameHeader(d, window, offset); isValid && header.Kind == kind && (fileID == 0 || header.FileID == fileID) {
			size = GetFrameBytes(d, header.valueBytes+header.operationBytes)
			if err := fillWindow(offset, size); err != nil {
				return err
			}
			body := window[frameHeaderBytes : frameHeaderBytes+header.valueBytes+header.operationBytes]
			visit(&ScannedFrame{header, body[header.valueBytes:], offset + size, xxh3.Hash(body) == header.bodyChecksum})
		}
		window, offset = window[size:], offset+size
	}
	return nil
}

// Root describes a complete footer or checkpoint.
type Root struct {
	FileID uint32
	// Offset is the start of a footer or the end of a checkpoint.
	Offset int64
	// FirstSequence and NextSequence are the frames of a segment, or those that
	// must be replayed to make a checkpoint consistent. NextSequence is exclusive.
	FirstSequence, NextSequence uint64
	// Only a checkpoint has the remaining fields.
	FirstSegment         segment.ID
	Head                 uint64
	FrameCount, KeyCount uint64
}

// WriteRoot passes the frame of description to write.
func WriteRoot(d *datadir.Directory, description Root, write func(buffer []byte, offset int64) error) error {
	body := appendNumbers(nil, uint64(description.Offset), description.FirstSequence, description.NextSequence,
		uint64(description.FirstSegment), description.Head, description.FrameCount, description.KeyCount)
	return WriteFrame(d, FrameHeader{Kind: FrameRoot, FileID: description.FileID}, body, write)
}

// ReadRoot returns the root of source, with a zero fileID if it has no intact one.
func (c *FrameScanner) ReadRoot(source *datadir.File, fileID uint32) (result Root, err error) {
	err = c.ScanFrames(source, FrameRoot, fileID, 0, 1, func(frame *ScannedFrame) {
		fields := decoder{data: frame.Operations}
		decoded := Root{
			FileID: frame.FileID, Offset: int64(fields.readNumber(1 << 48)),
			FirstSequence: fields.readUint64(), NextSequence: fields.readUint64(),
			FirstSegment: segment.ID(fields.readNumber(1<<32 - 1)), Head: fields.readUint64(),
			FrameCount: fields.readUint64(), KeyCount: fields.readNumber(1 << 32),
		}
		if frame.IsIntact && !fields.isInvalid {
			result = decoded
		}
	})
	return result, err
}
