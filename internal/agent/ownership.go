package agent

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// runOpen implements RKV.OPEN name [IFEPOCH epoch] [LEASE milliseconds]. It flushes the connection's previous
// writer first, since the name may be the same.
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
	c.prepareToBlock()
	if c.writer != nil {
		if err := c.flushWriter(c.writer); err != nil {
			return err
		}
	}
	if err := c.orderWrite(targetWriterName, []string{name}, func() {}); err != nil {
		return err
	}
	ctx, cancel := c.newCallContext()
	defer cancel()
	options = append(options, c.server.budget.limitWriter, func(options *client.WriterOptions) { options.HasCrashed = c.hasEndedWithoutQuit.Load })
	opened, err := c.server.client.OpenWriter(ctx, name, options...)
	if err != nil {
		return err
	}
	c.closeWriter()
	c.writer = opened
	c.reply.writeOK()
	return nil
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

// closeWriter closes the writer that RKV.OPEN opened, if any.
func (c *connection) closeWriter() {
	if c.writer != c.server.writer {
		if err := c.writer.Close(); err != nil {
			c.server.config.Logger.Warn("an asynchronous write failed", "writer", c.writer.Name(), "error", err)
		}
		c.writer = c.server.writer
	}
}
