//go:build linux

package main

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
)

// backlogOptions describes the writes that a node misses.
type backlogOptions struct {
	keyCount, valueBytes int
	isOverwrite          bool
}

// writeBacklog saves one incompressible value for each key. Each pass has other values.
func (b backlogOptions) writeBacklog(writer *ringkv.Writer, pass int) {
	const flushInterval = 10000
	for index := range b.keyCount {
		writer.PutAsync(fmt.Sprintf("backlog/%d", index), encodeValue(uint64(2*(pass*b.keyCount+index)), b.valueBytes))
		if (index+1)%flushInterval == 0 || index+1 == b.keyCount {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
			requireNoError(writer.Flush(ctx))
			cancel()
		}
	}
}

// measureBacklog kills one of 3 nodes, writes the backlog, and prints the time from the node's start to identical replicas.
func (c *cluster) measureBacklog(b backlogOptions) {
	c.nodeCount, c.hasDefaultSettings = 3, true
	c.replaceAfter = time.Hour
	c.startNodes()
	ctx := context.Background()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: c.getAddresses()})
	requireNoError(err)
	writer, err := client.OpenWriter(ctx, "backlog")
	requireNoError(err)
	if b.isOverwrite {
		b.writeBacklog(writer, 0)
		requireNoError(c.runCommand(ctx, "status", "--wait"))
	}
	c.stopNode(c.nodes[2], syscall.SIGKILL)
	b.writeBacklog(writer, 1)
	requireNoError(client.Close())

	start := time.Now()
	c.startNode(c.nodes[2], c.getAddresses())
	requireNoError(c.runCommand(ctx, "status", "--wait", "--timeout", "10m"))
	requireNoError(c.runCommand(ctx, "verify", "--quick"))
	seconds := time.Since(start).Seconds()
	fmt.Printf("keys=%d value_bytes=%d overwrite=%t convergence=%.1fs keys/s=%.0f MB/s=%.0f\n", b.keyCount, b.valueBytes, b.isOverwrite,
		seconds, float64(b.keyCount)/seconds, float64(b.keyCount*b.valueBytes)/1e6/seconds)
	for _, node := range c.nodes {
		node.stop(syscall.SIGKILL)
	}
}
