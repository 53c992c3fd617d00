package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// fillValue sets every exported field of value to a small nonzero value.
func fillValue(value reflect.Value, random *rand.Rand) {
	switch {
	case !value.CanSet():
	case value.CanInt():
		value.SetInt(1 + random.Int64N(3))
	case value.CanUint():
		value.SetUint(1 + random.Uint64N(3))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.String:
		value.SetString("abcdef"[random.IntN(6):])
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fillValue(value.Index(0), random)
		fillValue(value.Index(1), random)
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), random)
		}
	}
}

// generateEncodings returns encodings of every registered kind, empty and filled.
func generateEncodings() (encodings [][]byte) {
	var codec Codec
	random := rand.New(rand.NewPCG(1, 2))
	for _, newMessage := range constructors {
		if newMessage == nil {
			continue
		}
		message := newMessage()
		if forwarded, isForwarded := message.(*Forwarded); isForwarded {
			forwarded.Message = &Suspicion{Node: 1}
		}
		encodings = append(encodings, codec.Encode(nil, message))
		for range 3 {
			fillValue(reflect.ValueOf(message).Elem(), random)
			encodings = append(encodings, codec.Encode(nil, message))
		}
	}
	return encodings
}

// FuzzDecode checks that any input is refused as malformed, or decodes to a message
// that survives a round trip and, unless it is a FeedBatch, shares no memory with it.
func FuzzDecode(f *testing.F) {
	for _, encoded := range generateEncodings() {
		f.Add(encoded)
	}
	f.Add(new(Codec).Encode(nil, &Forwarded{Channel: 1, Message: &Write{Record: record.Record{Key: "key", Value: []byte("value")}}}))
	f.Add([]byte("\x02\x01\x2a" + `{"Version":1,"Nodes":[{}],"Ranges":[{},{}]}`))
	// It is shared, so that each input meets the memory of the last one.
	var borrowing Codec
	f.Fuzz(func(t *testing.T, data []byte) {
		var codec Codec
		input := append([]byte(nil), data...)
		message, err := codec.Decode(input)
		borrowed, borrowedErr := borrowing.DecodeBorrowed(input)
		require.Equal(t, err, borrowedErr)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		encoded, retained := codec.Encode(nil, message), Retain(borrowed)
		if _, isBorrowed := Unwrap(message).(*FeedBatch); !isBorrowed {
			clear(input)
		}
		require.Equal(t, encoded, codec.Encode(nil, message))
		require.Equal(t, encoded, codec.Encode(nil, retained))
		decoded, err := codec.Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, codec.Encode(nil, decoded))
	})
}

// A prefix of a message is valid only if it ends where trailing fields begin.
func TestTruncatedMessagesAreMalformedAndUnknownFieldsAreIgnored(t *testing.T) {
	var codec Codec
	for _, encoded := range generateEncodings() {
		expected, err := codec.Decode(encoded)
		if err != nil {
			continue // a generated span can be reversed
		}
		validCount := 0
		for length := range encoded {
			if prefix, err := codec.Decode(encoded[:length]); err == nil {
				validCount++
				// Only trailing fields may be missing, and they decode as zeros.
				reencoded := codec.Encode(nil, prefix)
				require.Equal(t, encoded[:length], reencoded[:length], "kind %d, first %d bytes", encoded[0], length)
				require.Empty(t, bytes.Trim(reencoded[length:], "\x00"), "kind %d, first %d bytes", encoded[0], length)
			} else {
				require.ErrorIs(t, err, ErrMalformed, "kind %d, first %d bytes", encoded[0], length)
			}
		}
		require.LessOrEqual(t, validCount, 2, "kind %d may end only before the fields of format versions 5 and 6", encoded[0])
		extended, err := codec.Decode(append(slices.Clone(encoded), make([]byte, 32)...))
		require.NoError(t, err, "kind %d with trailing bytes", encoded[0])
		require.Equal(t, expected, extended, "kind %d with trailing bytes", encoded[0])
	}
}

func TestDecodeEnforcesLimits(t *testing.T) {
	var codec Codec
	for name, message := range map[string]Message{
		"key":         &Prepare{Key: string(make([]byte, record.MaxKeyBytes+1))},
		"writer name": &Fence{Writer: record.Writer{Name: string(make([]byte, record.MaxWriterNameBytes+1))}},
		"list":        &ListOwnedReply{Keys: make([]string, MaxListLength+1)},
	} {
		_, err := codec.Decode(codec.Encode(nil, message))
		require.ErrorIs(t, err, ErrMalformed)
		require.ErrorContains(t, err, name)
	}
}

func TestVarintsOfEveryLengthMatchTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		expected, suffix := random.Uint64()>>random.IntN(65), binary.LittleEndian.AppendUint64(nil, random.Uint64())[:random.IntN(9)]
		c := Codec{buffer: append(binary.AppendUvarint(nil, expected), suffix...)}
		require.Equal(t, expected, c.takeVarint())
		require.Equal(t, suffix, c.buffer)
	}
}
