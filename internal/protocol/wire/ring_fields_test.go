package wire

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestEveryMessageCarriesAllFieldsOfItsRing(t *testing.T) {
	expected := &ring.Ring{}
	fillValue(reflect.ValueOf(expected).Elem(), rand.New(rand.NewPCG(1, 2)))
	for index := range expected.Ranges {
		expected.Ranges[index].Span = ring.Span{Last: 1}
	}
	var codec Codec
	messageCount := 0
	for _, newMessage := range constructors {
		if newMessage == nil {
			continue
		}
		message := newMessage()
		field := reflect.ValueOf(message).Elem().FieldByName("Ring")
		if !field.IsValid() || field.Type() != reflect.TypeOf(expected) {
			continue
		}
		field.Set(reflect.ValueOf(expected))
		decoded, err := codec.Decode(codec.Encode(nil, message))
		require.NoError(t, err, "%T", message)
		require.Equal(t, expected, reflect.ValueOf(decoded).Elem().FieldByName("Ring").Interface(), "%T", message)
		messageCount++
	}
	require.Positive(t, messageCount)
}
