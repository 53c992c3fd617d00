package conditional

import (
	"encoding/binary"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// maxLogEntries is the number of clients whose last write a record lists.
const maxLogEntries = 32

// logEntry is the last conditional write of one client. A generation belongs to one phase 1, so it identifies the write.
type logEntry struct{ clientID, generation uint64 }

// callLog is the suffix of a conditional write. It says which earlier writes a record descends from.
type callLog struct {
	// entries, oldest first, has every client whose last write among the record's ancestors has completeSince or a later generation.
	completeSince uint64
	entries       []logEntry
}

// readLog returns the log of newest. floor is the generation floor of its slot. A record without a log descends only from earlier generations,
// and so lists no client since its own.
func readLog(newest *record.Record, floor uint64) callLog {
	if log, isValid := parseLog(newest.GetSuffix()); isValid {
		return log
	}
	if newest.Version.IsZero() {
		return callLog{completeSince: floor}
	}
	return callLog{completeSince: getLastWriteGeneration(&newest.Header) + 1}
}

// getLastWriteGeneration returns the highest generation in which a client can have written newest or one of its ancestors.
// For example, an expiry in generation 9 of a value of generation 6 shows that a write of generation 7 was not applied.
func getLastWriteGeneration(newest *record.Header) uint64 {
	// The counter of an expiry is that distance, unless it has reached its limit or is a recovery's.
	if newest.IsExpiry() && newest.Version.Counter < record.MaxTransactionalCounter {
		return newest.Version.Generation - newest.Version.Counter
	}
	return newest.GetOriginalGeneration()
}

// hasEntry reports whether the record descends from the write of written.
func (l *callLog) hasEntry(written logEntry) bool { return slices.Contains(l.entries, written) }

// addEntry makes l the log of the next record.
func (l *callLog) addEntry(added logEntry) {
	l.entries = append(slices.DeleteFunc(l.entries, func(entry logEntry) bool { return entry.clientID == added.clientID }), added)
	if len(l.entries) > maxLogEntries {
		l.completeSince, l.entries = l.entries[0].generation+1, l.entries[1:]
	}
}

// encode returns completeSince as a varint, and for each entry its client in 8 little-endian bytes and the varint of its generation less the one before.
func (l *callLog) encode() []byte {
	encoded, previous := binary.AppendUvarint(nil, l.completeSince), l.completeSince
	for _, entry := range l.entries {
		encoded = binary.AppendUvarint(binary.LittleEndian.AppendUint64(encoded, entry.clientID), entry.generation-previous)
		previous = entry.generation
	}
	return encoded
}

func parseLog(encoded []byte) (log callLog, isValid bool) {
	generation, length := binary.Uvarint(encoded)
	for log.completeSince = generation; length > 0 && len(log.entries) <= maxLogEntries; {
		if encoded = encoded[length:]; len(encoded) <= 8 {
			return log, len(encoded) == 0
		}
		distance, distanceLength := binary.Uvarint(encoded[8:])
		if distanceLength <= 0 {
			break
		}
		generation, length = generation+distance, 8+distanceLength
		log.entries = append(log.entries, logEntry{binary.LittleEndian.Uint64(encoded), generation})
	}
	return callLog{}, false
}
