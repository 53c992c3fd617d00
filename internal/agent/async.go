package agent

import (
	"cmp"
	"fmt"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/writers"
)

// runSetAsync replies once the write is queued. RKV.FLUSH reports a later failure.
func (c *connection) runSetAsync(arguments [][]byte) error {
	options, err := parsePutOptions(arguments[2:])
	if err := cmp.Or(err, c.server.checkOwnedKeys(c.keys)); err != nil {
		return err
	}
	key, session := c.keys[0], c.session
	session.WaitForWindow()
	var write *writers.AsyncWrite
	if _, err := c.submitWrite(func(*ringkv.Writer) []*ringkv.Future {
		write = session.PutAsync(key, arguments[1], options)
		return []*ringkv.Future{write.Future}
	}, func(err error) { write.HandleCompletion(err) }); err != nil {
		return err
	}
	c.reply.WriteOK()
	return write.Err
}

// waitForAsyncWrites makes a command that does not go through the writer follow the connection's earlier RKV.SETASYNC commands.
func (c *connection) waitForAsyncWrites(next *command, arguments [][]byte) error {
	channels := c.session.ListAsyncWrites(next.listKeys(arguments), next.flags&flagScan != 0)
	if len(channels) == 0 {
		return nil
	}
	c.stream.FinishPending()
	return c.memory.runClusterWait(func() error { return c.session.WaitForAsyncWrites(channels) })
}

// runMark replies with the argument of a flush of the writer's later asynchronous writes.
func (c *connection) runMark([][]byte) error {
	_, err := c.getWriter()
	if err == nil {
		c.reply.WriteString(c.session.GetMark().String())
	}
	return err
}

// runFlush implements RKV.FLUSH mark.
func (c *connection) runFlush(arguments [][]byte) error {
	if len(arguments) != 1 {
		return fmt.Errorf("%w, expected RKV.FLUSH mark, with the reply of an RKV.MARK that precedes the writes", errSyntax)
	}
	mark, isValid := writers.ParsePosition(string(arguments[0]))
	if !isValid {
		return fmt.Errorf("%w: the mark is %.48q, expected a reply of RKV.MARK", errSyntax, arguments[0])
	}
	if _, err := c.getWriter(); err != nil {
		return err
	}
	if err := c.session.Flush(mark); err != nil {
		return err
	}
	c.reply.WriteOK()
	return nil
}

// runQuit closes the connection, after a flush of its own asynchronous writes.
func (c *connection) runQuit([][]byte) error {
	var err error
	if c.session.HasAsyncWrites() {
		err = c.session.FlushOwnWrites()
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
