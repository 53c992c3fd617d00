package resp

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func isWrite(name []byte) bool { return string(name) == "SET" || string(name) == "DEL" }

func TestWriteScannerFindsTheLastWrite(t *testing.T) {
	for input, expectedNumber := range map[string]int64{
		"GET set\r\nRKV.OWNED 0\r\nunknown\r\n":            0,
		"*2\r\n$4\r\nECHO\r\n$11\r\n\r\nSET k v\r\n\r\n":   0,
		"*2\r\n$3\r\nGET\r\n$3\r\nSET\r\n":                 0,
		"*0\r\n\r\n*2\r\n$3\r\ndel\r\n$0\r\n\r\nGET k\r\n": 3,
		"GET k\n  \"set\" k v\nGET k\n":                    2,
		"MULTI\nSET k v\nGET k\nEXEC\nGET k\n":             4,
		"SET k v\nMULTI\nGET k\nEXEC\n":                    1,
	} {
		for _, socket := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
			scanner := &WriteScanner{isWrite: isWrite, socket: socket}
			require.False(t, scanner.HasSubmittedAllWrites(), "the input has not ended")
			output, err := io.ReadAll(scanner)
			require.NoError(t, err)
			require.Equal(t, input, string(output))
			for executedCount := range expectedNumber + 1 {
				scanner.executedCount.Store(executedCount)
				require.Equal(t, executedCount == expectedNumber, scanner.HasSubmittedAllWrites(), "%q after %d requests", input, executedCount)
			}
		}
	}
}

func TestWriteScannerBoundsAnIncompleteLine(t *testing.T) {
	scanner := &WriteScanner{isWrite: isWrite, socket: strings.NewReader(strings.Repeat("x", 4*ReadBufferBytes))}
	_, err := io.ReadAll(scanner)
	require.NoError(t, err)
	require.Len(t, scanner.partial, ReadBufferBytes)
}

func FuzzWriteScanner(f *testing.F) {
	f.Add([]byte("*2\r\n$3\r\nGET\r\n$1\r\nk\r\nset k 'a b'\r\n\r\n*0\r\n*+2\r\n$03\r\nDEL\r\n$-0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		// With one byte at a time, the scanner is never ahead of the reader.
		scanner := &WriteScanner{isWrite: isWrite, socket: iotest.OneByteReader(bytes.NewReader(input))}
		reader, expected := NewReader(scanner, reserveNothing), &WriteScanner{isWrite: isWrite}
		for {
			parsed, err := reader.ReadRequest(AuthenticatedLimits)
			if err != nil {
				_, err = io.ReadAll(&WriteScanner{isWrite: isWrite, socket: bytes.NewReader(input)})
				require.NoError(t, err)
				return
			}
			if expected.requestCount++; len(parsed.Arguments) > 0 {
				expected.recordName(parsed.Arguments[0])
			}
			require.Equal(t, expected.requestCount, scanner.requestCount)
			require.Equal(t, expected.lastWriteNumber.Load(), scanner.lastWriteNumber.Load())
		}
	})
}
