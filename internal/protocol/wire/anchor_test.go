package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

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
