package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestSuffixIsRemovedOnlyForAClientOfFormatVersion4(t *testing.T) {
	saved := record.Record{Key: "key", Header: record.Header{Version: record.Version{Generation: 1, Counter: 1}}}
	plain := saved
	plain.Value, plain.ValueLength, plain.Checksum = []byte("value"), 5, record.ComputeChecksum([]byte("value"))
	saved.SetValueWithSuffix(plain.Value, []byte("suffix"), true)
	for formatVersion, expected := range map[uint8]record.Record{FormatVersion4: plain, FormatVersion5: saved} {
		codec := Codec{ReceiverVersion: formatVersion}
		read, err := codec.Decode(codec.Encode(nil, &ReadReply{Records: []record.Record{saved}}))
		require.NoError(t, err)
		require.Equal(t, []record.Record{expected}, read.(*ReadReply).Records)
		prepared, err := codec.Decode(codec.Encode(nil, &PrepareReply{Newest: saved.Header, Value: saved.Value}))
		require.NoError(t, err)
		require.Equal(t, &PrepareReply{Newest: expected.Header, Value: expected.Value}, prepared)
	}
}
