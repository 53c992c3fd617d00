package agent

import (
	"bytes"
	"io"
	"sync/atomic"
)

// writeScanner finds the writes in a connection's input as it arrives. The connection itself parses
// no command while its client reads no reply. One goroutine at a time may call Read.
//
// It follows the framing of requestReader up to the first protocol error, after which no command runs.
type writeScanner struct {
	socket io.Reader
	// partial has the start of an incomplete line or command name, up to readBufferBytes.
	partial []byte
	// argumentCount is the number of the command's arguments whose header has yet to arrive.
	argumentCount int
	// remainingBytes is the rest of the current argument, with its terminator.
	remainingBytes int
	isNameNext     bool
	// hasWriteSinceMulti makes an EXEC a write.
	hasWriteSinceMulti bool
	requestCount       int64

	// lastWriteNumber is the requestCount of the last write. The connection adds each request that it has run to executedCount.
	lastWriteNumber, executedCount atomic.Int64
	hasEnded                       atomic.Bool
}

// hasSubmittedAllWrites reports whether the connection will submit no further write. Any goroutine may call it.
func (s *writeScanner) hasSubmittedAllWrites() bool {
	return s.hasEnded.Load() && s.executedCount.Load() >= s.lastWriteNumber.Load()
}

func (s *writeScanner) Read(buffer []byte) (int, error) {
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

func (s *writeScanner) appendPartial(input []byte) {
	s.partial = append(s.partial, input[:min(len(input), readBufferBytes-len(s.partial))]...)
}

func (s *writeScanner) scanArgument(input []byte) (rest []byte) {
	length := min(len(input), s.remainingBytes)
	if s.remainingBytes -= length; s.isNameNext {
		if s.appendPartial(input[:length]); s.remainingBytes == 0 {
			s.recordName(bytes.TrimSuffix(s.partial, []byte("\r\n")))
			s.partial, s.isNameNext = s.partial[:0], false
		}
	}
	return input[length:]
}

func (s *writeScanner) scanLine(input []byte) (rest []byte) {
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
		length, _ := parseLength(line, '$', authenticatedLimits.maxDiscardedBytes)
		s.argumentCount, s.remainingBytes = s.argumentCount-1, length+len("\r\n")
	case line[0] == '*':
		s.requestCount++
		s.argumentCount, _ = parseLength(line, '*', authenticatedLimits.maxArgumentCount)
		s.isNameNext = true
	default:
		s.requestCount++
		if inline, _ := parseInlineRequest(line); len(inline.arguments) > 0 {
			s.recordName(inline.arguments[0])
		}
	}
	return input[end:]
}

// recordName changes name to upper case.
func (s *writeScanner) recordName(name []byte) {
	switch found := commands[string(convertToUpper(name))]; {
	case string(name) == "MULTI":
		s.hasWriteSinceMulti = false
	case found != nil && found.flags&(flagAsync|flagOwnership) != 0, string(name) == "EXEC" && s.hasWriteSinceMulti:
		s.hasWriteSinceMulti = true
		s.lastWriteNumber.Store(s.requestCount)
	}
}
