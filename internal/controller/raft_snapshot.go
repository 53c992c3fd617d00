package controller

import (
	"bytes"
	"encoding/json"

	"github.com/klauspost/compress/zstd"

	"github.com/helmsgate/ringkv/internal/node/storage"
)

const (
	// maxPlainSnapshotBytes is the size above which a state is compressed, so that it fits in one metadata value and
	// in one message. It leaves room for Raft's metadata. Earlier releases read no compressed state, but stop at that size anyway.
	maxPlainSnapshotBytes = storage.MaxMetadataBytes - 1<<10
	// maxDecodedSnapshotBytes limits the memory that damaged data can claim.
	maxDecodedSnapshotBytes = 256 << 20
)

// encodeState returns the data of a Raft snapshot: JSON, or a Zstandard frame of it.
func encodeState(applied *state) []byte {
	data := encodeJSON(applied)
	if len(data) <= maxPlainSnapshotBytes {
		return data
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	checkInvariant(err)
	return encoder.EncodeAll(data, nil)
}

func decodeState(data []byte, decoded *state) error {
	if !bytes.HasPrefix(data, []byte("{")) {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxDecodedSnapshotBytes))
		checkInvariant(err)
		defer decoder.Close()
		if data, err = decoder.DecodeAll(data, nil); err != nil {
			return err
		}
	}
	return json.Unmarshal(data, decoded)
}
