package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// writeFlags holds the flags of put, delete and release.
type writeFlags struct {
	cluster                  *clusterFlags
	writerName               string
	isForced, takesOwnership bool
	// keepsValue marks a command that must not take an ephemeral key, which would end with the command.
	keepsValue bool
}

// writeFunc makes the write of one command.
type writeFunc func(context.Context, *ringkv.Writer) (ringkv.Version, error)

func newWriteFlags(command *cobra.Command) *writeFlags {
	write := &writeFlags{cluster: newClusterFlags(command, defaultRequestTimeout, "the write")}
	flags := command.Flags()
	flags.StringVar(&write.writerName, "writer", "", "`NAME` of the writer that owns the key")
	flags.BoolVar(&write.isForced, "force", false, "use the name even if a live process holds it, which fences that process, and let --take-ownership take a running writer's key")
	flags.BoolVar(&write.takesOwnership, "take-ownership", false, "take the key even if it was released or another writer owns it; the key of a running writer also needs --force")
	return write
}

// writeKey runs write as the named writer, and prints the saved version.
func (f *writeFlags) writeKey(ctx context.Context, key string, write writeFunc) error {
	// Opening a writer fences its predecessor, so invalid input must fail before that.
	if len(key) > record.MaxKeyBytes {
		return fmt.Errorf("the key is too large: %d bytes, limit %d", len(key), record.MaxKeyBytes)
	}
	timeoutContext, cancel := f.cluster.withTimeout(ctx)
	defer cancel()
	return f.cluster.runClient(timeoutContext, func(client *ringkv.Client) error {
		operator, err := f.cluster.newAdminClient()
		if err != nil {
			return err
		}
		defer operator.Close()
		current, err := operator.GetRing(timeoutContext)
		if err == nil {
			err = checkWithheldKeys(timeoutContext, operator, current)
		}
		if err != nil {
			return err
		}
		if f.isForced {
			return f.openAndWrite(timeoutContext, client, operator, key, write)
		}
		deadline, _ := timeoutContext.Deadline()
		err = operator.OpenFreeName(ctx, f.writerName, deadline, func(ctx context.Context, guard admin.WriterOption) error {
			return f.openAndWrite(ctx, client, operator, key, write, guard)
		})
		if errors.Is(err, admin.ErrNameHeld) {
			return fmt.Errorf("%w; --force fences it", err)
		}
		return err
	})
}

func (f *writeFlags) openAndWrite(
	ctx context.Context, client *ringkv.Client, operator *admin.Client, key string, write writeFunc, options ...ringkv.WriterOption,
) error {
	options = append(options, admin.MarkAsTool, admin.WithToolLease(f.cluster.timeout, f.takesOwnership && !f.keepsValue))
	writer, err := client.OpenWriter(ctx, f.writerName, options...)
	if err != nil {
		return err
	}
	var waitDuration time.Duration
	if f.takesOwnership && f.isForced {
		_, err = writer.Acquire(ctx, key, ringkv.Force())
	} else if f.takesOwnership {
		waitDuration, err = takeIdleKey(ctx, operator, writer, key)
	}
	if err != nil {
		return err
	}
	ctx, cancel := admin.ExtendDeadline(ctx, waitDuration)
	defer cancel()
	saved, err := write(ctx, writer)
	if errors.Is(err, ringkv.ErrNotOwner) && !errors.Is(err, ringkv.ErrDenied) {
		return fmt.Errorf("%w; --take-ownership takes the key", err)
	}
	if err == nil {
		_, err = fmt.Fprintln(stdout, saved)
	}
	return err
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put --writer NAME KEY VALUE",
		Short: "Save a value and print its version",
		Long:  "Save a value and print its version. Put -- before a KEY or VALUE that starts with -.",
		Args:  requireArguments(1, 2),
	}
	write := newWriteFlags(command)
	markRequired(command, "writer")
	valuePath := command.Flags().String("value-file", "", "read the value from `FILE` instead of VALUE; - is standard input")
	isReleased := command.Flags().Bool("release", false, "give up ownership with the same write, so that any writer can acquire the key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		value, err := readValue(arguments[1:], *valuePath)
		if err != nil {
			return err
		}
		return write.writeKey(command.Context(), arguments[0], func(ctx context.Context, writer *ringkv.Writer) (ringkv.Version, error) {
			if *isReleased {
				return backup.PutReleased(ctx, writer, arguments[0], value)
			}
			return writer.Put(ctx, arguments[0], value)
		})
	}
	return command
}

// readValue returns a value that is not nil, even if it is empty.
func readValue(arguments []string, path string) ([]byte, error) {
	if (path == "") == (len(arguments) == 0) {
		return nil, errors.New("expected either a VALUE argument or --value-file")
	}
	if path == "" {
		return []byte(arguments[0]), nil
	}
	input := os.Stdin
	if path != "-" {
		var err error
		if input, err = os.Open(path); err != nil {
			return nil, err
		}
		defer func() { _ = input.Close() }() // The file is only read.
	}
	value, err := io.ReadAll(io.LimitReader(input, record.MaxValueBytes+1))
	if len(value) > record.MaxValueBytes {
		return nil, fmt.Errorf("the value in %s is too large: the limit is %d bytes", input.Name(), record.MaxValueBytes)
	}
	return value, err
}

func newReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release --writer NAME KEY",
		Short: "Give up the ownership of a key, and keep its value",
		Args:  requireArguments(1, 1),
	}
	write := newWriteFlags(command)
	markRequired(command, "writer")
	write.keepsValue = true
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return write.writeKey(command.Context(), arguments[0], func(ctx context.Context, writer *ringkv.Writer) (ringkv.Version, error) {
			return writer.Release(ctx, arguments[0], nil)
		})
	}
	return command
}
