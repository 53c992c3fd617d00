package agent

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/resp"
)

// unlimited is the maxArguments or keyCount of a variadic command.
const unlimited = math.MaxInt

// maxDuration bounds the durations in commands, and stands for no timeout.
const maxDuration = 100 * 365 * 24 * time.Hour

// command describes one command. Counts and arguments exclude the command's name.
type command struct {
	minArguments, maxArguments int
	// keyCount is the number of leading arguments that are keys. run finds them in connection.keys.
	keyCount int
	flags    commandFlags
	// run writes the reply to connection.reply, starts a pending reply, or returns an error.
	// If no reply is pending, it may write to connection.output instead.
	run func(c *connection, arguments [][]byte) error
}

type commandFlags uint16

const (
	// flagPublic allows a command before AUTH.
	flagPublic commandFlags = 1 << iota
	// flagAsync lets a command start while earlier asynchronous writes of its keys are incomplete.
	flagAsync
	// flagBarrier starts a command after all earlier ones are complete.
	flagBarrier
	// flagRead allows a command among the reads of a transaction. It must copy the keys that it keeps.
	flagRead
	// flagImmediate runs a command inside a transaction, instead of queueing it.
	flagImmediate
	// flagTTL marks a read that needs the remaining TTL of its key.
	flagTTL
	// flagScan marks a command that may read any key.
	flagScan
	// flagWrite marks a write that starts after the earlier ones of its keys are complete. Every other write has flagAsync.
	flagWrite
	// flagOutsideWriter marks a command that is no read, and that the writer does not order behind the asynchronous writes of its key.
	flagOutsideWriter
)

// commands is set by init, because EXEC refers to it.
var commands map[string]*command

func init() { commands = listCommands() }

func listCommands() map[string]*command {
	return map[string]*command{
		"GET":       {1, 1, 1, flagRead, newReadCommand(formatValue)},
		"MGET":      {1, unlimited, unlimited, flagRead, newReadCommand(formatValues)},
		"EXISTS":    {1, unlimited, unlimited, flagRead, newReadCommand(formatFoundCount)},
		"RKV.GET":   {1, 2, 1, flagRead, (*connection).runGetItem},
		"RKV.MGET":  {1, unlimited, unlimited, flagRead, newReadCommand(formatItems)},
		"RKV.ITEMS": {1, unlimited, unlimited, flagRead, newReadCommand(formatOwnedItems)},
		"TYPE":      {1, 1, 1, flagRead, newReadCommand(formatType)},
		"STRLEN":    {1, 1, 1, flagRead, newReadCommand(formatLength)},
		"GETRANGE":  {3, 3, 1, flagRead, (*connection).runGetRange},
		"MEMORY":    {1, unlimited, 0, flagBarrier | flagScan, (*connection).runMemory},
		"TTL":       {1, 1, 1, flagRead | flagTTL, newTTLCommand(time.Second)},
		"PTTL":      {1, 1, 1, flagRead | flagTTL, newTTLCommand(time.Millisecond)},
		"SCAN":      {1, unlimited, 0, flagBarrier | flagScan, (*connection).runScan},
		"RKV.SCAN":  {1, unlimited, 0, flagBarrier | flagScan, (*connection).runScanPage},
		"DBSIZE":    {0, 0, 0, flagBarrier | flagScan, (*connection).runKeyCount},
		"RKV.OWNED": {1, unlimited, 0, flagBarrier | flagScan, (*connection).runScanOwned},

		"MULTI":   {0, 0, 0, 0, (*connection).runMulti},
		"EXEC":    {0, 0, 0, flagImmediate, (*connection).runExec},
		"DISCARD": {0, 0, 0, flagImmediate, (*connection).runDiscard},

		"INCR":    {1, 1, 1, flagWrite, newIncrementCommand(1)},
		"INCRBY":  {2, 2, 1, flagWrite, newIncrementCommand(1)},
		"DECR":    {1, 1, 1, flagWrite, newIncrementCommand(-1)},
		"DECRBY":  {2, 2, 1, flagWrite, newIncrementCommand(-1)},
		"GETDEL":  {1, 1, 1, flagWrite, (*connection).runGetAndDelete},
		"DELIFEQ": {2, 2, 1, flagWrite, (*connection).runDeleteIfEqual},
		"EXPIRE":  {2, 2, 1, flagWrite, newExpireCommand(time.Second)},
		"PEXPIRE": {2, 2, 1, flagWrite, newExpireCommand(time.Millisecond)},
		"PERSIST": {1, 1, 1, flagWrite, (*connection).runPersist},
		"SETNX":   {2, 2, 1, flagAsync, (*connection).runSetIfAbsent},
		"RKV.CAS": {2, 3, 1, flagWrite | flagOutsideWriter, (*connection).runCompareAndSwap},

		"RKV.SEND":        {3, unlimited, 0, flagAsync, newSendCommand(false)},
		"RKV.CALL":        {3, unlimited, 0, flagAsync, newSendCommand(true)},
		"RKV.SUBSCRIBE":   {1, 1, 1, flagOutsideWriter, (*connection).runSubscribe},
		"RKV.UNSUBSCRIBE": {1, 1, 1, 0, (*connection).runUnsubscribe},
		"RKV.RECEIVE":     {0, 3, 0, flagBarrier, (*connection).runReceive},
		"RKV.ACK":         {2, 3, 0, flagAsync, (*connection).runAcknowledge},
		"RKV.BARRIER":     {0, 0, 0, 0, (*connection).runBarrier},
		"RKV.AFTER":       {1, 1, 0, flagAsync, (*connection).runAfter},

		"RKV.WATCH":   {1, 1, 0, 0, (*connection).runWatch},
		"RKV.UNWATCH": {1, 1, 0, flagBarrier, (*connection).runUnwatch},
		"RKV.CHANGES": {0, 3, 0, flagBarrier, (*connection).runChanges},

		"SET":          {2, unlimited, 1, flagAsync, (*connection).runSet},
		"DEL":          {1, unlimited, unlimited, flagAsync, (*connection).runDelete},
		"UNLINK":       {1, unlimited, unlimited, flagAsync, (*connection).runDelete},
		"SETEX":        {3, 3, 1, flagAsync, newSetExpiryCommand("EX")},
		"PSETEX":       {3, 3, 1, flagAsync, newSetExpiryCommand("PX")},
		"RKV.SETASYNC": {2, unlimited, 1, flagAsync, (*connection).runSetAsync},
		"RKV.ACQUIRE":  {1, 2, 1, flagWrite, (*connection).runAcquire},
		"MSET":         {2, unlimited, 0, flagAsync, newCommitCommand((*stagedWrites).stagePairs)},
		"RKV.SET":      {2, unlimited, 0, flagAsync, newCommitCommand((*stagedWrites).stageConditionalSet)},
		"RKV.DEL":      {2, 2, 0, flagAsync, newCommitCommand((*stagedWrites).stageConditionalDelete)},
		"RKV.MACQUIRE": {1, unlimited, unlimited, flagWrite, (*connection).runAcquireGroup},
		"RKV.RELEASE":  {1, 4, 1, flagWrite, (*connection).runRelease},
		"RKV.WRITER":   {0, 0, 0, 0, (*connection).runWriter},
		"RKV.WRITERS":  {1, 4, 0, flagBarrier, (*connection).runWriters},
		"RKV.ADOPT":    {2, 3, 0, flagBarrier | flagWrite, (*connection).runAdopt},
		"RKV.OPEN":     {1, 5, 0, flagBarrier, (*connection).runOpen},
		"RKV.MARK":     {0, 0, 0, 0, (*connection).runMark},
		"RKV.FLUSH":    {0, 2, 0, flagBarrier, (*connection).runFlush},

		"AUTH":    {1, 2, 0, flagPublic, (*connection).runAuth},
		"HELLO":   {0, unlimited, 0, flagPublic | flagBarrier, (*connection).runHello},
		"QUIT":    {0, unlimited, 0, flagPublic | flagImmediate | flagBarrier, (*connection).runQuit},
		"PING":    {0, 1, 0, flagRead, (*connection).runPing},
		"ECHO":    {1, 1, 0, flagRead, (*connection).runPing},
		"SELECT":  {1, 1, 0, 0, (*connection).runSelect},
		"CLIENT":  {1, unlimited, 0, 0, (*connection).runClient},
		"COMMAND": {0, unlimited, 0, 0, (*connection).runCommand},
		"CONFIG":  {1, unlimited, 0, 0, (*connection).runConfig},
		"MODULE":  {1, 1, 0, 0, (*connection).runModule},
		"INFO":    {0, unlimited, 0, 0, (*connection).runInfo},
	}
}

// readsKeys is false for a nil command.
func (c *command) readsKeys() bool { return c != nil && c.flags&flagRead != 0 && c.keyCount > 0 }

// listKeys returns the arguments that are keys.
func (c *command) listKeys(arguments [][]byte) [][]byte {
	return arguments[:min(c.keyCount, len(arguments))]
}

// listWrittenKeys returns the keys that the command name writes or acquires. arguments may be invalid, or have nil for a dropped one.
func (c *command) listWrittenKeys(name string, arguments [][]byte) (keys [][]byte) {
	switch {
	case c.flags&(flagAsync|flagWrite) == 0 || name == "RKV.SEND" || name == "RKV.CALL" || name == "RKV.AFTER" || name == "RKV.ADOPT":
		return nil
	case name == "MSET":
		for pair := range slices.Chunk(arguments, 2) {
			keys = append(keys, pair[0])
		}
		return keys
	}
	return arguments[:min(max(c.keyCount, 1), len(arguments))]
}

func isWriteCommand(name []byte) bool {
	found := commands[string(name)]
	return found != nil && found.flags&(flagAsync|flagWrite) != 0
}

// borrowKey returns argument without a copy.
func borrowKey(argument []byte) string {
	return unsafe.String(unsafe.SliceData(argument), len(argument))
}

var errSyntax = errors.New("syntax error")

func (c *connection) dispatchCommand(next resp.Request) error {
	if len(next.Arguments) == 0 {
		c.recordCommand(nil, "", nil, true)
		return next.Err
	}
	name, arguments := resp.ConvertToUpper(next.Arguments[0]), next.Arguments[1:]
	found, isKnown := commands[string(name)]
	c.recordCommand(found, string(name), arguments, next.Err != nil)
	switch {
	case next.Err != nil:
		return next.Err
	case !c.access.isAuthenticated && (!isKnown || found.flags&flagPublic == 0):
		return errNoAuth
	case !isKnown:
		return fmt.Errorf("unknown command %.64q: the ringkv agent does not support it", name)
	case len(arguments) < found.minArguments || len(arguments) > found.maxArguments:
		return fmt.Errorf("wrong number of arguments for '%s' command", strings.ToLower(string(name)))
	}
	// The reads of a transaction have waited before they were queued.
	if c.session.HasAsyncWrites() && found.flags&(flagRead|flagScan|flagOutsideWriter) != 0 && !c.stream.IsInsideReply {
		if err := c.waitForAsyncWrites(found, arguments); err != nil {
			return err
		}
	}
	if c.transaction.isOpen() && found.flags&flagImmediate == 0 {
		return c.queueRequest(next, found)
	}
	c.resetKeys()
	c.keys = slices.Grow(c.keys, min(found.keyCount, len(arguments)))
	for _, key := range found.listKeys(arguments) {
		if len(key) > ringkv.MaxKeyBytes {
			return fmt.Errorf("%w: key of %d bytes exceeds the limit of %d", ringkv.ErrTooLarge, len(key), ringkv.MaxKeyBytes)
		}
		if found.flags&flagRead != 0 {
			c.keys = append(c.keys, borrowKey(key))
		} else {
			c.keys = append(c.keys, string(key))
		}
	}
	if found.flags&flagBarrier != 0 {
		c.stream.FinishPending()
	}
	c.stream.WaitForKeys(c.keys, found.flags&flagAsync != 0)
	if c.ctx.Err() != nil {
		return nil
	}
	return found.run(c, arguments)
}

func (c *connection) resetKeys() {
	clear(c.keys)
	if c.keys = c.keys[:0]; cap(c.keys) > resp.MaxScratchItems {
		c.keys = nil
	}
}

var errNotInteger = errors.New("value is not an integer or out of range")

// parseInteger takes only the shortest decimal form, as Redis does.
func parseInteger(text []byte) (int64, error) {
	number, err := strconv.ParseInt(borrowKey(text[:min(len(text), 21)]), 10, 64)
	if err != nil || strconv.FormatInt(number, 10) != borrowKey(text) {
		return 0, errNotInteger
	}
	return number, nil
}

// parseDuration parses the value of option, a count of unit.
func parseDuration(option string, argument []byte, unit time.Duration) (time.Duration, error) {
	count, err := strconv.ParseUint(string(argument), 10, 64)
	if limit := uint64(maxDuration / unit); err != nil || count > limit {
		return 0, fmt.Errorf("%w: %s is %.32q, expected an integer from 0 to %d", errSyntax, option, argument, limit)
	}
	return time.Duration(count) * unit, nil
}

// parseBlockTimeout parses the milliseconds of BLOCK, of which 0 means no timeout.
func parseBlockTimeout(argument []byte) (time.Duration, error) {
	timeout, err := parseDuration("BLOCK", argument, time.Millisecond)
	return cmp.Or(timeout, maxDuration), err
}

// parseKeyword returns word in upper case.
func parseKeyword(word []byte) string { return string(resp.ConvertToUpper(word)) }
