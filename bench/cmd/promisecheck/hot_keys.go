package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/helmsgate/ringkv"
)

const (
	hotPrefix     = "hot/"
	soleHotPrefix = hotPrefix + "sole/"
	// maxHotWrites bounds the incomplete writes of one hot key.
	maxHotWrites = 200
)

// startHotKeys starts 2 writers. Each has a hot key of its own, and they take a third from each other.
func (l *workload) startHotKeys(ctx context.Context, random *rand.Rand) {
	sharedKey := l.createKeys(hotPrefix+"shared/", 1)[0]
	for index, key := range l.createKeys(soleHotPrefix, 2) {
		o := l.openOwner(ctx, l.connectClient(), session{Name: fmt.Sprintf("hot-%d", index)})
		soleRandom, sharedRandom := forkRandom(random), forkRandom(random)
		l.writers.Go(func() { o.writeHotKey(ctx, soleRandom, key, index == 1) })
		l.writers.Go(func() {
			for sleepUntilDone(ctx, getRandomDuration(sharedRandom, 200*time.Millisecond)) {
				o.runWrite(sharedRandom, kindForce, sharedKey, 0)
				burstContext, cancel := context.WithTimeout(ctx, getRandomDuration(sharedRandom, 200*time.Millisecond))
				o.writeHotKey(burstContext, sharedRandom, sharedKey, false)
				cancel()
			}
		})
	}
}

// writeHotKey writes key faster than a write is saved, so that several of its records are in flight. It cancels some.
func (o *owner) writeHotKey(ctx context.Context, random *rand.Rand, key string, hasTTL bool) {
	var futures [maxHotWrites]*ringkv.Future
	for index := 0; sleepUntilDone(ctx, getRandomDuration(random, time.Millisecond)); index = (index + 1) % maxHotWrites {
		if futures[index] != nil {
			<-futures[index].Done()
		}
		template := write{Key: key, Kind: kindPut}
		if random.IntN(50) == 0 {
			template.Kind = kindDelete
		} else if hasTTL && random.IntN(2) == 0 {
			template.TTL = pickTTL(random)
		}
		futures[index] = o.startWriteFrom(template, random.IntN(600))
		if random.IntN(50) == 0 {
			time.AfterFunc(getRandomDuration(random, 3*time.Millisecond), futures[index].Cancel)
		}
	}
}

// pipelineHotKey sends pipelines of SET for key to the agent, and closes client when ctx ends.
func (l *workload) pipelineHotKey(ctx context.Context, random *rand.Rand, client *redis.Client, key string) {
	defer client.Close()
	o := &owner{workload: l, clientName: "agent", session: session{Name: "agent"}}
	for sleepUntilDone(ctx, 10*time.Millisecond) {
		pipeline, commands := client.Pipeline(), map[*write]*redis.StatusCmd{}
		for range 2 + random.IntN(6) {
			w, value := o.beginWrite(kindPut, key, random.IntN(600))
			commands[w] = pipeline.Set(context.Background(), key, value, 0)
		}
		// Each command has its own error.
		_, _ = pipeline.Exec(context.Background())
		for w, command := range commands {
			o.finishWrite(w, ringkv.Version{}, classifyError(command.Err()))
		}
		l.readThroughAgent(client, key)
	}
}

// startHotKeyReader reads the hot keys every 2 ms until ctx ends, so that it sees most of their versions.
func (l *workload) startHotKeyReader(ctx context.Context) {
	view, keys := watchedView{View: l.views[1].View, name: "hot-key-view"}, filterKeys(l.allKeys, hotPrefix)
	l.readers.Go(func() {
		for sleepUntilDone(ctx, 2*time.Millisecond) {
			for _, key := range keys {
				l.readView(view, key)
			}
		}
	})
}
