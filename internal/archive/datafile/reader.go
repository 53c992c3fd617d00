package datafile

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxWholeFileBytes is the size up to which one request for the whole file is faster than three for its parts.
	maxWholeFileBytes = 256 << 10
	minReadBytes      = 64 << 10
)

// extent is the bytes of a file from start, inclusive, to end, exclusive.
type extent struct{ start, end int64 }

type page struct {
	firstPosition   wire.ScanPosition
	headers, values extent
}

// section reads ascending blocks of one section of a file. It reads further ahead while they are consecutive.
type section struct {
	// end is the end offset of the last block which can be needed.
	end      int64
	buffered extent
	buffer   []byte
}

// getBytes returns block, which is buffered.
func (s *section) getBytes(block extent) []byte {
	return s.buffer[block.start-s.buffered.start : block.end-s.buffered.start]
}

// fileReader iterates over the entries that one file has in an interval.
type fileReader struct {
	bucket bucket.Bucket
	file   File
	// A read that does not continue the previous one has firstReadBytes.
	firstReadBytes, maxReadBytes int64

	// pages starts with the present one.
	pages           []page
	headers, values section
	// decoder has the remaining headers of the present page, and pageValues its values once they were needed.
	decoder                  FieldDecoder
	pageValues               []byte
	valueOffset, valueLength int
	// lineages has those of the remaining headers, and is nil if the page has none.
	lineages []byte
}

// FileError is an ErrDamaged of the data file Name.
type FileError struct {
	Name  string
	cause error
}

func (e *FileError) Error() string {
	return fmt.Sprintf("%v: object %s: %v", ErrDamaged, e.Name, e.cause)
}

func (e *FileError) Unwrap() []error { return []error{ErrDamaged, e.cause} }

func (r *fileReader) newDamageError(cause error) error { return &FileError{r.file.Name, cause} }

// CheckIndex returns a FileError unless source has file, with its whole length and its index.
func CheckIndex(ctx context.Context, source bucket.Bucket, file File) error {
	reader := fileReader{bucket: source, file: file}
	block, err := reader.readExtent(ctx, extent{file.Bytes - file.IndexBytes, file.Bytes})
	if err != nil {
		return err
	}
	if _, err = reader.decodeIndex(block); err != nil {
		return reader.newDamageError(err)
	}
	return nil
}

func (r *fileReader) readExtent(ctx context.Context, target extent) ([]byte, error) {
	data, err := r.bucket.ReadRange(ctx, r.file.Name, target.start, target.end-target.start)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrTruncated) {
		return nil, r.newDamageError(err)
	}
	return data, err
}

// open selects the pages that overlap interval, and reads the headers of the first.
func (r *fileReader) open(ctx context.Context, interval wire.ScanInterval) error {
	tail := extent{end: r.file.Bytes}
	if r.file.Bytes > maxWholeFileBytes {
		tail.start = r.file.Bytes - r.file.IndexBytes
	}
	data, err := r.readExtent(ctx, tail)
	if err != nil {
		return err
	}
	pages, err := r.decodeIndex(data[int64(len(data))-r.file.IndexBytes:])
	if err != nil {
		return r.newDamageError(err)
	}
	first := sort.Search(len(pages), func(index int) bool { return pages[index].firstPosition.Compare(interval.Start) > 0 }) - 1
	end := sort.Search(len(pages), func(index int) bool { return pages[index].firstPosition.Compare(interval.End) >= 0 })
	r.pages = pages[max(first, 0):end]
	last := r.pages[len(r.pages)-1]
	r.headers, r.values = section{last.headers.end, tail, data}, section{last.values.end, tail, data}
	return r.loadHeaders(ctx)
}

func (r *fileReader) decodeIndex(block []byte) (pages []page, err error) {
	if checksum := record.ComputeChecksum(block); checksum != r.file.IndexChecksum {
		return nil, fmt.Errorf("the index has checksum %08x, expected %08x", checksum, r.file.IndexChecksum)
	}
	var decoder FieldDecoder
	if decoder.Data, err = DecodeBlock(block); err != nil {
		return nil, err
	}
	var previous page
	for len(decoder.Data) > 0 {
		next := page{firstPosition: decoder.ReadPosition()}
		next.headers = extent{previous.headers.end, previous.headers.end + int64(decoder.ReadInteger(maxBlockBytes))}
		next.values = extent{previous.values.end, previous.values.end + int64(decoder.ReadInteger(maxBlockBytes))}
		pages, previous = append(pages, next), next
	}
	if decoder.IsInvalid || len(pages) == 0 || pages[0].firstPosition != r.file.GetFirstPosition() ||
		previous.values.end+previous.headers.end+r.file.IndexBytes != r.file.Bytes {
		return nil, errors.New("the index does not describe the file")
	}
	for index := range pages {
		pages[index].headers.start += previous.values.end
		pages[index].headers.end += previous.values.end
	}
	return pages, nil
}

func (r *fileReader) readBlock(ctx context.Context, source *section, block extent) (data []byte, err error) {
	if block.start < source.buffered.start || block.end > source.buffered.end {
		readBytes := r.firstReadBytes
		if source.buffered.start <= block.start && block.start <= source.buffered.end {
			readBytes = min(4*int64(len(source.buffer)), r.maxReadBytes)
		}
		source.buffered = extent{block.start, min(max(block.end, block.start+readBytes), source.end)}
		if source.buffer, err = r.readExtent(ctx, source.buffered); err != nil {
			source.buffered = extent{}
			return nil, err
		}
	}
	if data, err = DecodeBlock(source.getBytes(block)); err != nil {
		return nil, r.newDamageError(fmt.Errorf("block at offset %d: %w", block.start, err))
	}
	return data, nil
}

func (r *fileReader) loadHeaders(ctx context.Context) (err error) {
	r.pageValues, r.valueOffset, r.valueLength = nil, 0, 0
	block := r.pages[0].headers
	if r.decoder.Data, err = r.readBlock(ctx, &r.headers, block); err != nil {
		return err
	}
	if r.lineages, err = decodeLineageFrame(r.headers.getBytes(block)); err != nil {
		return r.newDamageError(fmt.Errorf("block at offset %d: %w", block.start, err))
	}
	return nil
}

// readEntry returns the next entry of the selected pages, without its value.
func (r *fileReader) readEntry(ctx context.Context) (entry Entry, isFound bool, err error) {
	if len(r.decoder.Data) == 0 {
		if len(r.pages) == 1 {
			return Entry{}, false, nil
		}
		r.pages = r.pages[1:]
		if err := r.loadHeaders(ctx); err != nil {
			return Entry{}, false, err
		}
	}
	r.valueOffset += r.valueLength
	if entry, r.valueLength = readHeader(&r.decoder); r.decoder.IsInvalid || !r.readLineage(&entry) {
		return Entry{}, false, r.newDamageError(errors.New("a header is malformed"))
	}
	return entry, true, nil
}

// readValue returns the value of the last result of readEntry.
func (r *fileReader) readValue(ctx context.Context) (value []byte, err error) {
	if r.valueLength == 0 {
		return []byte{}, nil
	}
	if r.pageValues == nil {
		if r.pageValues, err = r.readBlock(ctx, &r.values, r.pages[0].values); err != nil {
			return nil, err
		}
	}
	end := r.valueOffset + r.valueLength
	if end > len(r.pageValues) {
		return nil, r.newDamageError(errors.New("a value ends after its page"))
	}
	return r.pageValues[r.valueOffset:end:end], nil
}
