package agent

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/socket"
)

// runOpen implements RKV.OPEN name [IFEPOCH epoch] [LEASE milliseconds].
func (c *connection) runOpen(arguments [][]byte) error {
	if shared := c.server.config.WriterName; shared != "" {
		return fmt.Errorf("RKV.OPEN is not allowed under --writer %q, because a reconnected client would silently write under that name", shared)
	}
	options, err := parseOpenOptions(arguments[1:])
	name := string(arguments[0])
	if err := cmp.Or(err, c.access.checkWriterName(name)); err != nil {
		return err
	}
	if err := c.session.Open(name, options, func(open func() error) error { return c.gate.runOpen(name, open) }); err != nil {
		return err
	}
	if c.gate.tcpSocket != nil {
		if err := socket.SetSilenceTimeout(c.gate.tcpSocket, c.session.GetLease()); err != nil && c.ctx.Err() == nil {
			c.server.config.Logger.Warn("the lease may outlast a silent client", "writer", name, "error", err)
		}
	}
	c.reply.WriteOK()
	return nil
}

// waitBeforeAcquiringScan precedes RKV.OWNED and RKV.ADOPT. Without --writer, closed connections have other writers, which own none of the keys or are fenced.
func (c *connection) waitBeforeAcquiringScan() error {
	if c.server.config.WriterName == "" {
		return nil
	}
	return c.gate.waitForClosedWrites()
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
	c.reply.WriteArray(2)
	c.reply.WriteString(writer.Name())
	c.reply.WriteInteger(int64(min(writer.Epoch(), math.MaxInt64)))
	return nil
}
