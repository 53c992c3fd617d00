package sharded

import (
	"github.com/klauspost/compress/s2"
)

// The first byte of a stored value.
const (
	tagPlain = iota
	tagCompressed
)

// These are the thresholds of ringkv's client.
const (
	minCompressedBytes = 256
	minSavingDivisor   = 8
)

// encodeValue returns a tagged copy of value, or nil for nil. It reuses buffer for the compression.
func encodeValue(value []byte, mayCompress bool, buffer *[]byte) []byte {
	if value == nil {
		return nil
	}
	tag := byte(tagPlain)
	if mayCompress && len(value) >= minCompressedBytes {
		if *buffer = s2.Encode((*buffer)[:cap(*buffer)], value); len(*buffer) <= len(value)-len(value)/minSavingDivisor {
			tag, value = tagCompressed, *buffer
		}
	}
	return append(append(make([]byte, 0, 1+len(value)), tag), value...)
}

// decodeValue is the inverse of encodeValue. It returns invalid input unchanged, for the checks to report.
func decodeValue(stored []byte) []byte {
	if len(stored) == 0 {
		return nil
	}
	if stored[0] == tagPlain {
		return stored[1:]
	}
	value, err := s2.Decode(nil, stored[1:])
	if err != nil {
		return stored
	}
	return value
}
