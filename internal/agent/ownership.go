package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/helmsgate/ringkv"
)

// openSharedWriter opens Config.WriterName, and stores its epoch before any write uses it.
// If the name has moved past the stored epoch, it leaves server.writer nil.
func (s *server) openSharedWriter(ctx context.Context) error {
	file, err := newEpochFile(s.config, s.client.ClusterID())
	if err != nil {
		return fmt.Errorf("--writer needs a writable --state-dir, got %q: %w", s.config.StateDirectory, err)
	}
	var storedEpoch uint64
	if !s.config.ShouldTakeOver {
		if storedEpoch, err = file.loadEpoch(); err != nil {
			return err
		}
	}
	if storedEpoch == 0 {
		s.writer, err = s.client.OpenWriter(ctx, s.config.WriterName, s.listWriterOptions()...)
	} else if s.writer, err = s.reopenWriter(ctx, storedEpoch); errors.Is(err, ringkv.ErrFenced) {
		s.config.Logger.Warn("the stored epoch is not the name's", "epoch", storedEpoch, "error", err)
		s.markFenced()
		return nil
	}
	if err != nil {
		return err
	}
	if err := file.storeEpoch(s.writer.Epoch()); err != nil {
		return fmt.Errorf("store the epoch of writer %q: %w", s.config.WriterName, err)
	}
	return nil
}

func (s *server) listWriterOptions() []ringkv.WriterOption {
	if s.config.Lease == 0 {
		return nil
	}
	return []ringkv.WriterOption{ringkv.WithLease(s.config.Lease)}
}

// reopenWriter does not give up on an unavailable cluster, and finishes its attempt when ctx ends.
// An abandoned attempt may have advanced the name, which the next start would take for a successor.
func (s *server) reopenWriter(ctx context.Context, storedEpoch uint64) (*ringkv.Writer, error) {
	for {
		writer, err := s.client.OpenWriter(context.WithoutCancel(ctx), s.config.WriterName, append(s.listWriterOptions(), ringkv.IfEpoch(storedEpoch))...)
		if !errors.Is(err, ringkv.ErrUnavailable) || ctx.Err() != nil {
			return writer, err
		}
		s.config.Logger.Warn("still waiting to reopen the writer", "error", err)
	}
}

// markFenced records that Config.WriterName has moved on, which lasts until the agent stops.
func (s *server) markFenced() {
	if !s.isFenced.Swap(true) {
		s.config.Logger.Error("the agent serves only reads", "error", s.newFencedError())
	}
}

func (s *server) newFencedError() error {
	return fmt.Errorf("%w: the name %q was opened again, adopted or retired, or lost its lease: start the agent with --take-over to take it back", ringkv.ErrFenced, s.config.WriterName)
}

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
