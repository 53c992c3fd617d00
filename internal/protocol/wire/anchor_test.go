package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
)

func listValueReplies(carried record.Record) []Message {
	records := []record.Record{carried}
	return []Message{
		&PrepareReply{Newest: carried.Header, Value: carried.Value},
		&ReadReply{Records: records}, &InspectRecordsReply{Records: records}, &SnapshotReply{Records: records},
	}
}

func TestDeltaIsResolvedOnlyForAClientOfFormatVersion4(t *testing.T) {
	anchor, version := bytes.Repeat([]byte("0123456789"), 100), record.Version{Generation: 1, Counter: 2}
	value := slices.Concat(anchor, []byte("suffix"))
	saved := recordtest.NewDelta(recordtest.NewRecord("key", record.Version{Generation: 1, Counter: 1}, anchor, true), version, value)
	for formatVersion, expected := range map[uint8]record.Record{FormatVersion4: recordtest.NewRecord("key", version, value, true), FormatVersion5: saved} {
		codec := Codec{ReceiverVersion: formatVersion}
		for index, reply := range listValueReplies(saved) {
			decoded, err := codec.Decode(codec.Encode(nil, reply))
			require.NoError(t, err)
			require.Equal(t, listValueReplies(expected)[index], decoded, "format version %d", formatVersion)
		}
	}
}

func TestHeaderWithAnInvalidAnchorIsRefused(t *testing.T) {
	version := record.Version{Generation: 2, Counter: 2}
	for anchor, isValid := range map[record.Anchor]bool{
		{Version: version, Length: 9}:  true,
		{Version: version, Length: 10}: false,
		{Length: 9}:                    false,
		{Version: record.Version{Generation: 2, Counter: 3}, Length: 9}: false,
	} {
		var codec Codec
		_, err := codec.Decode(codec.Encode(nil, &Write{Record: record.Record{Header: record.Header{Version: version, ValueLength: 10, Anchor: anchor}}}))
		require.Equal(t, isValid, err == nil, "anchor %v: %v", anchor, err)
	}
}
