package wire

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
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
		if _, isBorrowed := message.(*FeedBatch); !isBorrowed {
			clear(input)
		}
		require.Equal(t, encoded, codec.Encode(nil, message))
		require.Equal(t, encoded, codec.Encode(nil, retained))
		decoded, err := codec.Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, codec.Encode(nil, decoded))
	})
}

func TestTruncatedOrExtendedMessagesAreMalformed(t *testing.T) {
	var codec Codec
	for _, encoded := range generateEncodings() {
		if _, err := codec.Decode(encoded); err != nil {
			continue // a generated span can be reversed
		}
		for length := range encoded {
			_, err := codec.Decode(encoded[:length])
			require.ErrorIs(t, err, ErrMalformed, "kind %d, first %d bytes", encoded[0], length)
		}
		_, err := codec.Decode(append(encoded, 0))
		require.ErrorIs(t, err, ErrMalformed, "kind %d with a trailing byte", encoded[0])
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
