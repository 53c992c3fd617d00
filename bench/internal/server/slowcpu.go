package server

import (
	"context"
	"syscall"
	"time"
)

// cpuPeriod is the default period of a cgroup's CPU quota.
const cpuPeriod = 100 * time.Millisecond

// LimitCPU lets processes run for only share of each cpuPeriod, as a quota does, until ctx ends or end is called.
// They do not count as paused, so Pause must not overlap it.
func LimitCPU(ctx context.Context, processes []*Process, share float64) (end func() error) {
	ctx, cancel := context.WithCancel(ctx)
	runPhase := func(signal syscall.Signal, phaseShare float64) {
		for _, process := range processes {
			process.mutex.Lock()
			if process.running != nil {
				process.running.SendSignal(signal)
			}
			process.mutex.Unlock()
		}
		select {
		case <-time.After(time.Duration(phaseShare * float64(cpuPeriod))):
		case <-ctx.Done():
		}
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for ctx.Err() == nil {
			runPhase(syscall.SIGSTOP, 1-share)
			runPhase(syscall.SIGCONT, share)
		}
	}()
	return func() error {
		cancel()
		<-ended
		return nil
	}
}
