package backup

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/zstd"
)

// fileState describes a prefix of a backup file that ends at a block boundary.
type fileState struct {
	offset     int64
	checksum   uint32
	entryCount uint64
}

// encoder appends blocks to a backup file.
type encoder struct {
	fileState
	output     io.Writer
	compressor *zstd.Encoder
	// The buffers are reused from block to block.
	pageBuffer, compressedBuffer, blockBuffer []byte
}

// newEncoder returns an encoder that continues the file described by state.
func newEncoder(output io.Writer, state fileState) (*encoder, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, fmt.Errorf("create compressor: %w", err)
	}
	return &encoder{fileState: state, output: output, compressor: compressor}, nil
}

// writeBlock writes prefix and then one block.
func (e *encoder) writeBlock(prefix []byte, kind byte, body []byte) error {
	block := binary.LittleEndian.AppendUint32(append(e.blockBuffer[:0], prefix...), uint32(1+len(body)))
	block = append(append(block, kind), body...)
	e.checksum = crc32.Update(e.checksum, castagnoliTable, block)
	e.blockBuffer = binary.LittleEndian.AppendUint32(block, e.checksum)
	written, err := e.output.Write(e.blockBuffer)
	e.offset += int64(written)
	return err
}

func (e *encoder) writeHeader(header Header) error {
	prefix := binary.LittleEndian.AppendUint16([]byte(magic), formatVersion)
	body := binary.LittleEndian.AppendUint64(nil, header.ClusterID)
	return e.writeBlock(prefix, kindHeader, binary.LittleEndian.AppendUint64(body, header.Incarnation))
}

func (e *encoder) writePage(source page) error {
	e.entryCount += uint64(len(source.entries))
	e.pageBuffer = appendPage(e.pageBuffer[:0], source)
	e.compressedBuffer = e.compressor.EncodeAll(e.pageBuffer, e.compressedBuffer[:0])
	return e.writeBlock(nil, kindPage, e.compressedBuffer)
}

func (e *encoder) writeTrailer() error {
	return e.writeBlock(nil, kindTrailer, binary.LittleEndian.AppendUint64(nil, e.entryCount))
}
