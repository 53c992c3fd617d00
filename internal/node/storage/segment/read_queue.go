package segment

import "github.com/gammazero/deque"

const (
	// maxQueuedRunningBytes bounds the reads of all ReadQueues at the disk. A sync waits behind them for 8 ms at 125 MB/s.
	maxQueuedRunningBytes = 1 << 20
	// A job of a ReadQueue ends with the read that reaches maxQueuedJobBytes.
	maxQueuedJobBytes = 256 << 10
)

// A ReadQueue holds one caller's reads, which may be far more than the disk serves at once. The zero ReadQueue is empty.
type ReadQueue struct{ jobs deque.Deque[readJob] }

// QueueReads is ReadValues for reads that are not empty. They follow the earlier ones of queue, and take turns with other queues.
func (r *Reader) QueueReads(queue *ReadQueue, reads []Read, done func()) {
	if queue.jobs.Len() == 0 {
		r.readyQueues.PushBack(queue)
	}
	maxReadCount := (len(reads) + MaxReadsPerCall - 1) / MaxReadsPerCall
	r.createJobs(reads, func(yield func([]Read) bool) {
		first, byteCount := 0, 0
		for index := range reads {
			if byteCount += int(reads[index].Length); byteCount < maxQueuedJobBytes && index+1 < min(first+maxReadCount, len(reads)) {
				continue
			}
			if !yield(reads[first : index+1]) {
				return
			}
			first, byteCount = index+1, 0
		}
	}, queue.jobs.PushBack, done)
	r.startQueuedJobs()
}

func (r *Reader) startQueuedJobs() {
	for r.readyQueues.Len() > 0 && r.queuedRunningBytes < maxQueuedRunningBytes {
		queue := r.readyQueues.PopFront()
		job := queue.jobs.PopFront()
		if queue.jobs.Len() > 0 {
			r.readyQueues.PushBack(queue)
		}
		byteCount := CountValueBytes(job.reads)
		r.queuedRunningBytes += byteCount
		r.waiting = append(r.waiting, readJob{job.reads, func() {
			r.queuedRunningBytes -= byteCount
			r.startQueuedJobs()
			job.done()
		}})
	}
	r.startReadJobs()
}
