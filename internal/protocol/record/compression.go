package record

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/helmsgate/ringkv/internal/protocol/delta"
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
	return CompressValueWith(value, bytes.Clone)
}

// CompressValueWith is CompressValue whose result is made by one call of copyBytes.
func CompressValueWith(value []byte, copyBytes func([]byte) []byte) (stored []byte, isCompressed bool) {
	if len(value) < minCompressedValueBytes {
		return copyBytes(value), false
	}
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	*buffer = s2.Encode((*buffer)[:cap(*buffer)], value)
	if len(*buffer) > len(value)-len(value)/minSavingDivisor {
		return copyBytes(value), false
	}
	return copyBytes(*buffer), true
}

// GetValueLength returns the length, at most MaxValueBytes, of the value that stored holds under header.
func GetValueLength(header Header, stored []byte) (length int, err error) {
	switch stored, _ = header.cutSuffix(stored); {
	case header.IsDelta():
		length, err = delta.GetValueLength(header.GetDelta(stored))
	case header.Compressed:
		length, err = s2.DecodedLen(stored)
	default:
		return len(stored), nil
	}
	if err != nil {
		return 0, fmt.Errorf("decompress version %v: %w", header.Version, err)
	}
	if length > MaxValueBytes {
		return 0, fmt.Errorf("decompress version %v: length %d exceeds the limit of %d bytes", header.Version, length, MaxValueBytes)
	}
	return length, nil
}

// CopyValue fills value, whose length is the result of GetValueLength, with the value that stored holds under header.
func CopyValue(value []byte, header Header, stored []byte) (err error) {
	switch stored, _ = header.cutSuffix(stored); {
	case header.IsDelta():
		err = header.WithAnchor(stored, func(anchor []byte) error { return delta.Apply(value, anchor, header.GetDelta(stored)) })
	case header.Compressed:
		_, err = s2.Decode(value, stored)
	default:
		copy(value, stored)
	}
	if err != nil {
		return fmt.Errorf("decompress version %v: %w", header.Version, err)
	}
	return nil
}

// DecompressValue returns the value that stored holds under header, without any suffix. Unless it
// is compressed or a delta, the result shares the memory of stored. It allocates at most MaxValueBytes.
func DecompressValue(header Header, stored []byte) ([]byte, error) {
	return decodeValue(header, stored, new([]byte))
}

// WithValue calls use with the result of DecompressValue, which is valid until use returns.
func WithValue(header Header, stored []byte, use func(value []byte) error) error {
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	value, err := decodeValue(header, stored, buffer)
	if err != nil {
		return err
	}
	return use(value)
}

// decodeValue is DecompressValue that decodes into buffer, which it grows.
func decodeValue(header Header, stored []byte, buffer *[]byte) ([]byte, error) {
	if stored, _ = header.cutSuffix(stored); !header.Compressed && !header.IsDelta() {
		return stored, nil
	}
	length, err := GetValueLength(header, stored)
	if err != nil {
		return nil, err
	}
	if cap(*buffer) < length {
		*buffer = make([]byte, length)
	}
	value := (*buffer)[:length]
	if err := CopyValue(value, header, stored); err != nil {
		return nil, err
	}
	return value, nil
}
