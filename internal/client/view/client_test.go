package view

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

const (
	clientAddress = "client"
	testTimeout   = 20 * time.Second
)

// testClient is a Reader on a model cluster, with blocking calls in virtual time.
type testClient struct {
	*feedtest.Cluster
	t       testing.TB
	process *simnet.Process
	reader  *Reader
	values  *valueGate
}

// valueGate stands in for a slow bulk stream: it keeps large values from the reader until it is opened.
type valueGate struct {
	reader   *Reader
	isClosed bool
	held     []func()
}

func (g *valueGate) HandleMessage(id ring.NodeID, message wire.Message) bool {
	value, isValue := message.(*wire.FeedValue)
	if isValue && g.isClosed {
		g.held = append(g.held, func() { g.reader.sources.handleValue(id, value) })
	}
	return isValue && g.isClosed
}

func (g *valueGate) open() {
	g.isClosed = false
	for _, deliver := range g.held {
		deliver()
	}
}

func (*valueGate) HandleDisconnect(ring.NodeID) {}
func (*valueGate) HandleSuspicion(ring.NodeID)  {}
func (*valueGate) HandleRing(_, _ *ring.Ring)   {}

// advancingLoop has a clock that, like a real one, advances within a callback.
type advancingLoop struct {
	*simnet.Process
	lastTime time.Duration
	// lostTime passed while the clock was stopped.
	lostTime time.Duration
}

func (l *advancingLoop) Now() time.Duration {
	l.lastTime = max(l.lastTime+1, l.Process.Now()-l.lostTime)
	return l.lastTime
}

func startClient(t testing.TB, cluster *feedtest.Cluster, address string, config Config) *testClient {
	return startTunedClient(t, cluster, address, config, router.Config{})
}

func startTunedClient(t testing.TB, cluster *feedtest.Cluster, address string, config Config, tuning router.Config) *testClient {
	process := cluster.World.StartProcess(address)
	config.Loop = &advancingLoop{Process: process}
	config.Session = session.New(session.Config{Loop: process, Network: process, Addresses: cluster.GetAddresses()})
	config.Router = router.New(config.Loop, config.Session, tuning)
	values := &valueGate{}
	config.Session.AddListener(values)
	values.reader = NewReader(config)
	return &testClient{Cluster: cluster, t: t, process: process, reader: values.reader, values: values}
}

// startDefaultClient returns a client of 3 nodes that have completed a barrier.
func startDefaultClient(t testing.TB, feedConfig feed.Config) *testClient {
	client := startTunedClient(t, feedtest.NewCluster(1, 3, feedConfig), clientAddress, Config{}, router.Config{StaleAfter: feedConfig.StaleAfter})
	client.World.RunFor(10 * time.Millisecond)
	return client
}

func (c *testClient) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	require.True(c.t, c.World.RunUntil(testTimeout, isDone), "timeout: %s", description)
}

func (c *testClient) waitForResult(start func(done func(error))) error {
	c.t.Helper()
	var result error
	isDone := false
	start(func(err error) { result, isDone = err, true })
	c.waitUntil("the call completes", func() bool { return isDone })
	return result
}

func (c *testClient) watchKeys(v *View, keys ...string) error {
	return c.waitForResult(func(done func(error)) { v.Watch(keys, done) })
}

func (c *testClient) watchPrefix(v *View, prefix string) error {
	return c.waitForResult(func(done func(error)) { v.WatchPrefix(prefix, done) })
}

func (c *testClient) startView(keys ...string) *View {
	v := c.reader.NewView(Options{})
	require.NoError(c.t, c.watchKeys(v, keys...))
	return v
}

func (c *testClient) getItems(keys ...string) (items []Item, err error) {
	err = c.waitForResult(func(done func(error)) {
		c.reader.Get(keys, func(received []Item, err error) { items = received; done(err) })
	})
	return items, err
}

func (c *testClient) getItem(key string) Item {
	c.t.Helper()
	items, err := c.getItems(key)
	require.NoError(c.t, err)
	return items[0]
}

func (c *testClient) waitForValue(v *View, key, expected string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%s has the value %q", key, expected), func() bool { return readValue(v, key) == expected })
}

// findSourceNode returns the node that a read of key would go to.
func (c *testClient) findSourceNode(key string) *feedtest.Node {
	id, _ := c.reader.router.ChooseReader(c.reader.router.FindRange(ring.HashKey(key)), nil)
	return c.Nodes[id-1]
}

func (c *testClient) putKeys(prefix string, count int, value []byte) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%06d", prefix, index)
		c.Put(keys[index], value)
	}
	c.World.RunFor(5 * time.Millisecond)
	return keys
}

func readValue(v *View, key string) string {
	switch item, ok := v.Get(key); {
	case !ok:
		return "<unwatched>"
	case !item.Found:
		return "<absent>"
	default:
		return string(item.Value)
	}
}

func findNewestWaiter(v *View) *waiter.Waiter {
	for newest := range v.waiters.ListNewestFirst {
		return newest
	}
	return nil
}

// getFieldLength returns the length of a private slice or map of a module, at path in the struct that owner points to. Tests of leaks need it.
func getFieldLength(owner any, path ...string) int {
	field := reflect.ValueOf(owner)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return field.Len()
}
