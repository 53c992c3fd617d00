package agent

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/helmsgate/ringkv"
)

const (
	// readBufferBytes is also the limit on an inline command.
	readBufferBytes = 16 << 10
	// argumentOverheadBytes approximates the memory of an argument beyond its bytes.
	argumentOverheadBytes = 24
)

// requestLimits bounds one command. Past maxArgumentCount or maxDiscardedBytes the
// connection closes; past the other limits the command gets an error.
type requestLimits struct {
	maxArgumentCount, maxArgumentBytes, maxDiscardedBytes, maxCommandBytes int
}

var (
	authenticatedLimits   = requestLimits{maxArgumentCount: 1 << 18, maxArgumentBytes: ringkv.MaxValueBytes, maxDiscardedBytes: 8 << 20, maxCommandBytes: 32 << 20}
	unauthenticatedLimits = requestLimits{maxArgumentCount: 16, maxArgumentBytes: readBufferBytes, maxDiscardedBytes: readBufferBytes, maxCommandBytes: 4 * readBufferBytes}

	errProtocol     = errors.New("protocol error")
	errInlineEscape = errors.New("an inline command cannot contain a backslash or a control character: send a RESP array")
)

// request is one command as the client sent it.
type request struct {
	arguments [][]byte
	byteCount int
	// err replaces the execution of a command that was too large or malformed.
	err error
}

// readRequest reads one command, which may have no arguments. An error ends the stream.
//
// The array framing is read here because redcon's readers buffer a whole command
// before returning it, whatever length it declares.
func readRequest(reader *bufio.Reader, limits requestLimits) (request, error) {
	line, err := readLine(reader)
	if err != nil {
		return request{}, err
	}
	if line[0] != '*' {
		return parseInlineRequest(line)
	}
	argumentCount, err := parseLength(line, '*', limits.maxArgumentCount)
	if err != nil {
		return request{}, err
	}
	result := request{arguments: make([][]byte, 0, min(argumentCount, 64))}
	for range argumentCount {
		if err := result.readArgument(reader, limits); err != nil {
			return request{}, err
		}
	}
	return result, nil
}

func (r *request) readArgument(reader *bufio.Reader, limits requestLimits) error {
	line, err := readLine(reader)
	if err != nil {
		return err
	}
	length, err := parseLength(line, '$', limits.maxDiscardedBytes)
	if err != nil {
		return err
	}
	if length > limits.maxArgumentBytes {
		r.err = fmt.Errorf("%w: argument of %d bytes exceeds the limit of %d", ringkv.ErrTooLarge, length, limits.maxArgumentBytes)
	} else if r.err == nil && r.byteCount+length > limits.maxCommandBytes {
		r.err = fmt.Errorf("%w: command exceeds the limit of %d bytes", ringkv.ErrTooLarge, limits.maxCommandBytes)
	}
	if r.err != nil {
		_, err = reader.Discard(length)
	} else {
		argument := make([]byte, length)
		_, err = io.ReadFull(reader, argument)
		r.arguments = append(r.arguments, argument)
		r.byteCount += length + argumentOverheadBytes
	}
	if err != nil {
		return err
	}
	if line, err = readLine(reader); err == nil && string(line) != "\r\n" {
		return fmt.Errorf("%w: argument is longer than its declared %d bytes", errProtocol, length)
	}
	return err
}

// readLine returns a line with its terminator, valid until the next read.
func readLine(reader *bufio.Reader) ([]byte, error) {
	line, err := reader.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("%w: line exceeds the limit of %d bytes", errProtocol, reader.Size())
	}
	return line, err
}

func parseLength(line []byte, marker byte, limit int) (int, error) {
	if digits, isTerminated := bytes.CutSuffix(line[1:], []byte("\r\n")); isTerminated && line[0] == marker {
		if length, err := strconv.Atoi(string(digits)); err == nil && length >= 0 && length <= limit {
			return length, nil
		}
	}
	return 0, fmt.Errorf("%w: got %.32q, expected %q and a length of at most %d", errProtocol, line, marker, limit)
}

func parseInlineRequest(line []byte) (request, error) {
	// redcon would take '$' as the start of another protocol's command.
	if line[0] == '$' {
		return request{}, fmt.Errorf("%w: bulk string outside an array", errProtocol)
	}
	_, arguments, _, _, err := redcon.ReadNextCommand(bytes.Clone(line), nil)
	if err != nil {
		return request{}, fmt.Errorf("%w: %w", errProtocol, err)
	}
	// As in Redis, this keeps a web page from running commands through an HTTP request body.
	if len(arguments) > 0 && (bytes.EqualFold(arguments[0], []byte("POST")) || bytes.EqualFold(arguments[0], []byte("Host:"))) {
		return request{}, fmt.Errorf("%w: got an HTTP request, expected RESP", errProtocol)
	}
	// redcon reads these differently from Redis, and would change a key or a value.
	if bytes.ContainsAny(bytes.TrimSuffix(line, []byte("\r\n")), "\\\t\r\v\f\x00") {
		return request{err: errInlineEscape}, nil
	}
	return request{arguments: arguments}, nil
}
