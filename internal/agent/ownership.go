package agent

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// runOpen implements RKV.OPEN name [IFEPOCH epoch] [LEASE milliseconds]. It first waits for the writes of the
// connection's previous writer, and of the name's in this agent. The next flush reports any that are not saved.
func (c *connection) runOpen(arguments [][]byte) error {
	if shared := c.server.config.WriterName; shared != "" {
		return fmt.Errorf("RKV.OPEN is not allowed under --writer %q, because a reconnected client would silently write under that name", shared)
	}
	options, err := parseOpenOptions(arguments[1:])
	if err != nil {
		return err
	}
	name := string(arguments[0])
	if err := c.checkWriterName(name); err != nil {
		return err
	}
	if c.writer != nil {
		if err := c.waitForWriter(c.writer); err != nil && c.writer.Err() == nil {
			return fmt.Errorf("%w: the connection keeps its writer: %s", ringkv.ErrUnavailable, err.Error())
		}
	}
	names := &c.server.writerNames
	entry := names.addReference(name)
	if predecessor, _ := names.getWriter(entry); predecessor != nil {
		// A write to an unavailable range must not keep a restarted zone from its other keys.
		_ = c.waitForWriter(predecessor)
	}
	var (
		opened   *ringkv.Writer
		failures *writerFailures
	)
	if c.runBlockingCall(func() { opened, failures, err = c.openWriter(entry, options) }); err != nil {
		names.removeReference(entry)
		return err
	}
	c.closeWriter()
	c.setWriter(opened, failures)
	var settings client.WriterOptions
	for _, option := range options {
		option(&settings)
	}
	c.writerName, c.lease = entry, settings.Lease
	if socket := c.delayedInput.socket; socket != nil {
		if err := setSilenceTimeout(socket, c.lease); err != nil && c.ctx.Err() == nil {
			c.server.config.Logger.Warn("the lease may outlast a silent client", "writer", name, "error", err)
		}
	}
	c.reply.writeOK()
	return nil
}

func (c *connection) waitForWriter(writer *ringkv.Writer) (err error) {
	ctx, cancel := c.newCallContext()
	defer cancel()
	c.runBlockingCall(func() { err = waitForWrites(ctx, writer) })
	return err
}

// openWriter opens the name of entry, after the agent's earlier opens of it. It returns the writer and its log.
func (c *connection) openWriter(entry *writerName, options []ringkv.WriterOption) (*ringkv.Writer, *writerFailures, error) {
	ctx, cancel := c.newCallContext()
	defer cancel()
	select {
	case entry.turn <- struct{}{}:
		defer func() { <-entry.turn }()
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("%w: another connection is still opening the writer %.64q", ringkv.ErrUnavailable, entry.name)
	}
	options = append(options, c.server.budget.limitWriter, disableTracking, func(options *client.WriterOptions) {
		options.HasCrashed, options.ShouldKeepLease = c.hasEndedWithoutQuit.Load, c.shouldKeepLease.Load
	})
	var opened *ringkv.Writer
	if err := c.runOrderedCall(targetWriterName, entry.name, func() (err error) {
		opened, err = c.server.client.OpenWriter(ctx, entry.name, options...)
		return err
	}); err != nil {
		return nil, nil, err
	}
	failures := inheritFailure(cmp.Or(findUnsettledFailure(c.writer, c.async.failures), findUnsettledFailure(c.server.writerNames.getWriter(entry))))
	c.server.writerNames.setWriter(entry, opened, failures)
	return opened, failures, nil
}

func parseOpenOptions(arguments [][]byte) (options []ringkv.WriterOption, err error) {
	for ; len(arguments) > 0; arguments = arguments[2:] {
		switch option := parseKeyword(arguments[0]); {
		case option == "IFEPOCH" && len(arguments) >= 2:
			epoch, err := parseEpoch(arguments[1])
			if err != nil {
				return nil, err
			}
			options = append(options, ringkv.IfEpoch(epoch))
		case option == "LEASE" && len(arguments) >= 2:
			lease, err := parseDuration(option, arguments[1], time.Millisecond)
			if err != nil {
				return nil, err
			}
			options = append(options, ringkv.WithLease(lease))
		default:
			return nil, fmt.Errorf("%w: got %.32q, expected IFEPOCH epoch or LEASE milliseconds", errSyntax, option)
		}
	}
	return options, nil
}

func parseEpoch(argument []byte) (uint64, error) {
	epoch, err := strconv.ParseUint(string(argument), 10, 64)
	if err != nil || epoch == 0 {
		return 0, fmt.Errorf("%w: the epoch is %.32q, expected a positive integer", errSyntax, argument)
	}
	return epoch, nil
}

// runWriter replies with the name and epoch of the connection's writer.
func (c *connection) runWriter([][]byte) error {
	writer, err := c.getWriter()
	if err != nil {
		return err
	}
	c.reply.writeArray(2)
	c.reply.writeString(writer.Name())
	c.reply.writeInteger(int64(min(writer.Epoch(), math.MaxInt64)))
	return nil
}

// drainWriter waits for the writes of the writer that RKV.OPEN opened, if any, after the connection has ended.
// If its client may have crashed, the wait ends with its lease, so that another zone can adopt the keys.
func (c *connection) drainWriter(ctx context.Context) {
	if c.writerName == nil {
		return
	}
	timeout := maxDuration
	if c.lease != 0 && !c.hasQuit {
		timeout = c.lease
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = waitForWrites(ctx, c.writer) // closeWriter reports the writes that remain.
}

// closeWriter closes the writer that RKV.OPEN opened, if any.
func (c *connection) closeWriter() {
	if c.writerName == nil {
		return
	}
	closeError := c.writer.Close()
	if err := cmp.Or(findUnsettledFailure(c.writer, c.async.failures), closeError); err != nil {
		c.server.config.Logger.Warn("an asynchronous write failed", "writer", c.writer.Name(), "error", err)
	}
	c.server.writerNames.removeReference(c.writerName)
}
