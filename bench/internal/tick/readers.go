package tick

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv"
)

const (
	goProbeKey = "probe/go"
	// pollInterval is a sleep in the kernel, which adds its timer slack of 50 µs. A reader that spins
	// instead delays the threads that wake on its core by milliseconds.
	pollInterval = 10 * time.Microsecond
)

// newDriverSampler returns a sampler that runs the C driver: on the server at socketPath, or on the library if that is empty.
func (r *run) newDriverSampler(mode, socketPath string, interval time.Duration) func(context.Context, int) ([]time.Duration, error) {
	return func(ctx context.Context, count int) ([]time.Duration, error) {
		output, err := exec.CommandContext(ctx, r.Driver, mode, strings.Join(r.addresses, ","), socketPath,
			strconv.Itoa(r.KeyCount), strconv.Itoa(r.ValueBytes), strconv.Itoa(count), strconv.FormatInt(interval.Microseconds(), 10)).CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("driver: %w: %.500s", err, output)
		}
		var samples []time.Duration
		for line := range strings.FieldsSeq(string(output)) {
			nanoseconds, err := strconv.ParseInt(line, 10, 64)
			if err != nil {
				return nil, err
			}
			samples = append(samples, time.Duration(nanoseconds))
		}
		return samples, nil
	}
}

// timeGoSamples does in Go what the driver does in C: it opens a client and a view, and times takeSample.
func (r *run) timeGoSamples(ctx context.Context, count int, interval time.Duration, takeSample func(*ringkv.View) error) (samples []time.Duration, err error) {
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: r.addresses})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	view, err := client.NewView(ringkv.ViewConfig{})
	if err == nil {
		err = view.Watch(ctx, append(slices.Clone(r.keys), goProbeKey)...)
	}
	for ; err == nil && len(samples) < count; err = errors.Join(err, ctx.Err()) {
		time.Sleep(interval)
		startTime := time.Now()
		err = takeSample(view)
		samples = append(samples, time.Since(startTime))
	}
	return samples, err
}

// checkValue reports whether value is of the key at index, and no older than sequences says.
func (r *run) checkValue(sequences []uint64, index int, value []byte) bool {
	if len(value) != r.ValueBytes || binary.NativeEndian.Uint64(value) != uint64(index) {
		return false
	}
	previous := sequences[index]
	sequences[index] = binary.NativeEndian.Uint64(value[8:])
	return sequences[index] >= previous
}

func (r *run) timeGoBatches(ctx context.Context, count int) ([]time.Duration, error) {
	var items []ringkv.Item
	sequences := make([]uint64, r.KeyCount)
	return r.timeGoSamples(ctx, count, r.TickInterval, func(view *ringkv.View) error {
		items = view.AppendItems(items[:0], r.keys...)
		for index := range items {
			if !r.checkValue(sequences, index, items[index].Value) {
				return fmt.Errorf("wrong value of %s", r.keys[index])
			}
		}
		return nil
	})
}

func (r *run) timeGoReads(ctx context.Context, count int) ([]time.Duration, error) {
	sequences := make([]uint64, r.KeyCount)
	return r.timeGoSamples(ctx, count, r.TickInterval, func(view *ringkv.View) error {
		for index, key := range r.keys {
			if item, _ := view.Get(key); !r.checkValue(sequences, index, item.Value) {
				return fmt.Errorf("wrong value of %s", key)
			}
		}
		return nil
	})
}

// timeGoProbes writes through one client, and polls the view of another.
func (r *run) timeGoProbes(ctx context.Context, count int) (samples []time.Duration, err error) {
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: r.addresses})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	writer, err := client.OpenWriter(ctx, "probe-go")
	if err != nil {
		return nil, err
	}
	value := make([]byte, r.ValueBytes)
	return r.timeGoSamples(ctx, count, probeInterval, func(view *ringkv.View) error {
		sequence := uint64(time.Now().UnixNano())
		binary.NativeEndian.PutUint64(value, sequence)
		writer.PutAsync(goProbeKey, value)
		for pause := unix.NsecToTimespec(int64(pollInterval)); ctx.Err() == nil; {
			_ = unix.Nanosleep(&pause, nil) // A signal only shortens it.
			if item, _ := view.Get(goProbeKey); item.Found && binary.NativeEndian.Uint64(item.Value) == sequence {
				break
			}
		}
		return nil
	})
}
