package inbox

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestLargestMessageHasAValidKeyAndToken(t *testing.T) {
	largest := Message{Address: "{a}" + strings.Repeat("/", MaxAddressBytes-3), ID: strings.Repeat("%", MaxIDBytes), kind: kindMessage, deduplication: record.MaxTTL, generation: 1<<64 - 1}
	require.LessOrEqual(t, len(largest.GetToken()), record.MaxKeyBytes)
	require.Equal(t, largest, ParseToken(largest.GetToken()))
}

func TestValueOfAnotherProgramIsNoMessage(t *testing.T) {
	for _, value := range []string{"", "{}", "text", "\xf8", "\xf8\x80", "\xfc\x00"} {
		require.Zero(t, parseValue([]byte(value)), "%q", value)
	}
	require.Equal(t, time.Millisecond, parseValue((&Message{kind: kindMessage, deduplication: time.Nanosecond}).encode()).deduplication)
}
