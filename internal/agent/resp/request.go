// Package resp parses the commands and encodes the replies of the Redis protocol, RESP2 and RESP3.
package resp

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
	// ReadBufferBytes is also the limit on an inline command.
	ReadBufferBytes = 16 << 10
	// MaxArenaBytes bounds the memory that a connection keeps for arguments between commands.
	MaxArenaBytes = 128 << 10
	// ArgumentOverheadBytes approximates the memory of an argument beyond its bytes.
	ArgumentOverheadBytes = 24
	// MaxScratchItems bounds the elements of a slice that a connection keeps between commands.
	MaxScratchItems = 1 << 12
	// maxRefusedArguments lets a refused MSET name all keys of a commit.
	maxRefusedArguments = 2 * ringkv.MaxBatchKeys
)

// Limits bounds one command. Past maxArgumentCount or maxDiscardedBytes the
// connection closes; past the other limits the command gets an error.
type Limits struct {
	maxArgumentCount, maxArgumentBytes, maxDiscardedBytes, MaxCommandBytes int
}

var (
	AuthenticatedLimits   = Limits{maxArgumentCount: 1 << 18, maxArgumentBytes: ringkv.MaxValueBytes, maxDiscardedBytes: 8 << 20, MaxCommandBytes: 32 << 20}
	UnauthenticatedLimits = Limits{maxArgumentCount: 16, maxArgumentBytes: ReadBufferBytes, maxDiscardedBytes: ReadBufferBytes, MaxCommandBytes: 4 * ReadBufferBytes}

	ErrProtocol     = errors.New("protocol error")
	errInlineEscape = errors.New("an inline command cannot contain a backslash or a control character: send a RESP array")
)

// Request is one command as the client sent it.
type Request struct {
	Arguments [][]byte
	// Err replaces the execution of a command that was too large or malformed. Arguments then has at least
	// the first maxRefusedArguments, with nil for each refused one that is longer than a key.
	Err error
	// byteCount is the length of Arguments together, and argumentCount their declared number.
	byteCount, argumentCount int
}

// Reader reads commands without allocating for them. A request is valid until the next read.
type Reader struct {
	*bufio.Reader
	arguments [][]byte
	// arena holds the small arguments of a command that was not buffered whole.
	arena   []byte
	reserve ReserveFunc
}

// ReserveFunc precedes the allocation of each argument of a command that was not buffered whole. It gets
// the length of the arguments up to that one, the declared number of all, and the earlier arguments.
type ReserveFunc func(byteCount, argumentCount int, arguments [][]byte) error

// NewReader returns a reader of source.
func NewReader(source io.Reader, reserve ReserveFunc) *Reader {
	return &Reader{Reader: bufio.NewReaderSize(source, ReadBufferBytes), reserve: reserve}
}

// parseBuffered is the fast path of ReadRequest. It takes a well-formed array that is buffered
// whole and within limits, with arguments that point into the buffer, and leaves anything else.
func (r *Reader) parseBuffered(limits Limits) (_ Request, isParsed bool) {
	buffered, _ := r.Peek(r.Buffered())
	argumentCount, rest := cutLength(buffered, '*')
	if argumentCount < 0 || argumentCount > limits.maxArgumentCount {
		return Request{}, false
	}
	arguments := r.arguments[:0]
	for range argumentCount {
		argument, remainder := cutArgument(rest, limits)
		if argument == nil {
			return Request{}, false
		}
		arguments, rest = append(arguments, argument), remainder
	}
	consumedBytes := len(buffered) - len(rest)
	if consumedBytes+argumentCount*ArgumentOverheadBytes > limits.MaxCommandBytes {
		return Request{}, false
	}
	r.arguments = arguments
	_, _ = r.Discard(consumedBytes) // They are buffered.
	return Request{Arguments: arguments}, true
}

// cutArgument splits a complete bulk string off the start of input, or returns nil.
func cutArgument(input []byte, limits Limits) (argument, rest []byte) {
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

// allocateArgument returns length bytes that are valid until the next ReadRequest.
func (r *Reader) allocateArgument(length int) []byte {
	if length > ReadBufferBytes {
		return make([]byte, length)
	}
	if cap(r.arena)-len(r.arena) < length || r.arena == nil {
		r.arena = make([]byte, 0, min(max(2*cap(r.arena), length, 256), MaxArenaBytes))
	}
	r.arena = r.arena[:len(r.arena)+length]
	return r.arena[len(r.arena)-length : len(r.arena) : len(r.arena)]
}

// ReadRequest reads one command, which may have no arguments. An error ends the stream.
//
// The array framing is read here because redcon's readers buffer a whole command
// before returning it, whatever length it declares.
func (r *Reader) ReadRequest(limits Limits) (Request, error) {
	clear(r.arguments)
	r.arguments, r.arena = r.arguments[:0], r.arena[:0]
	if cap(r.arguments) > MaxScratchItems {
		r.arguments = nil
	}
	if _, err := r.Peek(1); err != nil {
		return Request{}, err
	}
	if parsed, isParsed := r.parseBuffered(limits); isParsed {
		return parsed, nil
	}
	line, err := readLine(r.Reader)
	if err != nil {
		return Request{}, err
	}
	if line[0] != '*' {
		return parseInlineRequest(line)
	}
	argumentCount, err := parseLength(line, '*', limits.maxArgumentCount)
	if err != nil {
		return Request{}, err
	}
	result := Request{Arguments: r.arguments, argumentCount: argumentCount}
	for range argumentCount {
		if err := result.readArgument(r, limits); err != nil {
			return Request{}, err
		}
	}
	r.arguments = result.Arguments
	return result, nil
}

func (r *Request) readArgument(reader *Reader, limits Limits) error {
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
	isKept := len(r.Arguments) < maxRefusedArguments
	if r.admitArgument(reader, length, limits) || isKept && length <= ringkv.MaxKeyBytes {
		_, err = io.ReadFull(reader, r.addArgument(reader, length))
	} else if _, err = reader.Discard(length); isKept {
		r.Arguments = append(r.Arguments, nil)
	}
	if err != nil {
		return err
	}
	if line, err = readLine(reader.Reader); err == nil && string(line) != "\r\n" {
		return fmt.Errorf("%w: argument is longer than its declared %d bytes", ErrProtocol, length)
	}
	return err
}

// admitArgument reports whether the request may take an argument of length bytes. Otherwise Err is set.
func (r *Request) admitArgument(reader *Reader, length int, limits Limits) bool {
	switch {
	case length > limits.maxArgumentBytes:
		r.Err = fmt.Errorf("%w: argument of %d bytes exceeds the limit of %d", ringkv.ErrTooLarge, length, limits.maxArgumentBytes)
	case r.Err != nil:
	case r.byteCount+length+len(r.Arguments)*ArgumentOverheadBytes > limits.MaxCommandBytes:
		r.Err = fmt.Errorf("%w: command exceeds the limit of %d bytes", ringkv.ErrTooLarge, limits.MaxCommandBytes)
	default:
		r.Err = reader.reserve(r.byteCount+length, r.argumentCount, r.Arguments)
	}
	return r.Err == nil
}

// addArgument appends an argument of length bytes, for the caller to fill.
func (r *Request) addArgument(reader *Reader, length int) []byte {
	argument := reader.allocateArgument(length)
	r.Arguments = append(r.Arguments, argument)
	r.byteCount += length
	return argument
}

// readLine returns a line with its terminator, valid until the next read.
func readLine(reader *bufio.Reader) ([]byte, error) {
	line, err := reader.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("%w: line exceeds the limit of %d bytes", ErrProtocol, reader.Size())
	}
	return line, err
}

func parseLength(line []byte, marker byte, limit int) (int, error) {
	if digits, isTerminated := bytes.CutSuffix(line[1:], []byte("\r\n")); isTerminated && line[0] == marker {
		if length, err := strconv.Atoi(string(digits)); err == nil && length >= 0 && length <= limit {
			return length, nil
		}
	}
	return 0, fmt.Errorf("%w: got %.32q, expected %q and a length of at most %d", ErrProtocol, line, marker, limit)
}

func parseInlineRequest(line []byte) (Request, error) {
	// redcon would take '$' as the start of another protocol's command.
	if line[0] == '$' {
		return Request{}, fmt.Errorf("%w: bulk string outside an array", ErrProtocol)
	}
	_, arguments, _, _, err := redcon.ReadNextCommand(bytes.Clone(line), nil)
	if err != nil {
		return Request{}, fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	// As in Redis, this keeps a web page from running commands through an HTTP request body.
	if len(arguments) > 0 && (bytes.EqualFold(arguments[0], []byte("POST")) || bytes.EqualFold(arguments[0], []byte("Host:"))) {
		return Request{}, fmt.Errorf("%w: got an HTTP Request, expected RESP", ErrProtocol)
	}
	// redcon reads these differently from Redis, and would change a key or a value.
	if bytes.ContainsAny(bytes.TrimSuffix(line, []byte("\r\n")), "\\\t\r\v\f\x00") {
		return Request{Arguments: arguments, Err: errInlineEscape}, nil
	}
	return Request{Arguments: arguments}, nil
}

// ConvertToUpper changes the ASCII letters of word in place.
func ConvertToUpper(word []byte) []byte {
	for index, letter := range word {
		if 'a' <= letter && letter <= 'z' {
			word[index] = letter - 'a' + 'A'
		}
	}
	return word
}
