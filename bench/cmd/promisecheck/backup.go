package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
)

const backupReader = "backup"

func (c *cluster) getBackupPath() string { return filepath.Join(c.directory, "cluster.backup") }

// runInterrupted repeats a command until it succeeds or ctx ends, and kills it after a random time that doubles.
func (c *cluster) runInterrupted(ctx context.Context, random *rand.Rand, arguments ...string) (err error) {
	for limit := 100 * time.Millisecond; ; limit = min(2*limit, time.Minute) {
		attemptContext, cancel := context.WithTimeout(ctx, limit/2+getRandomDuration(random, limit/2))
		err = c.runCommand(attemptContext, arguments...)
		cancel()
		c.history.addEvent("%s: %v", arguments[0], err)
		if err == nil || !sleepUntilDone(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// startExport exports during the faults, and at the latest 30 s after healContext ends. wait returns the export's interval.
func (c *cluster) startExport(faultContext, healContext context.Context, random *rand.Rand) (wait func() (interval, error)) {
	var export interval
	result := make(chan error)
	go func() {
		sleepUntilDone(faultContext, getRandomDuration(random, c.duration*3/4))
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		context.AfterFunc(healContext, func() { time.AfterFunc(convergenceTimeout, cancel) })
		export.Start = c.history.getTime()
		err := c.runInterrupted(ctx, random, "export", c.getBackupPath())
		export.End = c.history.getTime()
		result <- err
	}()
	return func() (interval, error) {
		err := <-result
		return export, err
	}
}

// checkBackup imports the backup into a new cluster while a node of it is killed, and records its contents as reads.
func (l *workload) checkBackup(random *rand.Rand, export interval) {
	destination := &cluster{options: options{binary: l.binary, nodeCount: 4, replaceAfter: time.Minute, logRetentionBytes: "1MiB"},
		history: newHistory(), directory: filepath.Join(l.directory, "destination")}
	destination.history.eventLog = l.history.eventLog
	destination.startNodes()
	defer func() {
		destination.close()
		l.history.update(func() { l.history.violations = append(l.history.violations, destination.history.violations...) })
	}()
	time.AfterFunc(getRandomDuration(random, 300*time.Millisecond), func() { destination.stopNode(destination.nodes[0], syscall.SIGKILL) })
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	if err := destination.runInterrupted(ctx, random, "import", l.getBackupPath()); err != nil {
		check := "backup"
		if ctx.Err() != nil {
			check = "backup-command"
		}
		l.history.addViolation(check, "", "%v", err)
		return
	}
	// The scan must reflect the import, which another client wrote.
	time.Sleep(time.Second)
	client, err := ringkv.Connect(ctx, getClientConfig(destination.getAddresses()))
	requireNoError(err)
	defer client.Close()
	template := read{Reader: backupReader, Start: export.Start, End: export.End, IsPausable: true, IsAtomic: true}
	for item, err := range client.Scan(ctx, "") {
		if err != nil {
			l.history.addViolation("backup-command", "", "scan of the destination: %v", err)
			return
		}
		l.history.addItem(template, ringkv.Item{Key: item.Key, Value: item.Value, Found: true})
		if name, _, _ := strings.Cut(item.Key, "/"); strings.HasPrefix(name, "zone-") && item.Owner != name {
			l.history.addViolation("backup", item.Key, "owner is %q, expected %q", item.Owner, name)
		}
	}
	l.history.fullScans = append(l.history.fullScans, template)
}
