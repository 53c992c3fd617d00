package resp

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

var testLimits = Limits{maxArgumentCount: 4, maxArgumentBytes: 8, maxDiscardedBytes: 16, MaxCommandBytes: 64}

func reserveNothing(int, int, [][]byte) error { return nil }

func TestReadRequest(t *testing.T) {
	for input, expected := range map[string]struct {
		arguments                 string
		requestError, streamError error
	}{
		"*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n":       {arguments: "GET|a\r\nb"},
		"*2\r\n$3\r\nGET\r\n$0\r\n\r\n":             {arguments: "GET|"},
		"set k \"a b\"\n":                           {arguments: "set|k|a b"},
		"set k \"\\x41\"\r\n":                       {arguments: "set|k|x41", requestError: errInlineEscape},
		"del a\tb\n":                                {arguments: "del|a\tb", requestError: errInlineEscape},
		"\r\n":                                      {},
		"*0\r\n":                                    {},
		"*2\r\n$9\r\n123456789\r\n$1\r\nx\r\n":      {arguments: "123456789|x", requestError: ringkv.ErrTooLarge},
		"*4\r\n" + strings.Repeat("$1\r\nx\r\n", 4): {arguments: "x|x|x|x", requestError: ringkv.ErrTooLarge},
		"*1\r\n$17\r\n":                             {streamError: ErrProtocol},
		"*1\r\n$-1\r\n":                             {streamError: ErrProtocol},
		"*1\r\n$9223372036854775807\r\n":            {streamError: ErrProtocol},
		"*5\r\n":                                    {streamError: ErrProtocol},
		"*1\r\n:1\r\n":                              {streamError: ErrProtocol},
		"*1\r\n$1\r\nab\r\n":                        {streamError: ErrProtocol},
		"$1 x\r\n":                                  {streamError: ErrProtocol},
		"get \"k\n":                                 {streamError: ErrProtocol},
		"POST / HTTP/1.1\r\n":                       {streamError: ErrProtocol},
		strings.Repeat("x", 20000):                  {streamError: ErrProtocol},
		"*1\r\n$3\r\nGE":                            {streamError: io.ErrUnexpectedEOF},
	} {
		reader := NewReader(strings.NewReader(input), reserveNothing)
		parsed, err := reader.ReadRequest(testLimits)
		require.ErrorIs(t, err, expected.streamError, "%q", input)
		require.ErrorIs(t, parsed.Err, expected.requestError, "%q", input)
		require.Equal(t, expected.arguments, string(bytes.Join(parsed.Arguments, []byte("|"))), "%q", input)
		if err == nil {
			require.Zero(t, reader.Buffered(), "%q", input)
		}
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add([]byte("*2\r\n$3\r\nGET\r\n$1\r\nk\r\nset k 'a\\n b'\r\n"))
	f.Add([]byte("*2\r\n$9\r\n123456789\r\n$1\r\nx\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		// One byte at a time never takes a fast path.
		reader, slowReader := NewReader(bytes.NewReader(input), reserveNothing), NewReader(iotest.OneByteReader(bytes.NewReader(input)), reserveNothing)
		for {
			parsed, err := reader.ReadRequest(testLimits)
			expected, expectedError := slowReader.ReadRequest(testLimits)
			require.Equal(t, fmt.Sprintf("%q %v %v", expected.Arguments, expected.Err, expectedError), fmt.Sprintf("%q %v %v", parsed.Arguments, parsed.Err, err))
			if err != nil {
				return
			}
		}
	})
}
