package resync

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// regionBits groups the locations of 1 MiB of the source's files.
const regionBits = 20

// MissingValue names a key for which the follower lacks a value.
type MissingValue struct {
	Key        string
	ValueBytes int
	// Location orders the source's values as its files do. A stale one only costs time.
	Location uint64
	// NeedsAnchor is set once a value without its anchor was of no use.
	NeedsAnchor bool
}

// NewMissingValue describes the values of state that store lacks, with no location.
func NewMissingValue(store *storage.Store, state *wire.KeyState) MissingValue {
	return MissingValue{Key: state.Key, ValueBytes: CountMissingBytes(store, state.Key, &state.Saved) + CountMissingBytes(store, state.Key, &state.Pending)}
}

// ComputeHeldAnchorTag returns the tag of the anchor that a copy of a key with the state held may omit. That includes
// small anchors, which a commit or a writer of format version 5 can omit too.
func ComputeHeldAnchorTag(held record.State) wire.AnchorTag {
	return wire.ComputeAnchorTag(new(held.GetNewest()).GetOfferedAnchor().Version)
}

// CountMissingBytes returns the value bytes that a fetch of header brings, which exclude an anchor that store holds.
func CountMissingBytes(store *storage.Store, key string, header *record.Header) int {
	if header.IsDelta() {
		if held, _ := store.Get(key); ComputeHeldAnchorTag(held).MatchesAnchor(header) {
			return int(header.ValueLength - header.Anchor.Length)
		}
	}
	return int(header.ValueLength)
}

// fetchQueue sorts missing values by location. It takes about 7 bytes beside each
// key, which is less than the index takes once the key is stored.
type fetchQueue struct {
	// regions holds the encoded values of each region, in order of arrival.
	regions map[uint64][]byte
	// order lists the remaining regions once the queue is closed.
	order    []uint64
	isClosed bool
	count    int
	// decoded holds the rest of the region before order[0], sorted.
	decoded []MissingValue
}

func (q *fetchQueue) addValue(value MissingValue) {
	if q.regions == nil {
		q.regions = map[uint64][]byte{}
	}
	region := value.Location >> regionBits
	encoded := binary.AppendUvarint(q.regions[region], value.Location%(1<<regionBits))
	encoded = binary.AppendUvarint(encoded, uint64(value.ValueBytes))
	encoded = binary.AppendUvarint(encoded, uint64(len(value.Key)))
	q.regions[region] = append(encoded, value.Key...)
	q.count++
}

// close ends the additions, until takeValue has emptied the queue.
func (q *fetchQueue) close() {
	q.order, q.isClosed = slices.Sorted(maps.Keys(q.regions)), q.count > 0
}

// takeValue removes the value with the lowest location from a closed queue.
func (q *fetchQueue) takeValue() MissingValue {
	if len(q.decoded) == 0 {
		q.decoded = decodeRegion(q.order[0], q.regions[q.order[0]])
		delete(q.regions, q.order[0])
		q.order = q.order[1:]
	}
	value := q.decoded[0]
	q.decoded = q.decoded[1:]
	if q.count--; q.count == 0 {
		*q = fetchQueue{}
	}
	return value
}

func decodeRegion(region uint64, encoded []byte) []MissingValue {
	var values []MissingValue
	keys, offset := string(encoded), 0
	takeNumber := func() int {
		number, length := binary.Uvarint(encoded[offset:])
		offset += length
		return int(number)
	}
	for offset < len(encoded) {
		value := MissingValue{Location: region<<regionBits | uint64(takeNumber()), ValueBytes: takeNumber()}
		keyLength := takeNumber()
		value.Key, offset = keys[offset:offset+keyLength], offset+keyLength
		values = append(values, value)
	}
	slices.SortFunc(values, func(a, b MissingValue) int { return cmp.Compare(a.Location, b.Location) })
	return values
}
