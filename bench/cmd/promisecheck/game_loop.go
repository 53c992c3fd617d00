package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	gameLoopName = "game-loop"
	tickPeriod   = 33 * time.Millisecond
	// longStall is the longest time between two calls of Poll.
	longStall = 3 * serverLease
)

// gameLoop is a client in tick mode. Once its writer is open it makes no blocking call, which would suspend that mode.
type gameLoop struct {
	*owner
	view    watchedView
	ownKeys []string
	// stallCount counts the late calls of Poll, and lapseCount the writers that were fenced, as a fault can cause.
	stallCount, lapseCount int
}

func (l *workload) openGameLoop() *gameLoop {
	client := l.connectClient()
	g := &gameLoop{ownKeys: l.createKeys(gameLoopName+"/", 20)}
	g.owner = l.openOwner(context.Background(), client, session{Name: gameLoopName}, ringkv.WithLease(serverLease))
	view, err := client.NewView(ringkv.ViewConfig{})
	requireNoError(err)
	keys := slices.Concat(filterKeys(l.allKeys, hotPrefix), g.ownKeys, filterKeys(l.allKeys, "shared/"))
	requireNoError(view.Watch(context.Background(), keys...))
	view.SetTick(time.Now(), tickPeriod)
	g.view = watchedView{view, gameLoopName, g.clientName, keys, map[string]uint64{}}
	return g
}

// readBetweenTicks reads the view until ctx ends, also between ticks and during stalls, when a change can be waiting for Poll.
func (g *gameLoop) readBetweenTicks(ctx context.Context, random *rand.Rand, l *workload) {
	for sleepUntilDone(ctx, 3*time.Millisecond) {
		l.readView(g.view, l.pickKey(random, g.view.keys))
	}
}

// runTicks polls and writes until ctx ends. One tick in 40 stalls, and some announce a longer delay than the lease.
func (g *gameLoop) runTicks(ctx context.Context, random *rand.Rand) {
	for delay := tickPeriod; sleepUntilDone(ctx, delay); {
		if g.writer.Err() != nil && !g.reopenWriter(ctx) {
			return
		}
		g.client.Poll([]time.Duration{tickPeriod, tickPeriod, tickPeriod, time.Minute}[random.IntN(4)])
		for range 4 {
			template := write{Key: g.pickKey(random, g.ownKeys), Kind: kindPut}
			if random.IntN(20) == 0 {
				template.Kind = kindDelete
			} else if random.IntN(4) == 0 {
				template.TTL = pickTTL(random)
			}
			g.startWriteFrom(template, g.pickSize(random))
		}
		if delay = tickPeriod; random.IntN(40) == 0 {
			g.stallCount++
			delay = getRandomDuration(random, longStall)
		}
	}
}

// reopenWriter reports false if ctx ends first.
func (g *gameLoop) reopenWriter(ctx context.Context) bool {
	g.history.addEvent("%s ended: %v", gameLoopName, g.writer.Err())
	next := g.openOwner(ctx, g.client, session{gameLoopName, g.session.Epoch + 1}, ringkv.WithLease(serverLease))
	if next != nil {
		g.owner, g.lapseCount = next, g.lapseCount+1
	}
	return next != nil
}

// checkHealthyStall follows runTicks, in a healthy cluster. A stall of several leases must not fence the writer.
func (g *gameLoop) checkHealthyStall() {
	if g.writer.Err() != nil {
		g.reopenWriter(context.Background())
	}
	g.client.Poll(time.Minute)
	time.Sleep(longStall)
	g.client.Poll(tickPeriod)
	if _, err := g.startWrite(kindPut, g.ownKeys[0], 0).Wait(context.Background()); err != nil {
		g.history.addViolation("healthy-lapse", "", "a put of %s failed after %v without Poll: %v", gameLoopName, longStall, err)
	}
}

func (g *gameLoop) describeStalls() string {
	return fmt.Sprintf("stalls=%d game-loop-lapses=%d", g.stallCount, g.lapseCount)
}
