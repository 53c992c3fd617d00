package resp

import (
	"bytes"
	"io"
	"sync/atomic"
)

// WriteScanner finds the writes in a connection's input as it arrives. The connection itself parses
// no command while its client reads no reply. One goroutine at a time may call Read.
//
// It follows the framing of Reader up to the first protocol error, after which no command runs.
type WriteScanner struct {
	socket io.Reader
	// isWrite gets the name of a command in upper case.
	isWrite func(name []byte) bool
	// partial has the start of an incomplete line or command name, up to ReadBufferBytes.
	partial []byte
	// argumentCount is the number of the command's arguments whose header has yet to arrive.
	argumentCount int
	// remainingBytes is the rest of the current argument, with its terminator.
	remainingBytes int
	isNameNext     bool
	// hasWriteSinceMulti makes an EXEC a write.
	hasWriteSinceMulti bool
	requestCount       int64

	// lastWriteNumber is the requestCount of the last write.
	lastWriteNumber, executedCount atomic.Int64
	hasEnded                       atomic.Bool
}

// NewWriteScanner returns a scanner for the commands that isWrite selects. It has no input until Wrap.
func NewWriteScanner(isWrite func(name []byte) bool) *WriteScanner {
	return &WriteScanner{isWrite: isWrite}
}

// Wrap returns a reader of socket that passes its input through s.
func (s *WriteScanner) Wrap(socket io.Reader) io.Reader {
	s.socket = socket
	return s
}

// RecordExecution follows each request that the connection has run.
func (s *WriteScanner) RecordExecution() { s.executedCount.Add(1) }

// HasSubmittedAllWrites reports whether the connection will submit no further write. Any goroutine may call it.
func (s *WriteScanner) HasSubmittedAllWrites() bool {
	return s.hasEnded.Load() && s.executedCount.Load() >= s.lastWriteNumber.Load()
}

func (s *WriteScanner) Read(buffer []byte) (int, error) {
	byteCount, err := s.socket.Read(buffer)
	for input := buffer[:byteCount]; len(input) > 0; {
		if s.remainingBytes > 0 {
			input = s.scanArgument(input)
		} else {
			input = s.scanLine(input)
		}
	}
	if err != nil {
		s.hasEnded.Store(true)
	}
	return byteCount, err
}

func (s *WriteScanner) appendPartial(input []byte) {
	s.partial = append(s.partial, input[:min(len(input), ReadBufferBytes-len(s.partial))]...)
}

func (s *WriteScanner) scanArgument(input []byte) (rest []byte) {
	length := min(len(input), s.remainingBytes)
	if s.remainingBytes -= length; s.isNameNext {
		if s.appendPartial(input[:length]); s.remainingBytes == 0 {
			s.recordName(bytes.TrimSuffix(s.partial, []byte("\r\n")))
			s.partial, s.isNameNext = s.partial[:0], false
		}
	}
	return input[length:]
}

func (s *WriteScanner) scanLine(input []byte) (rest []byte) {
	end := bytes.IndexByte(input, '\n') + 1
	if end == 0 {
		s.appendPartial(input)
		return nil
	}
	line := input[:end]
	if len(s.partial) > 0 {
		s.appendPartial(line)
		line, s.partial = s.partial, s.partial[:0]
	}
	switch {
	case s.argumentCount > 0:
		length, _ := parseLength(line, '$', AuthenticatedLimits.maxDiscardedBytes)
		s.argumentCount, s.remainingBytes = s.argumentCount-1, length+len("\r\n")
	case line[0] == '*':
		s.requestCount++
		s.argumentCount, _ = parseLength(line, '*', AuthenticatedLimits.maxArgumentCount)
		s.isNameNext = true
	default:
		s.requestCount++
		if inline, _ := parseInlineRequest(line); len(inline.Arguments) > 0 {
			s.recordName(inline.Arguments[0])
		}
	}
	return input[end:]
}

// recordName changes name to upper case.
func (s *WriteScanner) recordName(name []byte) {
	switch ConvertToUpper(name); {
	case string(name) == "MULTI":
		s.hasWriteSinceMulti = false
	case s.isWrite(name), string(name) == "EXEC" && s.hasWriteSinceMulti:
		s.hasWriteSinceMulti = true
		s.lastWriteNumber.Store(s.requestCount)
	}
}
