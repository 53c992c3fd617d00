package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/helmsgate/ringkv"
)

func connectAgent(agent *process) *redis.Client {
	return redis.NewClient(&redis.Options{Network: "unix", Addr: agent.address, MaxRetries: -1, ReadTimeout: time.Minute, WriteTimeout: time.Minute})
}

// startAgent starts an agent, and Redis clients that each write and read their own keys until ctx ends.
// Another reads the keys of other writers, which the agent sometimes has to evict.
func (l *workload) startAgent(ctx context.Context, random *rand.Rand) *process {
	created, err := l.group.AddAuxiliary("agent")
	requireNoError(err)
	agent := &process{Process: created, address: filepath.Join(l.directory, "agent.socket")}
	agent.Command = []string{l.binary, "agent", "--listen", "unix:" + agent.address, "--writer", "agent", "--write-timeout", "1s", "--max-bytes", "1MiB",
		"--state-dir", agent.DataDirectory, "--http", agent.Addresses[0], formatAgentTarget(l.getAddresses(), 0)}
	requireNoError(agent.Start())
	time.Sleep(500 * time.Millisecond)
	for index := range 2 {
		keys, workerRandom := l.createKeys(fmt.Sprintf("agent/%d/", index), agentKeyCount), forkRandom(random)
		l.writers.Go(func() {
			client := connectAgent(agent)
			defer client.Close()
			for sleepUntilDone(ctx, 5*time.Millisecond) {
				l.writeThroughAgent(client, workerRandom, l.pickKey(workerRandom, keys))
			}
		})
	}
	keys, readerRandom := slices.Concat(filterKeys(l.allKeys, "shared/"), filterKeys(l.allKeys, "zone-")), forkRandom(random)
	l.writers.Go(func() {
		client := connectAgent(agent)
		defer client.Close()
		for sleepUntilDone(ctx, 5*time.Millisecond) {
			l.readThroughAgent(client, l.pickKey(readerRandom, keys))
		}
	})
	hotKeys, hotRandom := l.createKeys(soleHotPrefix+"agent/", 1), forkRandom(random)
	l.writers.Go(func() { l.pipelineHotKey(ctx, hotRandom, connectAgent(agent), hotKeys[0]) })
	return agent
}

func (l *workload) writeThroughAgent(client *redis.Client, random *rand.Rand, key string) {
	ctx := context.Background()
	o := &owner{workload: l, clientName: "agent", session: session{Name: "agent"}}
	w, value := o.beginWrite([]writeKind{kindPut, kindPut, kindDelete}[random.IntN(3)], key, l.pickSize(random))
	var err error
	if w.Kind == kindPut {
		err = client.Set(ctx, key, value, 0).Err()
	} else {
		err = client.Del(ctx, key).Err()
	}
	w.End, w.Outcome = l.history.getTime(), outcomeSaved
	if err != nil {
		w.Error, w.Outcome = err.Error(), outcomeUnknown
		if !errors.Is(classifyError(err), ringkv.ErrOutcomeUnknown) {
			w.Outcome = outcomeRefused
		}
	}
	defer l.history.addWrite(w)
	item, isRead := l.readThroughAgent(client, key)
	if !isRead || w.Outcome != outcomeSaved {
		return
	}
	// SET and DEL return no version, so the write takes it, and its end, from the read.
	if id := l.history.getValueID(item); id == w.ValueID {
		w.Version, w.End = item.Version, l.history.getTime()
	} else {
		l.history.addViolation("own-write", key, "RKV.GET returned value %d at version %v after %+v", id, item.Version, *w)
	}
}

func (l *workload) readThroughAgent(client *redis.Client, key string) (ringkv.Item, bool) {
	start := l.history.getTime()
	reply, err := client.Do(context.Background(), "RKV.GET", key).Slice()
	if err != nil {
		return ringkv.Item{}, false
	}
	item := parseItem(key, reply)
	l.history.addItem(read{Reader: "agent", Client: "agent", Start: start, End: l.history.getTime()}, item)
	return item, true
}
