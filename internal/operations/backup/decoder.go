package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/helmsgate/ringkv/internal/operations/admin"
)

// decoder reads a backup file page by page.
type decoder struct {
	// fileState describes the file through the last valid block but the trailer.
	fileState
	version uint16
	header  Header
	// hasCutID is set only in singleCutFormatVersion.
	hasCutID bool
	// round is that of the last page. It is zero in a file without rounds.
	round admin.ExportRound
	// pageStart describes the file before the last page.
	pageStart    fileState
	input        *bufio.Reader
	decompressor *zstd.Decoder
}

// newDecoder reads the header of a backup file.
func newDecoder(input io.Reader) (*decoder, error) {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, fmt.Errorf("create decompressor: %w", err)
	}
	d := &decoder{input: bufio.NewReader(input), decompressor: decompressor}
	prefix := make([]byte, len(magic)+2)
	length, err := io.ReadFull(d.input, prefix)
	if !strings.HasPrefix(magic, string(prefix[:min(length, len(magic))])) {
		return nil, fmt.Errorf("%w: the file does not start with %q", ErrFormat, magic)
	}
	if err != nil {
		return nil, d.wrapReadError(err)
	}
	d.version = binary.LittleEndian.Uint16(prefix[len(magic):])
	if d.version < oldestFormatVersion || d.version > formatVersion {
		return nil, fmt.Errorf("%w: the file has version %d, this binary reads versions %d to %d", ErrFormat, d.version, oldestFormatVersion, formatVersion)
	}
	d.offset, d.checksum = int64(len(prefix)), crc32.Checksum(prefix, castagnoliTable)
	payload, state, err := d.readBlock()
	if err != nil {
		return nil, err
	}
	headerBytes := 17
	if d.version == singleCutFormatVersion {
		headerBytes += 8 // It ends with the ID of its cut.
	}
	if payload[0] != kindHeader || len(payload) != headerBytes {
		return nil, d.newDamageError("expected the header block")
	}
	d.fileState, d.hasCutID = state, d.version == singleCutFormatVersion && binary.LittleEndian.Uint64(payload[17:]) != 0
	d.header = Header{ClusterID: binary.LittleEndian.Uint64(payload[1:]), Incarnation: binary.LittleEndian.Uint64(payload[9:])}
	return d, nil
}

func (d *decoder) newDamageError(reason string) error {
	return fmt.Errorf("%w: block at offset %d: %s", ErrDamaged, d.offset, reason)
}

func (d *decoder) wrapReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return d.newDamageError("unexpected end of file")
	}
	return err
}

// readBlock returns the next payload, which is not empty, and the state after its block.
func (d *decoder) readBlock() ([]byte, fileState, error) {
	var lengthField [4]byte
	if _, err := io.ReadFull(d.input, lengthField[:]); err != nil {
		return nil, fileState{}, d.wrapReadError(err)
	}
	length := binary.LittleEndian.Uint32(lengthField[:])
	if length == 0 || length > maxBlockBytes {
		return nil, fileState{}, d.newDamageError(fmt.Sprintf("length %d is outside 1 to %d", length, maxBlockBytes))
	}
	block := make([]byte, length+4)
	if _, err := io.ReadFull(d.input, block); err != nil {
		return nil, fileState{}, d.wrapReadError(err)
	}
	state := d.fileState
	state.offset += int64(len(lengthField) + len(block))
	state.checksum = crc32.Update(crc32.Update(d.checksum, castagnoliTable, lengthField[:]), castagnoliTable, block[:length])
	if state.checksum != binary.LittleEndian.Uint32(block[length:]) {
		return nil, fileState{}, d.newDamageError("checksum mismatch")
	}
	return block[:length], state, nil
}

// startRound decodes the body of a round's block, after which the file has state.
func (d *decoder) startRound(body []byte, state fileState) error {
	var round admin.ExportRound
	data, err := d.decompressor.DecodeAll(body, nil)
	if err == nil {
		err = json.Unmarshal(data, &round)
	}
	if err != nil {
		return d.newDamageError(err.Error())
	}
	state.roundCount++
	d.round, d.fileState = round, state
	return nil
}

// readPageAt reads again the page of file that had the pageStart start.
func (d *decoder) readPageAt(file io.ReaderAt, start fileState, byteCount int64) (page, error) {
	d.fileState = start
	d.input.Reset(io.NewSectionReader(file, start.offset, byteCount))
	return d.readPage()
}

// readPage returns the next page, or io.EOF after a valid trailer that ends the file.
func (d *decoder) readPage() (page, error) {
	payload, state, err := d.readBlock()
	for err == nil && payload[0] == kindRound {
		if err = d.startRound(payload[1:], state); err == nil {
			payload, state, err = d.readBlock()
		}
	}
	if err != nil {
		return page{}, err
	}
	switch kind, body := payload[0], payload[1:]; kind {
	case kindPage, kindChanges:
		data, err := d.decompressor.DecodeAll(body, nil)
		if err != nil {
			return page{}, d.newDamageError(err.Error())
		}
		result, isValid := decodePage(data, d.version)
		if !isValid {
			return page{}, d.newDamageError("malformed entries")
		}
		state.entryCount += result.countKeys()
		d.pageStart, d.fileState, result.hasOnlyChanges = d.fileState, state, kind == kindChanges
		return result, nil
	case kindTrailer:
		expected := binary.LittleEndian.AppendUint64(nil, d.entryCount)
		if d.version > singleCutFormatVersion {
			expected = binary.LittleEndian.AppendUint64(expected, d.roundCount)
		}
		if !bytes.Equal(body, expected) {
			return page{}, d.newDamageError(fmt.Sprintf("the trailer does not record the %d entries and %d rounds before it", d.entryCount, d.roundCount))
		}
		if _, err := d.input.ReadByte(); err != nil {
			return page{}, err
		}
		return page{}, d.newDamageError("bytes follow the trailer")
	default:
		return page{}, d.newDamageError(fmt.Sprintf("unexpected kind %d", kind))
	}
}
