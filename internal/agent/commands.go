package agent

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/helmsgate/ringkv"
)

// unlimited is the maxArguments or keyCount of a variadic command.
const unlimited = math.MaxInt

// command describes one command. Counts and arguments exclude the command's name.
type command struct {
	minArguments, maxArguments int
	// keyCount is the number of leading arguments that are keys. run finds them in connection.keys.
	keyCount int
	flags    commandFlags
	// run writes the reply to connection.reply, starts a pending reply, or returns an error.
	run func(c *connection, arguments [][]byte) error
}

type commandFlags uint8

const (
	// flagPublic allows a command before AUTH.
	flagPublic commandFlags = 1 << iota
	// flagAsync lets a command start while earlier asynchronous writes of its keys are incomplete.
	flagAsync
	// flagBarrier starts a command after all earlier ones are complete.
	flagBarrier
)

var commands = map[string]command{
	"GET":      {1, 1, 1, 0, newReadCommand(writeSingleValue)},
	"MGET":     {1, unlimited, unlimited, 0, newReadCommand(writeValues)},
	"EXISTS":   {1, unlimited, unlimited, 0, newReadCommand(writeFoundCount)},
	"RKV.GET":  {1, 1, 1, 0, newReadCommand(writeSingleItem)},
	"RKV.MGET": {1, unlimited, unlimited, 0, newReadCommand(writeItems)},
	"SCAN":     {1, unlimited, 0, flagBarrier, (*connection).runScan},

	"RKV.WATCH":   {1, 1, 0, flagBarrier, (*connection).runWatch},
	"RKV.UNWATCH": {1, 1, 0, flagBarrier, (*connection).runUnwatch},
	"RKV.CHANGES": {0, 0, 0, flagBarrier, (*connection).runChanges},

	"SET":          {2, unlimited, 1, flagAsync, (*connection).runSet},
	"DEL":          {1, unlimited, unlimited, flagAsync, (*connection).runDelete},
	"UNLINK":       {1, unlimited, unlimited, flagAsync, (*connection).runDelete},
	"RKV.SETASYNC": {2, 2, 1, flagAsync, (*connection).runSetAsync},
	"RKV.ACQUIRE":  {1, 2, 1, 0, (*connection).runAcquire},
	"RKV.RELEASE":  {2, 2, 1, 0, (*connection).runRelease},
	"RKV.WRITER":   {0, 0, 0, 0, (*connection).runWriter},
	"RKV.OPEN":     {1, 3, 0, flagBarrier, (*connection).runOpen},
	"RKV.FLUSH":    {0, 0, 0, flagBarrier, (*connection).runFlush},

	"AUTH":    {1, 2, 0, flagPublic, (*connection).runAuth},
	"HELLO":   {0, unlimited, 0, flagPublic, (*connection).runHello},
	"QUIT":    {0, unlimited, 0, flagPublic | flagBarrier, (*connection).runQuit},
	"PING":    {0, 1, 0, 0, (*connection).runPing},
	"ECHO":    {1, 1, 0, 0, (*connection).runPing},
	"SELECT":  {1, 1, 0, 0, (*connection).runSelect},
	"CLIENT":  {1, unlimited, 0, 0, (*connection).runClient},
	"COMMAND": {0, unlimited, 0, 0, (*connection).runCommand},
	"CONFIG":  {1, unlimited, 0, 0, (*connection).runConfig},
	"INFO":    {0, unlimited, 0, 0, (*connection).runInfo},
}

var (
	errSyntax      = errors.New("syntax error")
	errTransaction = errors.New("transactions are not supported: ringkv has no atomicity across keys, and no command from MULTI to EXEC has any effect")
)

func (c *connection) dispatchCommand(next request) error {
	if next.err != nil {
		return next.err
	}
	name, arguments := convertToUpper(next.arguments[0]), next.arguments[1:]
	found, isKnown := commands[string(name)]
	switch {
	case found.flags&flagPublic == 0 && !c.isAuthenticated:
		return errNoAuth
	case (c.isInTransaction || string(name) == "MULTI") && string(name) != "QUIT":
		c.isInTransaction = string(name) != "EXEC" && string(name) != "DISCARD"
		return errTransaction
	case !isKnown:
		return fmt.Errorf("unknown command %.64q: the ringkv agent does not support it", name)
	case len(arguments) < found.minArguments || len(arguments) > found.maxArguments:
		return fmt.Errorf("wrong number of arguments for '%s' command", strings.ToLower(string(name)))
	}
	c.keys = c.keys[:0]
	for _, key := range arguments[:min(found.keyCount, len(arguments))] {
		if len(key) > ringkv.MaxKeyBytes {
			return fmt.Errorf("%w: key of %d bytes exceeds the limit of %d", ringkv.ErrTooLarge, len(key), ringkv.MaxKeyBytes)
		}
		c.keys = append(c.keys, string(key))
	}
	if found.flags&flagBarrier != 0 {
		c.finishPendingReplies()
	}
	c.waitForKeys(c.keys, found.flags&flagAsync != 0)
	if isClosed(c.ctx.Done()) {
		return nil
	}
	return found.run(c, arguments)
}

// convertToUpper changes the ASCII letters of word in place.
func convertToUpper(word []byte) []byte {
	for index, letter := range word {
		if 'a' <= letter && letter <= 'z' {
			word[index] = letter - 'a' + 'A'
		}
	}
	return word
}

// parseKeyword returns word in upper case.
func parseKeyword(word []byte) string { return string(convertToUpper(word)) }
