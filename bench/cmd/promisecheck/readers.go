package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
)

// watchedView is a view with the keys that it watches for the whole run.
type watchedView struct {
	*ringkv.View
	name, clientName string
	keys             []string
	// changedValues is the state that an application builds from Changes alone.
	changedValues map[string]uint64
}

func filterKeys(keys []string, prefix string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// startReaders starts views and plain readers that run until ctx ends. One view shares a client with writers.
func (l *workload) startReaders(ctx context.Context, random *rand.Rand) {
	for index, client := range []*ringkv.Client{l.connectClient(), l.connectClient(), l.clients[0]} {
		view, err := client.NewView(ringkv.ViewConfig{})
		requireNoError(err)
		watched := watchedView{view, fmt.Sprintf("view-%d", index), fmt.Sprintf("%p", client), l.allKeys, map[string]uint64{}}
		loadContext, cancel := context.WithTimeout(ctx, 30*time.Second)
		switch index {
		case 0:
			requireNoError(view.WatchPrefix(loadContext, ""))
		case 1:
			requireNoError(view.Watch(loadContext, l.allKeys...))
		default:
			watched.keys = filterKeys(l.allKeys, "shared/")
			requireNoError(view.WatchPrefix(loadContext, "shared/"))
		}
		cancel()
		l.views = append(l.views, watched)
		viewRandom := forkRandom(random)
		l.readers.Go(func() {
			for sleepUntilDone(ctx, 20*time.Millisecond) {
				l.readChanges(watched)
				for range 20 {
					l.readView(watched, l.pickKey(viewRandom, watched.keys))
					l.readView(watched, watched.keys[viewRandom.IntN(len(watched.keys))])
				}
			}
		})
	}
	for _, run := range []func(context.Context, *rand.Rand, *ringkv.Client){l.runPlainReads, l.runPlainReads, l.cycleWatches} {
		client, readerRandom := l.connectClient(), forkRandom(random)
		l.readers.Go(func() { run(ctx, readerRandom, client) })
	}
}

func (l *workload) readChanges(view watchedView) {
	start := l.history.getTime()
	for item := range view.Changes() {
		l.history.addItem(read{Reader: view.name, Client: view.clientName, Start: start, End: l.history.getTime()}, item)
		if view.changedValues[item.Key] = l.history.getValueID(item); !item.Found {
			delete(view.changedValues, item.Key)
		}
	}
}

func (l *workload) readView(view watchedView, key string) ringkv.Item {
	start := l.history.getTime()
	item, isServed := view.Get(key)
	if !isServed {
		l.history.addViolation("local-read", key, "%s did not serve a watched key at %v", view.name, start)
		return item
	}
	item.Key = key
	l.history.addItem(read{Reader: view.name, Client: view.clientName, Start: start, End: l.history.getTime()}, item)
	return item
}

// cycleWatches alternates between key and prefix watches of the same keys in one view.
func (l *workload) cycleWatches(ctx context.Context, random *rand.Rand, client *ringkv.Client) {
	view, err := client.NewView(ringkv.ViewConfig{})
	requireNoError(err)
	for sleepUntilDone(ctx, getRandomDuration(random, 100*time.Millisecond)) {
		prefix := []string{"shared/", "zone-0/1", "zone-1/", "cold/11"}[random.IntN(4)]
		keys := filterKeys(l.allKeys, prefix)
		watchContext, cancel := context.WithTimeout(ctx, time.Second)
		isPrefix := random.IntN(2) == 0
		if isPrefix {
			err = view.WatchPrefix(watchContext, prefix)
		} else {
			err = view.Watch(watchContext, keys...)
		}
		cancel()
		if err != nil {
			continue
		}
		for _, key := range keys {
			l.readView(watchedView{View: view, name: "cycling-view"}, key)
		}
		if isPrefix {
			view.UnwatchPrefix(prefix)
		} else {
			view.Unwatch(keys...)
		}
	}
}

func (l *workload) runPlainReads(ctx context.Context, random *rand.Rand, client *ringkv.Client) {
	template := read{Reader: fmt.Sprintf("plain-%p", client)}
	for sleepUntilDone(ctx, 5*time.Millisecond) {
		readContext, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		if random.IntN(30) == 0 {
			prefix := []string{"shared/", "zone-2/", "cold/2"}[random.IntN(3)]
			l.history.recordScan(template, filterKeys(l.allKeys, prefix), client.Scan(readContext, prefix))
		} else {
			keys := []string{l.pickKey(random, l.allKeys), l.pickKey(random, l.allKeys), l.allKeys[random.IntN(len(l.allKeys))]}
			slices.Sort(keys)
			template.Start = l.history.getTime()
			if items, err := client.GetMany(readContext, slices.Compact(keys)...); err == nil {
				template.End = l.history.getTime()
				for _, item := range items {
					l.history.addItem(template, item)
				}
			}
		}
		cancel()
	}
}

const finalScanReader = "final-scan"

// recordFinalScan reads every key, so that those which only other processes know are checked too.
func (l *workload) recordFinalScan(client *ringkv.Client) {
	template := read{Reader: finalScanReader, Start: l.history.getTime(), IsAtomic: true}
	items, err := collectItems(client.Scan(context.Background(), ""))
	if err != nil {
		l.history.addViolation("final-read", "", "Scan: %v", err)
		return
	}
	template.End = l.history.getTime()
	for _, item := range items {
		item.Lag = 0
		l.history.addItem(template, item)
	}
	l.history.fullScans = append(l.history.fullScans, template)
}

// checkFinalState compares the views with a new client's reads, once the replicas are identical.
func (l *workload) checkFinalState() {
	// Any older lag would break the promise for a healthy cluster.
	time.Sleep(time.Second)
	start := l.history.getTime()
	for index := range l.transientKeyCount {
		l.allKeys = append(l.allKeys, getTransientKey(index))
	}
	// The first view watches every key.
	l.views[0].keys = l.allKeys
	client := l.connectClient()
	var items []ringkv.Item
	for keys := range slices.Chunk(l.allKeys, 5000) {
		chunk, err := client.GetMany(context.Background(), keys...)
		if err != nil {
			l.history.addViolation("final-read", "", "GetMany: %v", err)
			return
		}
		items = append(items, chunk...)
	}
	finalValues := map[string]uint64{}
	for _, item := range items {
		item.Lag = 0
		l.history.addItem(read{Reader: "final", Start: start, End: l.history.getTime()}, item)
		finalValues[item.Key] = l.history.getValueID(item)
	}
	l.recordFinalScan(client)
	for _, view := range l.views {
		l.readChanges(view)
		for _, key := range view.keys {
			item := l.readView(view, key)
			if id := l.history.getValueID(item); id != finalValues[key] || view.changedValues[key] != id || item.Lag >= time.Second {
				check := "view-convergence"
				if item.Lag >= time.Second {
					check = "view-lag"
				}
				l.history.addViolation(check, key, "%s has value %d with lag %v, and %d by Changes; expected %d",
					view.name, id, item.Lag, view.changedValues[key], finalValues[key])
			}
		}
	}
}
