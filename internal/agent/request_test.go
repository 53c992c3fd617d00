package agent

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

var testLimits = requestLimits{maxArgumentCount: 4, maxArgumentBytes: 8, maxDiscardedBytes: 16, maxCommandBytes: 64}

func reserveNothing(int, [][]byte) error { return nil }

func TestReadRequest(t *testing.T) {
	for input, expected := range map[string]struct {
		arguments                 string
		requestError, streamError error
	}{
		"*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n":       {arguments: "GET|a\r\nb"},
		"*2\r\n$3\r\nGET\r\n$0\r\n\r\n":             {arguments: "GET|"},
		"set k \"a b\"\n":                           {arguments: "set|k|a b"},
		"set k \"\\x41\"\r\n":                       {requestError: errInlineEscape},
		"del a\tb\n":                                {requestError: errInlineEscape},
		"\r\n":                                      {},
		"*0\r\n":                                    {},
		"*2\r\n$9\r\n123456789\r\n$1\r\nx\r\n":      {requestError: ringkv.ErrTooLarge},
		"*4\r\n" + strings.Repeat("$1\r\nx\r\n", 4): {arguments: "x|x|x", requestError: ringkv.ErrTooLarge},
		"*1\r\n$17\r\n":                             {streamError: errProtocol},
		"*1\r\n$-1\r\n":                             {streamError: errProtocol},
		"*1\r\n$9223372036854775807\r\n":            {streamError: errProtocol},
		"*5\r\n":                                    {streamError: errProtocol},
		"*1\r\n:1\r\n":                              {streamError: errProtocol},
		"*1\r\n$1\r\nab\r\n":                        {streamError: errProtocol},
		"$1 x\r\n":                                  {streamError: errProtocol},
		"get \"k\n":                                 {streamError: errProtocol},
		"POST / HTTP/1.1\r\n":                       {streamError: errProtocol},
		strings.Repeat("x", 20000):                  {streamError: errProtocol},
		"*1\r\n$3\r\nGE":                            {streamError: io.ErrUnexpectedEOF},
	} {
		reader := newRequestReader(strings.NewReader(input), reserveNothing)
		parsed, err := reader.readRequest(testLimits)
		require.ErrorIs(t, err, expected.streamError, "%q", input)
		require.ErrorIs(t, parsed.err, expected.requestError, "%q", input)
		require.Equal(t, expected.arguments, string(bytes.Join(parsed.arguments, []byte("|"))), "%q", input)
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
		reader, slowReader := newRequestReader(bytes.NewReader(input), reserveNothing), newRequestReader(iotest.OneByteReader(bytes.NewReader(input)), reserveNothing)
		for {
			parsed, err := reader.readRequest(testLimits)
			expected, expectedError := slowReader.readRequest(testLimits)
			require.Equal(t, fmt.Sprintf("%q %v %v", expected.arguments, expected.err, expectedError), fmt.Sprintf("%q %v %v", parsed.arguments, parsed.err, err))
			if err != nil {
				return
			}
		}
	})
}
