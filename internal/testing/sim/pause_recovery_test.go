package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// crowdLoad has the clients of a manyClientsRun write one key each.
type crowdLoad struct {
	*manyClientsRun
	writers                 []*writer.Writer
	issuedCount, savedCount int
}

// startCrowdLoad opens a writer in each client. They then write in turn, writesPerSecond times in all.
func (r *manyClientsRun) startCrowdLoad(writesPerSecond int) *crowdLoad {
	load := &crowdLoad{manyClientsRun: r}
	for index, core := range r.cores {
		core.Dispatcher.OpenWriter(fmt.Sprint("writer-", index), writer.Options{}, func(opened *writer.Writer, err error) {
			require.NoError(r.t, err)
			load.writers = append(load.writers, opened)
		})
	}
	require.True(r.t, r.RunUntil(time.Minute, func() bool { return len(load.writers) == len(r.cores) }), "%d writers are open", len(load.writers))
	load.writeEveryKey()
	r.advanceTime(2 * time.Second)
	var writeNextKey func()
	writeNextKey = func() {
		load.submitWrite()
		r.After(time.Second/time.Duration(writesPerSecond), writeNextKey)
	}
	writeNextKey()
	return load
}

func (l *crowdLoad) writeEveryKey() {
	for range l.writers {
		l.submitWrite()
	}
}

func (l *crowdLoad) submitWrite() {
	index := l.issuedCount % len(l.writers)
	l.issuedCount++
	operation := &writer.Operation{Key: fmt.Sprint("crowd/", index), Kind: writer.KindPut, Value: fmt.Append(nil, l.issuedCount), IsAsync: true,
		Handler: writer.HandlerFunc(func(result writer.Result) {
			require.NoError(l.t, result.Err)
			l.savedCount++
		})}
	require.NoError(l.t, l.writers[index].Reserve(operation))
	l.writers[index].Submit(operation)
}

// The nodes are as loaded as those with 10,000 clients on a third of a core.
func TestSlowNodesWithManyClientsRecoverFromAPause(t *testing.T) {
	t.Parallel()
	const clientCount, writesPerSecond, cpuShare = 1000, 25, 0.03
	r := startManyClientsRun(t, 3, clientCount, 80*microsecond)
	load := r.startCrowdLoad(writesPerSecond)
	watching := r.cores[0].Reader.NewView(view.Options{})
	watching.Watch([]string{"crowd/0", "crowd/1", "crowd/2"}, func(err error) { require.NoError(t, err) })
	for _, m := range r.machines {
		m.process.Hardware = simnet.NewServerHardware(cpuShare)
	}
	// isHealthy runs for 2 s, at the end of which under 1 s of writes may be outstanding.
	isHealthy := func() bool {
		r.advanceTime(2 * time.Second)
		t.Logf("at %v: %d writes outstanding, lag %v", r.Now(), load.issuedCount-load.savedCount, watching.GetLag())
		return load.issuedCount-load.savedCount < writesPerSecond && watching.GetLag() < time.Second
	}
	require.True(t, isHealthy(), "before the pause")

	for _, m := range r.machines {
		m.process.Pause()
		r.After(7*time.Second, m.process.Resume)
	}
	load.writeEveryKey()
	r.advanceTime(7 * time.Second)
	for deadline := r.Now() + 20*time.Second; !isHealthy(); {
		require.Less(t, r.Now(), deadline, "the end of the recovery")
	}
	require.True(t, isHealthy(), "after the recovery")
	require.False(t, slices.ContainsFunc(r.cores, func(core clientcore.Core) bool { return core.Session.GetStats().Disconnects > 0 }), "a client has lost a connection")
}
