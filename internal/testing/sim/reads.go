package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// watcher is one view of a client, with what it watches.
type watcher struct {
	*view.View
	observer       string
	keys, prefixes map[string]bool
}

func (cl *client) addView() {
	added := &watcher{observer: fmt.Sprint(cl.address, "/view", len(cl.views)), keys: map[string]bool{}, prefixes: map[string]bool{}}
	added.View = cl.reader.NewView(view.Options{OnChange: func(item view.Item) { cl.recordRead(added.observer, item, cl.cluster.Now()) }})
	cl.views = append(cl.views, added)
}

func getItemContent(item view.Item) history.Content {
	return history.Content{Found: item.Found, Value: string(item.Value)}
}

func (cl *client) recordRead(observer string, item view.Item, start time.Duration) {
	c := cl.cluster
	if hasOwnChecker(item.Key) {
		return
	}
	c.history.Reads = append(c.history.Reads, history.Read{
		Observer: observer, Client: cl.address, Key: item.Key, Content: getItemContent(item), Version: item.Version,
		Start: start, End: c.Now(), Lag: item.Lag, IsHealthy: c.isFaultFree && start == c.Now(),
	})
	if c.options.Log != nil {
		c.logf("%s: %v", item.Key, &c.history.Reads[len(c.history.Reads)-1])
	}
}

func (cl *client) sampleViews(key string) {
	for _, sampled := range cl.views {
		if item, isLoaded := sampled.Get(key); isLoaded {
			cl.recordRead(sampled.observer, item, cl.cluster.Now())
		}
	}
}

// startPlainRead returns the function that records the read's result. Reads that
// overlap have no order, so only one at a time counts as the client's sequence.
func (cl *client) startPlainRead() (finish func(items []view.Item, err error)) {
	c, start := cl.cluster, cl.cluster.Now()
	observer := cl.address + "/get"
	if cl.readCount > 0 {
		observer = fmt.Sprint(observer, c.GetEventCount())
	}
	cl.readCount++
	return func(items []view.Item, err error) {
		cl.readCount--
		if err != nil && !errors.Is(err, session.ErrUnavailable) {
			c.fail(fmt.Errorf("%s: %w", observer, err))
		}
		for _, item := range items {
			cl.recordRead(observer, item, start)
		}
	}
}

func (cl *client) getKey(key string) {
	if cl.readCount < 2 {
		keys := slices.Compact([]string{key, pickElement(cl.cluster.random, cl.cluster.settings.keys...)})
		cl.reader.Get(keys, cl.startPlainRead())
	}
}

// scanPrefix records a key that the scan omits as absent, with an unknown lag.
func (cl *client) scanPrefix(key string) {
	if cl.readCount >= 2 {
		return
	}
	c, prefix := cl.cluster, pickPrefix(cl.cluster, key)
	scanner, finish := cl.reader.NewScanner(prefix), cl.startPlainRead()
	var scanned []view.Item
	var handlePage func(items []view.Item, hasMore bool, err error)
	handlePage = func(items []view.Item, hasMore bool, err error) {
		for _, item := range items {
			if len(scanned) > 0 && item.Key <= scanned[len(scanned)-1].Key || !strings.HasPrefix(item.Key, prefix) {
				c.fail(fmt.Errorf("%s: scan of prefix %q returned key %q after %d items", cl.address, prefix, item.Key, len(scanned)))
			}
			item.Lag -= c.Now() // The lag is restored below, as of the end of the scan.
			scanned = append(scanned, item)
		}
		if hasMore {
			scanner.Next(handlePage)
			return
		}
		for _, expected := range c.settings.keys {
			isListed := slices.ContainsFunc(scanned, func(item view.Item) bool { return item.Key == expected })
			if err == nil && !isListed && strings.HasPrefix(expected, prefix) {
				scanned = append(scanned, view.Item{Key: expected})
			}
		}
		for index := range scanned {
			scanned[index].Lag += c.Now()
		}
		finish(scanned, err)
	}
	scanner.Next(handlePage)
}

func pickPrefix(c *cluster, key string) string { return key[:pickElement(c.random, 0, 2, 2)] }

func (cl *client) newWatchCallback(name string) func(error) {
	cl.openCount++
	return func(err error) {
		if cl.openCount--; err != nil {
			cl.cluster.fail(fmt.Errorf("%s: watch %q: %w", cl.address, name, err))
		}
	}
}

// toggleKeyWatch keeps a key watched most of the time.
func (cl *client) toggleKeyWatch(key string) {
	c := cl.cluster
	switch toggled := pickElement(c.random, cl.views...); {
	case !toggled.keys[key]:
		c.logf("%s watches %s", toggled.observer, key)
		toggled.keys[key] = true
		toggled.Watch([]string{key}, cl.newWatchCallback(key))
	case c.random.IntN(4) == 0:
		// A second reference, which is given up before or after it is loaded.
		cancel := toggled.Watch([]string{key}, func(err error) {
			if err == nil {
				toggled.Unwatch([]string{key})
			}
		})
		cl.process.After(drawDuration(c.random, 0, millisecond), func() { cancel(session.ErrUnavailable) })
	case c.random.IntN(4) == 0:
		c.logf("%s unwatches %s", toggled.observer, key)
		toggled.keys[key] = false
		toggled.Unwatch([]string{key})
	}
}

func (cl *client) togglePrefixWatch(key string) {
	c, prefix := cl.cluster, pickPrefix(cl.cluster, key)
	switch toggled := pickElement(c.random, cl.views...); {
	case !toggled.prefixes[prefix]:
		c.logf("%s watches prefix %q", toggled.observer, prefix)
		toggled.prefixes[prefix] = true
		toggled.WatchPrefix(prefix, cl.newWatchCallback(prefix))
	case c.random.IntN(2) == 0:
		c.logf("%s unwatches prefix %q", toggled.observer, prefix)
		toggled.prefixes[prefix] = false
		toggled.UnwatchPrefix(prefix)
	}
}

func (w *watcher) isWatching(key string) bool {
	return w.keys[key] || w.prefixes[""] || w.prefixes[key[:2]]
}
