package client_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

var (
	messageRate     = flag.Int("message-rate", 5000, "messages a second in BenchmarkOneAddress")
	receiptLifetime = flag.Duration("deduplicate-for", 30*time.Second, "lifetime of a receipt in BenchmarkOneAddress")
	commitCount     = flag.Int("open-commits", 2, "commits that the receiver of BenchmarkOneAddress keeps in flight")
)

type latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencies) addSample(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, latency)
}

func (l *latencies) report(b *testing.B, name string) {
	slices.Sort(l.samples)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(l.samples[len(l.samples)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
	l.samples = nil
}

// BenchmarkOneAddress sends b.N messages from four clients at a fixed rate. It compares the time from a message's
// send until its acknowledgement is saved with the latency of a Put of a new key of the same tag.
func BenchmarkOneAddress(b *testing.B) {
	config, ctx, start := findCluster(b), b.Context(), time.Now()
	address := fmt.Sprintf("market/{%d}", start.UnixNano())
	receiver, owner := openWriter(b, config, "market")
	_, prober := openWriter(b, config, "prober")
	var senders [4]*ringkv.Client
	for index := range senders {
		senders[index], _ = openWriter(b, config, fmt.Sprint("sender-", index))
	}
	_, err := owner.Acquire(ctx, address)
	require.NoError(b, err)
	require.NoError(b, owner.Subscribe(ctx, address))

	var puts, deliveries, acks latencies
	var group sync.WaitGroup
	b.ResetTimer()
	group.Go(func() {
		firstTime := time.Now()
		for index := range b.N {
			time.Sleep(time.Until(firstTime.Add(time.Duration(index) * time.Second / time.Duration(*messageRate))))
			body := binary.BigEndian.AppendUint64(nil, uint64(time.Since(start)))
			group.Go(func() {
				assert.NoError(b, senders[index%len(senders)].Send(ctx, address, fmt.Sprint(index), append(body, make([]byte, 92)...), ringkv.DeduplicateFor(*receiptLifetime)))
			})
			if putTime := time.Now(); index%25 == 0 {
				prober.PutAsync(fmt.Sprint(address, index), body, ringkv.TTL(30*time.Second)).OnDone(func(_ ringkv.Version, err error) {
					assert.NoError(b, err)
					puts.addSample(time.Since(putTime))
				})
			}
		}
	})
	getAge := func(message ringkv.Message) time.Duration {
		return time.Since(start) - time.Duration(binary.BigEndian.Uint64(message.Body))
	}
	openCommits := make(chan struct{}, *commitCount)
	var waiting []ringkv.Message
	for appliedCount := 0; appliedCount < b.N; {
		openCommits <- struct{}{}
		if waiting = append(waiting, owner.TakeMessages()...); len(waiting) == 0 {
			waiting, err = owner.Receive(ctx)
			require.NoError(b, err)
		}
		messages, batch := waiting[:min(len(waiting), ringkv.MaxBatchKeys-1)], ringkv.Batch{}
		waiting, appliedCount = waiting[len(messages):], appliedCount+len(messages)
		batch.Put(address, fmt.Append(nil, appliedCount))
		for _, message := range messages {
			deliveries.addSample(getAge(message))
			batch.Ack(message, nil)
		}
		owner.CommitAsync(&batch).OnDone(func(_ ringkv.Version, err error) {
			assert.NoError(b, err)
			for _, message := range messages {
				acks.addSample(getAge(message))
			}
			<-openCommits
		})
	}
	for range cap(openCommits) {
		openCommits <- struct{}{}
	}
	group.Wait()
	require.NoError(b, prober.Flush(ctx))
	b.ReportMetric(float64(receiver.Stats().Hedges), "hedges")
	b.ReportMetric(float64(receiver.Stats().Retries), "retries")
	b.ReportMetric(float64(receiver.Stats().Prepares)/float64(b.N), "prepares/op")
	puts.report(b, "put")
	deliveries.report(b, "taken")
	acks.report(b, "ack")
	require.NoError(b, prober.Close())
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "live-heap-MB")
}
