package agent

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/helmsgate/ringkv"
)

// runSetAsync replies once the write is queued. RKV.FLUSH reports a later failure.
func (c *connection) runSetAsync(arguments [][]byte) error {
	options, err := parsePutOptions(arguments[2:])
	if err := cmp.Or(err, c.server.checkOwnedKeys(c.keys)); err != nil {
		return err
	}
	key, session := c.keys[0], c.session
	session.WaitForWindow()
	futures, err := c.submitWrite(func(*ringkv.Writer) []*ringkv.Future {
		return []*ringkv.Future{session.PutAsync(key, arguments[1], options)}
	}, func(future *ringkv.Future) { session.HandleCompletion(key, future) })
	if err == nil {
		err = session.TrackWrite(futures[0])
	}
	c.reply.WriteOK()
	return err
}

// waitForAsyncWrites makes a read reflect the connection's earlier RKV.SETASYNC commands.
func (c *connection) waitForAsyncWrites(next *command, arguments [][]byte) error {
	channels := c.session.ListAsyncWrites(next.listKeys(arguments), next.flags&flagScan != 0)
	if len(channels) == 0 {
		return nil
	}
	c.stream.FinishPending()
	return c.memory.runClusterWait(func() error { return c.session.WaitForAsyncWrites(channels) })
}

// runFlush implements RKV.FLUSH [ACK number].
func (c *connection) runFlush(arguments [][]byte) error {
	writer, err := c.getWriter()
	if err != nil {
		return err
	}
	if len(arguments) > 0 {
		number, err := strconv.ParseUint(string(arguments[len(arguments)-1]), 10, 64)
		if err != nil || len(arguments) != 2 || parseKeyword(arguments[0]) != "ACK" {
			return fmt.Errorf("%w, expected RKV.FLUSH [ACK number]", errSyntax)
		}
		c.session.Acknowledge(number)
	}
	stopCause := writer.Err()
	if err := cmp.Or(c.session.Flush(), stopCause); err != nil {
		return err
	}
	c.reply.WriteOK()
	return nil
}

// runQuit closes the connection. Its reply is the reply of a flush, if an RKV.SETASYNC awaits one.
func (c *connection) runQuit([][]byte) error {
	var err error
	if c.session.HasUnconfirmedWrites() {
		err = c.session.Flush()
	}
	if err != nil {
		c.output.WriteError(err)
	} else {
		c.output.WriteOK()
	}
	c.stream.Flush()
	c.hasQuit = true
	c.cancel()
	return nil
}
