package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/security"
)

// openSharedWriter opens Config.WriterName, and stores its epoch before any write uses it.
// If the name has moved past the stored epoch, it leaves server.writer nil.
func (s *server) openSharedWriter(ctx context.Context, credentials *security.Credentials) error {
	const unwritableFormat = "--writer needs a writable --state-dir, got %q: %w"
	file, err := newEpochFile(s.config, s.client.ClusterID())
	if err != nil {
		return fmt.Errorf(unwritableFormat, s.config.StateDirectory, err)
	}
	if !s.config.ShouldTakeOver {
		if err = file.loadEpoch(); err == nil && file.Epoch == 0 {
			err = s.checkNameFree(ctx, credentials)
		}
		if err != nil {
			return err
		}
	}
	// With the stored ID, a later start can tell the epoch of this open from that of a successor.
	if err := file.storeEpoch(file.Epoch, cmp.Or(file.RetryID, rand.Uint64()|1)); err != nil {
		return fmt.Errorf(unwritableFormat, s.config.StateDirectory, err)
	}
	if s.writer, err = s.openStoredName(ctx, file); errors.Is(err, ringkv.ErrFenced) && file.Epoch != 0 {
		s.config.Logger.Warn("the stored epoch is not the name's", "epoch", file.Epoch, "error", err)
		s.markFenced()
		return nil
	} else if err != nil {
		return err
	}
	if err := file.storeEpoch(s.writer.Epoch(), 0); err != nil {
		return fmt.Errorf("store the epoch of writer %q: %w", s.config.WriterName, err)
	}
	return nil
}

// checkNameFree returns an error if a live process holds Config.WriterName.
func (s *server) checkNameFree(ctx context.Context, credentials *security.Credentials) error {
	operator := admin.NewClient(s.config.Client.Addresses, credentials)
	defer operator.Close()
	operator.PinCluster(s.client.ClusterID())
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(s.config.Client.Timeout, s.config.WriteTimeout))
	defer cancel()
	connected, err := operator.FilterConnectedWriters(ctx, map[string]bool{s.config.WriterName: true})
	if err != nil {
		return fmt.Errorf("check whether a process holds the writer name %q: %w", s.config.WriterName, err)
	}
	if len(connected) > 0 {
		return fmt.Errorf("a live process holds the writer name %q, and --state-dir has no epoch of it for this --listen; --take-over fences that process", s.config.WriterName)
	}
	return nil
}

// openStoredName opens the name if it is at the epoch of file, unless that is zero. With an epoch, it waits for an unavailable cluster.
func (s *server) openStoredName(ctx context.Context, file *epochFile) (*ringkv.Writer, error) {
	var options []ringkv.WriterOption
	if s.config.Lease != 0 {
		options = append(options, ringkv.WithLease(s.config.Lease))
	}
	if file.Epoch != 0 {
		options = append(options, ringkv.IfEpoch(file.Epoch), func(options *client.WriterOptions) { options.RetryID = file.RetryID })
	}
	for {
		writer, err := s.client.OpenWriter(ctx, s.config.WriterName, options...)
		if file.Epoch == 0 || !errors.Is(err, ringkv.ErrUnavailable) || ctx.Err() != nil {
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
	options = append(options, func(options *client.WriterOptions) { options.HasCrashed = c.hasEndedWithoutQuit.Load })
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
