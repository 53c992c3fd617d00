package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const (
	// editedValueMarker follows the header of each value of encodeEditedValue.
	editedValueMarker = "[edited]"
	minEditedBytes    = 1 << 10
	maxEditedBytes    = 200 << 10
)

// getBaseTexts returns an incompressible text, and one that compresses to about half.
var getBaseTexts = sync.OnceValue(func() (texts [2][]byte) {
	texts[0] = make([]byte, 2*maxEditedBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(texts[0])
	for block := range slices.Chunk(texts[0][:maxEditedBytes], 64) {
		texts[1] = append(append(texts[1], block...), block...)
	}
	return texts
})

// getBaseValue returns the bytes that all values of key resemble. Numerous and hot keys get small ones.
func getBaseValue(key string) []byte {
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(key))), 0))
	sizeLimit := float64(maxEditedBytes)
	switch prefix, _, _ := strings.Cut(key, "/"); prefix {
	case "cold", "transient":
		sizeLimit = 2 << 10
	case "hot", "player":
		sizeLimit = 8 << 10
	}
	size := int(minEditedBytes * math.Pow(sizeLimit/minEditedBytes, random.Float64()))
	return getBaseTexts()[random.IntN(2)][random.IntN(maxEditedBytes):][:size]
}

// encodeEditedValue returns the base value of key with edits that depend only on id, in the format of encodeValue.
// Most are small enough for a delta. One value in 16 has a long insertion or removal, which needs a new anchor.
func encodeEditedValue(key string, id uint64) []byte {
	random := rand.New(rand.NewPCG(id, 0))
	value := slices.Concat(make([]byte, valueHeaderBytes), []byte(editedValueMarker), getBaseValue(key))
	const bodyOffset = valueHeaderBytes + len(editedValueMarker)
	editCount, editLimit := random.IntN(4), 16
	if random.IntN(16) == 0 {
		editCount, editLimit = 1, len(value)
	}
	for range editCount {
		start := bodyOffset + random.IntN(len(value)-bodyOffset)
		end := min(start+random.IntN(editLimit), len(value))
		value = slices.Replace(value, start, end, getBaseTexts()[0][random.IntN(maxEditedBytes/2):][:random.IntN(editLimit)]...)
	}
	binary.LittleEndian.PutUint64(value[4:], id)
	binary.LittleEndian.PutUint32(value, crc32.ChecksumIEEE(value[4:]))
	return value
}

// isMisreadEdit reports whether value, which decodeValue has accepted with id, is an edited value other than the one of key and id.
func isMisreadEdit(key string, id uint64, value []byte) bool {
	return bytes.HasPrefix(value[valueHeaderBytes:], []byte(editedValueMarker)) && !bytes.Equal(value, encodeEditedValue(key, id))
}

// describeValueBytes compares the value bytes that this process's open clients have sent with those that it has put.
func (l *workload) describeValueBytes() string {
	var sentBytes uint64
	for _, client := range l.clients {
		sentBytes += client.Stats().SentValueBytes
	}
	return fmt.Sprintf("value-mib=%d sent-value-mib=%d", l.valueBytes.Load()>>20, sentBytes>>20)
}
