package delta

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func drawItem(random *rand.Rand, id int) []byte {
	return fmt.Appendf(nil, `{"id":%d,"kind":"iron_sword","count":%d,"durability":%d,"created":%d},`, id*7919, random.IntN(200), random.IntN(2000), 1700000000+id*104729)
}

func drawItems(random *rand.Rand, count int) (items [][]byte) {
	for id := range count {
		items = append(items, drawItem(random, id))
	}
	return items
}

// checkRoundTrip returns the delta of value, after it has checked that delta and its inverse.
func checkRoundTrip(t *testing.T, anchor, value []byte) (delta, inverse []byte) {
	t.Helper()
	delta, isEncoded := new(Encoder).AppendDelta(nil, anchor, value, 16*len(value)+16)
	length, err := GetValueLength(delta)
	if !isEncoded || err != nil || length != len(value) {
		t.Fatalf("a value of %d bytes got a delta for %d: isEncoded %t, error %v", len(value), length, isEncoded, err)
	}
	decoded := make([]byte, length)
	if err := Apply(decoded, anchor, delta); err != nil || !bytes.Equal(decoded, value) {
		t.Fatalf("Apply returned %.80q and error %v, expected %.80q", decoded, err, value)
	}
	inverse, decoded = AppendInverse(nil, anchor, delta), make([]byte, len(anchor))
	if err := Apply(decoded, value, inverse); err != nil || !bytes.Equal(decoded, anchor) {
		t.Fatalf("the inverse yields %.80q and error %v, expected %.80q", decoded, err, anchor)
	}
	return delta, inverse
}

func TestRandomEditsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		anchor := drawBytes(random, random.IntN(1<<random.IntN(13)))
		if random.IntN(2) == 0 {
			anchor = slices.Concat(drawItems(random, random.IntN(40))...)
		}
		value := bytes.Clone(anchor)
		for range random.IntN(8) {
			start, source := random.IntN(len(value)+1), random.IntN(len(anchor)+1)
			inserted := drawBytes(random, random.IntN(1<<random.IntN(9)))
			if random.IntN(3) == 0 {
				inserted = anchor[source : source+random.IntN(len(anchor)-source+1)]
			}
			value = slices.Replace(value, start, min(len(value), start+random.IntN(1<<random.IntN(9))), inserted...)
		}
		checkRoundTrip(t, anchor, value)
	}
}

func TestDeltaAndInverseFollowTheSizeOfTheEdit(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	items := drawItems(random, 400)
	for _, test := range []struct {
		name     string
		edited   [][]byte
		maxBytes int
	}{
		{"unchanged", items, 16},
		{"one item changed", slices.Concat(items[:100], [][]byte{drawItem(random, 100)}, items[101:]), 40},
		{"one item removed", slices.Concat(items[:100], items[101:]), 200},
		{"one item inserted", slices.Concat(items[:100], [][]byte{drawItem(random, 1000)}, items[100:]), 200},
		{"one item appended", slices.Concat(items, [][]byte{drawItem(random, 1000)}), 100},
		{"halves swapped", slices.Concat(items[200:], items[:200]), 300},
	} {
		delta, inverse := checkRoundTrip(t, slices.Concat(items...), slices.Concat(test.edited...))
		if max(len(delta), len(inverse)) > test.maxBytes {
			t.Errorf("%s: the delta has %d bytes and its inverse %d, expected at most %d", test.name, len(delta), len(inverse), test.maxBytes)
		}
	}
}

func TestEncoderKeepsItsLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	anchor := drawBytes(random, 4000)
	value := slices.Concat(anchor[:2000], drawBytes(random, 100), anchor[2100:])
	delta, _ := checkRoundTrip(t, anchor, value)
	for maxBytes := range 2 * len(delta) {
		if _, isEncoded := new(Encoder).AppendDelta([]byte("prefix"), anchor, value, maxBytes); isEncoded != (maxBytes >= len(delta)) {
			t.Fatalf("with maxBytes %d, isEncoded is %t for a delta of %d bytes", maxBytes, isEncoded, len(delta))
		}
	}
}

func TestApplyRefusesAnotherAnchorAndDamagedDeltas(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	anchor := drawBytes(random, 1000)
	value := slices.Concat(anchor[:300], []byte("edit"), anchor[310:])
	delta, _ := checkRoundTrip(t, anchor, value)
	decoded := make([]byte, len(value))
	for _, other := range [][]byte{nil, anchor[:999], slices.Concat([]byte{^anchor[0]}, anchor[1:])} {
		if Apply(decoded, other, delta) == nil {
			t.Errorf("Apply accepted another anchor of %d bytes", len(other))
		}
	}
	for index := range delta {
		damaged := bytes.Clone(delta)
		if damaged[index] ^= 1; Apply(decoded, anchor, damaged) == nil {
			t.Errorf("Apply accepted a change of byte %d", index)
		}
		if Apply(decoded, anchor, delta[:index]) == nil {
			t.Errorf("Apply accepted the first %d of %d bytes", index, len(delta))
		}
	}
}

func FuzzDelta(f *testing.F) {
	f.Add([]byte("the anchor has enough bytes for a copy"), []byte("the value has enough bytes for a copy"))
	f.Fuzz(func(t *testing.T, anchor, data []byte) {
		checkRoundTrip(t, anchor, data)
		if length, err := GetValueLength(data); err == nil && length < 1<<20 {
			_ = Apply(make([]byte, length), anchor, data) // It must not panic.
		}
	})
}

func BenchmarkAppendDelta(b *testing.B) {
	random := rand.New(rand.NewPCG(5, 5))
	items := drawItems(random, 360)
	anchor := slices.Concat(items...)
	for range 20 {
		id := random.IntN(len(items))
		items[id] = drawItem(random, id)
	}
	edited := slices.Concat(items...)
	random.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
	for name, value := range map[string][]byte{"edited": edited, "reordered": slices.Concat(items...), "unrelated": drawBytes(random, len(anchor))} {
		b.Run(name, func(b *testing.B) {
			var encoder Encoder
			var buffer []byte
			for b.Loop() {
				buffer, _ = encoder.AppendDelta(buffer[:0], anchor, value, len(anchor)/6)
			}
			b.ReportMetric(float64(len(buffer)), "delta-bytes")
		})
	}
}
