package controller

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxPlainSnapshotBytes is the size above which a state is compressed. Before format version 5, one metadata value had at most 8 MiB, with Raft's metadata.
	maxPlainSnapshotBytes = 8<<20 - 1<<10
	// maxDecodedSnapshotBytes limits the memory that damaged data can claim.
	maxDecodedSnapshotBytes = 256 << 20
	// maxLoopSnapshotNames is the size of the writer table above which a snapshot is compressed, and is not encoded on the loop, which also serves data.
	maxLoopSnapshotNames = 1024
)

// encodeState returns the data of a Raft snapshot, which is JSON. From format version 5, the writer table follows that in binary.
// A large snapshot is in a Zstandard frame, so that it fits in one metadata value and in one message.
func encodeState(applied *state) []byte {
	var data []byte
	if applied.FormatVersion < wire.FormatVersion5 {
		data = encodeJSON(applied)
	} else {
		withoutWriters := *applied
		withoutWriters.Writers = writers.NewTable().Writers
		buffer := bytes.NewBuffer(encodeJSON(&withoutWriters))
		checkInvariant(applied.EncodeEntries(buffer))
		data = buffer.Bytes()
	}
	if len(data) <= maxPlainSnapshotBytes && (applied.FormatVersion < wire.FormatVersion5 || applied.Writers.Len() <= maxLoopSnapshotNames) {
		return data
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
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
	decoder := json.NewDecoder(bytes.NewReader(data))
	if err := decoder.Decode(decoded); err != nil {
		return err
	}
	if decoded.configureWriters(); decoded.FormatVersion < wire.FormatVersion5 {
		return nil
	}
	return decoded.DecodeEntries(bytes.NewReader(data[decoder.InputOffset():]))
}

// decodeSnapshot returns the state of snapshot, with its index built. It may run on any goroutine.
func decodeSnapshot(snapshot *raftpb.Snapshot) (*state, error) {
	restored := newState(&placement.Placement{})
	if err := decodeState(snapshot.GetData(), restored); err != nil {
		return nil, fmt.Errorf("decode controller snapshot %d: %w", snapshot.GetMetadata().GetIndex(), err)
	}
	if err := restored.Placement.Ring.Validate(); err != nil {
		return nil, fmt.Errorf("controller snapshot %d: %w", snapshot.GetMetadata().GetIndex(), err)
	}
	restored.BuildIndex()
	return restored, nil
}

// getSnapshotForFollower returns a snapshot that lists the present replicas. While a large one is
// encoded off the loop, it returns raft.ErrSnapshotTemporarilyUnavailable, and Raft asks again after the next heartbeat.
func (r *raftReplica) getSnapshotForFollower() (*raftpb.Snapshot, error) {
	if r.state.Writers.Len() <= maxLoopSnapshotNames {
		return buildSnapshot(r.state, r.appliedIndex, r.appliedTerm), nil
	}
	firstIndex, _ := r.storage.FirstIndex()
	if built := r.followerSnapshot; built != nil && built.GetMetadata().GetIndex()+1 >= max(firstIndex, r.membershipIndex+1) {
		r.followerSnapshot = nil
		return built, nil
	}
	if !r.isEncodingForFollower {
		r.isEncodingForFollower = true
		applied, index, term := r.state.clone(), r.appliedIndex, r.appliedTerm
		var built *raftpb.Snapshot
		r.config.Loop.RunBlocking(func() { built = buildSnapshot(applied, index, term) }, func() { r.followerSnapshot, r.isEncodingForFollower = built, false })
	}
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
