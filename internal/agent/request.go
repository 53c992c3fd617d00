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
	// maxArenaBytes bounds the memory that a connection keeps for arguments between commands.
	maxArenaBytes = 128 << 10
	// argumentOverheadBytes approximates the memory of an argument beyond its bytes.
	argumentOverheadBytes = 24
	// argumentReserveBytes is reserved in addition, for its element of connection.keys and the spare capacity of both slices.
	argumentReserveBytes = 26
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

// requestReader reads commands without allocating for them. A request is valid until the next read.
type requestReader struct {
	*bufio.Reader
	arguments [][]byte
	// arena holds the small arguments of a command that was not buffered whole.
	arena []byte
	// reserve precedes the allocation of each argument of such a command, and gets the command's size with it, and the earlier arguments.
	reserve func(byteCount int, arguments [][]byte) error
}

func newRequestReader(source io.Reader, reserve func(byteCount int, arguments [][]byte) error) *requestReader {
	return &requestReader{Reader: bufio.NewReaderSize(source, readBufferBytes), reserve: reserve}
}

// parseBuffered is the fast path of readRequest. It takes a well-formed array that is buffered
// whole and within limits, with arguments that point into the buffer, and leaves anything else.
func (r *requestReader) parseBuffered(limits requestLimits) (_ request, isParsed bool) {
	buffered, _ := r.Peek(r.Buffered())
	argumentCount, rest := cutLength(buffered, '*')
	if argumentCount < 0 || argumentCount > limits.maxArgumentCount {
		return request{}, false
	}
	arguments := r.arguments[:0]
	for range argumentCount {
		argument, remainder := cutArgument(rest, limits)
		if argument == nil {
			return request{}, false
		}
		arguments, rest = append(arguments, argument), remainder
	}
	consumedBytes := len(buffered) - len(rest)
	if consumedBytes+argumentCount*argumentOverheadBytes > limits.maxCommandBytes {
		return request{}, false
	}
	r.arguments = arguments
	_, _ = r.Discard(consumedBytes) // They are buffered.
	return request{arguments: arguments}, true
}

// cutArgument splits a complete bulk string off the start of input, or returns nil.
func cutArgument(input []byte, limits requestLimits) (argument, rest []byte) {
	length, rest := cutLength(input, '$')
	if length < 0 || length > limits.maxArgumentBytes || len(rest) < length+2 || rest[length] != '\r' || rest[length+1] != '\n' {
		return nil, nil
	}
	return rest[:length:length], rest[length+2:]
}

// cutLength splits a complete line of marker and up to 8 digits off the start of input, or returns -1.
func cutLength(input []byte, marker byte) (length int, rest []byte) {
	if len(input) == 0 || input[0] != marker {
		return -1, nil
	}
	end := 1
	for ; end < min(len(input), 9) && input[end]-'0' <= 9; end++ {
		length = 10*length + int(input[end]-'0')
	}
	if end == 1 || len(input) < end+2 || input[end] != '\r' || input[end+1] != '\n' {
		return -1, nil
	}
	return length, input[end+2:]
}

// allocateArgument returns length bytes that are valid until the next readRequest.
func (r *requestReader) allocateArgument(length int) []byte {
	if length > readBufferBytes {
		return make([]byte, length)
	}
	if cap(r.arena)-len(r.arena) < length || r.arena == nil {
		r.arena = make([]byte, 0, min(max(2*cap(r.arena), length, 256), maxArenaBytes))
	}
	r.arena = r.arena[:len(r.arena)+length]
	return r.arena[len(r.arena)-length : len(r.arena) : len(r.arena)]
}

// readRequest reads one command, which may have no arguments. An error ends the stream.
//
// The array framing is read here because redcon's readers buffer a whole command
// before returning it, whatever length it declares.
func (r *requestReader) readRequest(limits requestLimits) (request, error) {
	clear(r.arguments)
	r.arguments, r.arena = r.arguments[:0], r.arena[:0]
	if cap(r.arguments) > maxScratchItems {
		r.arguments = nil
	}
	if _, err := r.Peek(1); err != nil {
		return request{}, err
	}
	if parsed, isParsed := r.parseBuffered(limits); isParsed {
		return parsed, nil
	}
	line, err := readLine(r.Reader)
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
	result := request{arguments: r.arguments}
	for range argumentCount {
		if err := result.readArgument(r, limits); err != nil {
			return request{}, err
		}
	}
	r.arguments = result.arguments
	return result, nil
}

func (r *request) readArgument(reader *requestReader, limits requestLimits) error {
	buffered, _ := reader.Peek(reader.Buffered())
	if argument, rest := cutArgument(buffered, limits); argument != nil && r.admitArgument(reader, len(argument), limits) {
		copy(r.addArgument(reader, len(argument)), argument)
		_, err := reader.Discard(len(buffered) - len(rest))
		return err
	}
	line, err := readLine(reader.Reader)
	if err != nil {
		return err
	}
	length, err := parseLength(line, '$', limits.maxDiscardedBytes)
	if err != nil {
		return err
	}
	if !r.admitArgument(reader, length, limits) {
		_, err = reader.Discard(length)
	} else {
		_, err = io.ReadFull(reader, r.addArgument(reader, length))
	}
	if err != nil {
		return err
	}
	if line, err = readLine(reader.Reader); err == nil && string(line) != "\r\n" {
		return fmt.Errorf("%w: argument is longer than its declared %d bytes", errProtocol, length)
	}
	return err
}

// admitArgument reports whether the request may take an argument of length bytes. Otherwise err is set.
func (r *request) admitArgument(reader *requestReader, length int, limits requestLimits) bool {
	switch {
	case length > limits.maxArgumentBytes:
		r.err = fmt.Errorf("%w: argument of %d bytes exceeds the limit of %d", ringkv.ErrTooLarge, length, limits.maxArgumentBytes)
	case r.err != nil:
	case r.byteCount+length > limits.maxCommandBytes:
		r.err = fmt.Errorf("%w: command exceeds the limit of %d bytes", ringkv.ErrTooLarge, limits.maxCommandBytes)
	default:
		r.err = reader.reserve(r.byteCount+length+len(r.arguments)*argumentReserveBytes, r.arguments)
	}
	return r.err == nil
}

// addArgument appends an argument of length bytes, for the caller to fill.
func (r *request) addArgument(reader *requestReader, length int) []byte {
	argument := reader.allocateArgument(length)
	r.arguments = append(r.arguments, argument)
	r.byteCount += length + argumentOverheadBytes
	return argument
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
