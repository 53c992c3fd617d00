package transport

// MaxWorkers is the limit on concurrent [Loop.RunBlocking] work; further work
// waits in call order. A log fsync never waits behind value reads as long as the
// store keeps fewer reads than this outstanding.
const MaxWorkers = 256

type job struct{ work, done func() }

// workerPool holds the goroutines that run blocking work.
type workerPool struct {
	waiting []job
	// idle is a stack, so that the most recently used goroutine is reused.
	idle        []chan job
	workerCount int
}

// RunBlocking implements [eventloop.Loop]. The work starts at the end of the batch.
func (l *Loop) RunBlocking(work, done func()) {
	l.workers.waiting = append(l.workers.waiting, job{work, done})
}

func (l *Loop) dispatchJobs() {
	pool := &l.workers
	startedCount := 0
	for _, next := range pool.waiting {
		if idleCount := len(pool.idle); idleCount > 0 {
			pool.idle[idleCount-1] <- next
			pool.idle = pool.idle[:idleCount-1]
		} else if pool.workerCount < MaxWorkers {
			pool.workerCount++
			l.goroutines.Go(func() { l.runWorker(next) })
		} else {
			break
		}
		startedCount++
	}
	clear(pool.waiting[:startedCount])
	if startedCount == len(pool.waiting) {
		pool.waiting = pool.waiting[:0]
	} else {
		pool.waiting = pool.waiting[startedCount:]
	}
}

// runWorker runs each done callback itself if the loop is idle, which saves a
// thread wake-up. It is on top of the idle stack by then, so work that done starts,
// such as the next sync, continues on this thread too. If the loop is busy,
// done joins its next batch: waiting for the lock could take a millisecond.
func (l *Loop) runWorker(current job) {
	jobs := make(chan job, 1)
	finishJob := func() {
		done := current.done
		current = job{}
		l.workers.idle = append(l.workers.idle, jobs)
		if done != nil {
			done()
		}
	}
	for {
		current.work()
		if l.mutex.TryLock() {
			l.runBatchAndUnlock(finishJob, true)
		} else {
			l.Post(finishJob)
		}
		select {
		case next := <-jobs:
			current = next
		case <-l.done:
			return
		}
	}
}
