package main

import (
	"strings"
	"testing"
)

func TestWatchExitsOnceWritesPassTwiceMaxBytes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	cluster.run("put", "--writer", "market", "market/iron", "12").requireSuccess()
	watch := cluster.run("watch", "--max-bytes", "10000", "market/")
	watch.waitForOutput("market/iron")
	cluster.run("put", "--writer", "market", "market/gold", strings.Repeat("x", 30_000)).requireSuccess()
	watch.requireFailure("twice --max-bytes")
}
