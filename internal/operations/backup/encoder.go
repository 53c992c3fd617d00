package backup

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/helmsgate/ringkv/internal/operations/admin"
)

// fileState describes a prefix of a backup file that ends at a block boundary.
type fileState struct {
	offset   int64
	checksum uint32
	// entryCount includes the entries that a later round replaces, and no tombstones.
	entryCount, roundCount uint64
}

// encoder appends blocks to a backup file. writePage is safe for concurrent use.
type encoder struct {
	compressor *zstd.Encoder
	// buffers holds *pageBuffers, which are reused from page to page.
	buffers sync.Pool

	// mutex guards the rest during writePage.
	mutex sync.Mutex
	fileState
	output      io.Writer
	blockBuffer []byte
	// failure is the first write error. Nothing may follow a partial block.
	failure error
}

type pageBuffers struct {
	encoded, compressed []byte
}

// newEncoder returns an encoder that continues the file described by state.
func newEncoder(output io.Writer, state fileState) (*encoder, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, fmt.Errorf("create compressor: %w", err)
	}
	return &encoder{fileState: state, output: output, compressor: compressor, buffers: sync.Pool{New: func() any { return new(pageBuffers) }}}, nil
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
	var body []byte
	for _, field := range []uint64{header.ClusterID, header.Incarnation} {
		body = binary.LittleEndian.AppendUint64(body, field)
	}
	return e.writeBlock(binary.LittleEndian.AppendUint16([]byte(magic), formatVersion), kindHeader, body)
}

func (e *encoder) writeRound(round admin.ExportRound) error {
	body, err := json.Marshal(round)
	if err != nil {
		return err
	}
	e.roundCount++
	return e.writeBlock(nil, kindRound, e.compressor.EncodeAll(body, nil))
}

func (e *encoder) writePage(source page) error {
	buffers := e.buffers.Get().(*pageBuffers)
	defer e.buffers.Put(buffers)
	buffers.encoded = appendPage(buffers.encoded[:0], source)
	buffers.compressed = e.compressor.EncodeAll(buffers.encoded, buffers.compressed[:0])
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.failure == nil {
		e.entryCount += source.countKeys()
		kind := kindPage
		if source.hasOnlyChanges {
			kind = kindChanges
		}
		e.failure = e.writeBlock(nil, kind, buffers.compressed)
	}
	return e.failure
}

func (e *encoder) writeTrailer() error {
	return e.writeBlock(nil, kindTrailer, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, e.entryCount), e.roundCount))
}
