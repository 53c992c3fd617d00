package replicated

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxPlainSnapshotBytes is the size above which a state is compressed. Before format version 5, one metadata value had at most 8 MiB, with Raft's metadata.
	maxPlainSnapshotBytes = 8<<20 - 1<<10
	// maxDecodedSnapshotBytes limits the memory that damaged data can claim.
	maxDecodedSnapshotBytes = 256 << 20
	// MaxLoopSnapshotNames is the size of the writer table above which a snapshot is compressed, and is not encoded on the loop, which also serves data.
	MaxLoopSnapshotNames = 1024
)

// EncodeState returns the data of a Raft snapshot, which is JSON. From format version 5, the writer table follows that in binary.
// A large snapshot is in a Zstandard frame, so that it fits in one metadata value and in one message.
func EncodeState(applied *State) []byte {
	var data []byte
	if applied.FormatVersion < wire.FormatVersion5 {
		data = env.EncodeJSON(applied)
	} else {
		withoutWriters := *applied
		withoutWriters.Writers = writers.NewTable().Writers
		buffer := bytes.NewBuffer(env.EncodeJSON(&withoutWriters))
		env.PanicOnError(applied.EncodeEntries(buffer))
		data = buffer.Bytes()
	}
	if len(data) <= maxPlainSnapshotBytes && (applied.FormatVersion < wire.FormatVersion5 || applied.Writers.Len() <= MaxLoopSnapshotNames) {
		return data
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
	env.PanicOnError(err)
	return encoder.EncodeAll(data, nil)
}

// DecodeState reverses EncodeState. It does not build the index of the writer table.
func DecodeState(data []byte, decoded *State) error {
	if !bytes.HasPrefix(data, []byte("{")) {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxDecodedSnapshotBytes))
		env.PanicOnError(err)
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

// DecodeSnapshot returns the state of snapshot, with its index built. It may run on any goroutine.
func DecodeSnapshot(snapshot *raftpb.Snapshot) (*State, error) {
	restored := NewState(&placement.Placement{})
	if err := DecodeState(snapshot.GetData(), restored); err != nil {
		return nil, fmt.Errorf("decode controller snapshot %d: %w", snapshot.GetMetadata().GetIndex(), err)
	}
	if err := restored.Placement.Ring.Validate(); err != nil {
		return nil, fmt.Errorf("controller snapshot %d: %w", snapshot.GetMetadata().GetIndex(), err)
	}
	restored.BuildIndex()
	return restored, nil
}

// BuildSnapshot returns the Raft snapshot of applied, whose last entry has index and term.
func BuildSnapshot(applied *State, index, term uint64) *raftpb.Snapshot {
	members := &raftpb.ConfState{}
	for _, replica := range applied.Replicas {
		if replica.IsLearner {
			members.Learners = append(members.Learners, replica.ID)
		} else {
			members.Voters = append(members.Voters, replica.ID)
		}
	}
	return &raftpb.Snapshot{Data: EncodeState(applied), Metadata: &raftpb.SnapshotMetadata{ConfState: members, Index: &index, Term: &term}}
}
