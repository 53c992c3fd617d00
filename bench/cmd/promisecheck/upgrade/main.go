// Command upgrade is the client of run.sh. It uses only calls that the previous release has, so that it builds with either.
// It writes and reads until SIGTERM, and exits with 1 if a call has failed or an answer was wrong.
//
// Usage: upgrade NAME ADDRESSES AGENT_SOCKET_PATH [SOCKET_PATH...]
//
// Without a socket path, it only checks the edited values that the cluster has.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/helmsgate/ringkv"
)

const (
	keyCount = 200
	lease    = 5 * time.Second
)

type load struct {
	name         string
	client       *ringkv.Client
	writer       *ringkv.Writer
	view         *ringkv.View
	steps        sync.WaitGroup
	failureCount atomic.Int64
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func encodeNumber(number int) []byte { return fmt.Appendf(nil, "%01000d", number) }

func checkValue(item ringkv.Item, number int) error {
	if string(item.Value) != string(encodeNumber(number)) {
		return fmt.Errorf("key %q has %q at version %v, expected %d", item.Key, strings.TrimLeft(string(item.Value), "0"), item.Version, number)
	}
	return nil
}

// repeatStep calls step with the numbers from 1, until ctx ends.
func (l *load) repeatStep(ctx context.Context, stepName string, interval time.Duration, step func(context.Context, int) error) {
	l.steps.Go(func() {
		number, slowest := 1, time.Duration(0)
		for ; ctx.Err() == nil; number++ {
			start := time.Now()
			if err := step(context.Background(), number); err != nil && l.failureCount.Add(1) <= 20 {
				log.Printf("%s %d: %v", stepName, number, err)
			}
			slowest = max(slowest, time.Since(start))
			time.Sleep(interval)
		}
		fmt.Printf("%s %s: %d steps, the slowest %v\n", l.name, stepName, number-1, slowest.Round(time.Millisecond))
	})
}

// putKeys writes 20 keys at once, and a hot key 20 times. Each key must still have the value of its last write.
func (l *load) putKeys(ctx context.Context, number int) error {
	const batchSize = 20
	for index := range batchSize {
		key := fmt.Sprint(l.name, "/plain/", (number*batchSize+index)%keyCount)
		if item, _ := l.view.Get(key); number > keyCount/batchSize {
			if err := checkValue(item, number-keyCount/batchSize); err != nil {
				return err
			}
		}
		l.writer.PutAsync(key, encodeNumber(number))
		l.writer.PutAsync(l.name+"/hot", encodeNumber(number))
		time.Sleep(100 * time.Microsecond)
	}
	return l.writer.Flush(ctx)
}

// movePlayer commits 2 keys, releases them, and acquires them again.
func (l *load) movePlayer(ctx context.Context, number int) error {
	keys := []string{fmt.Sprintf("%s/{%d}/a", l.name, number%keyCount), fmt.Sprintf("%s/{%d}/b", l.name, number%keyCount)}
	var puts, releases ringkv.Batch
	for _, key := range keys {
		puts.Put(key, encodeNumber(number), ringkv.TTL(time.Hour))
		releases.Release(key, nil)
	}
	for _, batch := range []*ringkv.Batch{&puts, &releases} {
		if err := l.writer.Commit(ctx, batch); err != nil {
			return err
		}
	}
	items, err := l.writer.AcquireGroup(ctx, keys)
	for _, item := range l.view.AppendItems(items, keys...) {
		if err := checkValue(item, number); err != nil {
			return err
		}
	}
	return err
}

// adoptWriter opens a leased writer, adopts its key, and waits until its ephemeral key and a key with a TTL have expired.
func (l *load) adoptWriter(ctx context.Context, number int) error {
	name := fmt.Sprint(l.name, "/zone/", number)
	zone, err := l.client.OpenWriter(ctx, name, ringkv.WithLease(lease))
	if err != nil {
		return err
	}
	zone.PutAsync(name, encodeNumber(number))
	zone.PutAsync(name+"/presence", nil, ringkv.Ephemeral())
	l.writer.PutAsync(name+"/timer", nil, ringkv.TTL(100*time.Millisecond))
	if err := zone.Flush(ctx); err != nil {
		return err
	}
	// The adoption fences it.
	defer func() { _ = zone.Close() }()
	var adopted ringkv.Item
	for adopted, err = range l.writer.Adopt(ctx, name, zone.Epoch()) {
		if err != nil {
			return err
		}
	}
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		items := l.view.AppendItems(nil, name+"/presence", name+"/timer")
		if !items[0].Found && !items[1].Found {
			return checkValue(adopted, number)
		}
		if time.Since(start) > 30*time.Second {
			return fmt.Errorf("keys have not expired after 30 s: %+v", items)
		}
	}
}

func (l *load) checkPresence(ctx context.Context, _ int) error {
	item, err := l.client.Get(ctx, l.name+"/presence")
	if err == nil && !item.Found {
		return fmt.Errorf("the ephemeral key of the running writer %q has expired", l.name)
	}
	return err
}

// openHostWriter opens name on a connection to the agent or library_host at socketPath.
func openHostWriter(name, socketPath string) *redis.Client {
	host := redis.NewClient(&redis.Options{Network: "unix", Addr: socketPath, Protocol: 2, DisableIdentity: true, MaxRetries: -1, ReadTimeout: -1, PoolSize: 1})
	requireNoError(host.Do(context.Background(), "RKV.OPEN", name, "LEASE", lease.Milliseconds()).Err())
	return host
}

// newTransferStep returns a step that releases a key to a name of the agent at socketPath, takes it back by force, and deletes it.
func (l *load) newTransferStep(socketPath string) func(context.Context, int) error {
	agent := openHostWriter(l.name+"-receiver", socketPath)
	return func(ctx context.Context, number int) error {
		key := fmt.Sprint(l.name, "/transfer/", number%keyCount)
		if _, err := l.writer.Release(ctx, key, encodeNumber(number)); err != nil {
			return err
		}
		reply, err := agent.Do(ctx, "RKV.ACQUIRE", key).Slice()
		if err != nil {
			return err
		}
		value, _ := reply[0].(string)
		if err := checkValue(ringkv.Item{Key: key, Value: []byte(value)}, number); err != nil {
			return err
		}
		if err := agent.Do(ctx, "SET", key, encodeNumber(number+1)).Err(); err != nil {
			return err
		}
		item, err := l.writer.Acquire(ctx, key, ringkv.Force())
		if err != nil {
			return err
		}
		if _, err := l.writer.Delete(ctx, key); err != nil {
			return err
		}
		return checkValue(item, number+1)
	}
}

// connectHost returns a step that writes and reads through the agent or library_host at socketPath.
func connectHost(name, socketPath string) func(context.Context, int) error {
	host := openHostWriter(name, socketPath)
	return func(ctx context.Context, number int) error {
		key := fmt.Sprint(name, "/", number%keyCount)
		if err := host.Do(ctx, "SET", key, encodeNumber(number)).Err(); err != nil {
			return err
		}
		reply, err := host.Do(ctx, "RKV.MGET", key).Slice()
		if err != nil {
			return err
		}
		value, _ := reply[0].([]any)[0].(string)
		return checkValue(ringkv.Item{Key: key, Value: []byte(value)}, number)
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	l := &load{name: os.Args[1]}
	log.SetPrefix(l.name + " ")
	var err error
	config := ringkv.Config{Addresses: strings.Split(os.Args[2], ",")}
	l.client, err = ringkv.Connect(ctx, config)
	requireNoError(err)
	if len(os.Args) == 3 {
		reader := editReader{}
		requireNoError(reader.checkScan(ctx, l.client))
		if len(reader) < 2*editedKeyCount {
			log.Fatalf("the cluster has %d edited keys, expected at least %d", len(reader), 2*editedKeyCount)
		}
		return
	}
	l.writer, err = l.client.OpenWriter(ctx, l.name, ringkv.WithLease(lease))
	requireNoError(err)
	_, err = l.writer.Put(ctx, l.name+"/presence", nil, ringkv.Ephemeral())
	requireNoError(err)
	l.view, err = l.client.NewView(ringkv.ViewConfig{})
	requireNoError(err)
	requireNoError(l.view.WatchPrefix(ctx, l.name+"/"))

	l.repeatStep(ctx, "puts", 0, l.putKeys)
	l.repeatStep(ctx, "commits", time.Millisecond, l.movePlayer)
	l.repeatStep(ctx, "transfers", time.Millisecond, l.newTransferStep(os.Args[3]))
	l.repeatStep(ctx, "adoptions", 100*time.Millisecond, l.adoptWriter)
	l.repeatStep(ctx, "presence", 20*time.Millisecond, l.checkPresence)
	for index, socketPath := range os.Args[3:] {
		hostName := "host-" + strconv.Itoa(index)
		l.repeatStep(ctx, hostName, time.Millisecond, connectHost(l.name+"-"+hostName, socketPath))
	}
	finishEdits := l.startEdits(ctx, config, os.Args[3:])
	l.steps.Wait()
	stop()
	requireNoError(finishEdits())
	requireNoError(l.client.Close())
	if count := l.failureCount.Load(); count > 0 {
		log.Fatalf("%d steps failed", count)
	}
}
