// Package footprint says what a key takes in a node's index and checkpoints. A node counts
// its index by these sizes, and an import predicts by them whether its keys fit.
package footprint

import "github.com/helmsgate/ringkv/internal/protocol/record"

const (
	// SlotBytes and OwnerBytes are what the first key of a slot, and of an epoch of a writer, adds to the index.
	SlotBytes, OwnerBytes = 160, 320
	// KeyOverheadBytes estimates a key's share of the hash table and of the three ordered sets.
	KeyOverheadBytes = 36
	// CheckpointStateBytes is the usual size of a key in a checkpoint, without the key and its owner's name. A timer adds CheckpointTimerBytes.
	CheckpointStateBytes, CheckpointTimerBytes = 36, 26
	// CheckpointFileCount is the number of files that a node's checkpoints alternate between.
	CheckpointFileCount = 2

	// These follow the layout of the index, whose tests compare them with its counts.
	cellHeaderBytes, cellAlignment, timerBytes, lineageBytes, deltaBytes = 56, 4, 40, 48, 48
)

// EstimateIndexBytes returns what each key adds to the index, without its slot, its owner, its lineage and its delta.
// A key with a TTL, or an ephemeral one, has a timer.
func EstimateIndexBytes(keyLength int, hasTimer bool) int64 {
	keyBytes := int64((cellHeaderBytes+keyLength+cellAlignment-1)&^(cellAlignment-1) + KeyOverheadBytes)
	if hasTimer {
		keyBytes += timerBytes
	}
	return keyBytes
}

// GetRecordIndexBytes returns what the timer, the lineage and the delta of saved add to the index entry of its key.
func GetRecordIndexBytes(saved *record.Header) (recordBytes int64) {
	if saved.HasTimer() || saved.IsRetained() {
		recordBytes += timerBytes
	}
	if !saved.Lineage.IsZero() {
		recordBytes += lineageBytes
	}
	if saved.IsDelta() {
		recordBytes += deltaBytes
	}
	return recordBytes
}

// EstimateCheckpointBytes returns what each key adds to the checkpoint files, with the room that they keep for growth.
func EstimateCheckpointBytes(keyLength, ownerLength int, hasTimer bool) int64 {
	encodedBytes := int64(CheckpointStateBytes + keyLength + ownerLength)
	if hasTimer {
		encodedBytes += CheckpointTimerBytes
	}
	return encodedBytes * CheckpointFileCount * 5 / 4
}
