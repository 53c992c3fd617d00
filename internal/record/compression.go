package record

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	// minCompressedValueBytes is the size below which a value is small beside its
	// record's fixed costs.
	minCompressedValueBytes = 256
	// minSavingDivisor requires compression to save 1/8 of a value, which pays for
	// decompression in every view.
	minSavingDivisor = 8
)

var compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}

// CompressValue returns the bytes to store for value: its S2 encoding if that is
// at least an eighth shorter, or else a copy. The result never aliases value.
func CompressValue(value []byte) (stored []byte, isCompressed bool) {
	if len(value) < minCompressedValueBytes {
		return bytes.Clone(value), false
	}
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	*buffer = s2.Encode((*buffer)[:cap(*buffer)], value)
	if len(*buffer) > len(value)-len(value)/minSavingDivisor {
		return bytes.Clone(value), false
	}
	return bytes.Clone(*buffer), true
}

// DecompressValue returns the value that stored holds under header. For an
// uncompressed record that is stored itself. It allocates at most MaxValueBytes.
func DecompressValue(header Header, stored []byte) ([]byte, error) {
	if !header.Compressed {
		return stored, nil
	}
	length, err := s2.DecodedLen(stored)
	if err != nil {
		return nil, fmt.Errorf("decompress version %v: %w", header.Version, err)
	}
	if length > MaxValueBytes {
		return nil, fmt.Errorf("decompress version %v: length %d exceeds the limit of %d bytes", header.Version, length, MaxValueBytes)
	}
	value, err := s2.Decode(nil, stored)
	if err != nil {
		return nil, fmt.Errorf("decompress version %v: %w", header.Version, err)
	}
	return value, nil
}
