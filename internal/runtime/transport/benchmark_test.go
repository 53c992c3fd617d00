package transport

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// BenchmarkClock measures each clock alone, and with the lookup that a view's read makes.
func BenchmarkClock(b *testing.B) {
	keys, values := make([]string, 1<<17), map[string]int{}
	for index := range keys {
		keys[index] = fmt.Sprint("player/", index)
		values[keys[index]] = index
	}
	clocks := map[string]func() time.Duration{"none": func() time.Duration { return 0 }, "now": readClock, "upper-bound": readClockUpperBound}
	for name, readTime := range clocks {
		b.Run(name+"/alone", func(b *testing.B) {
			for b.Loop() {
				readTime()
			}
		})
		b.Run(name+"/with-lookup", func(b *testing.B) {
			sum := 0
			for index := 0; b.Loop(); index += 40503 {
				sum += values[keys[index%len(keys)]] + int(readTime())
			}
		})
	}
}

func BenchmarkStartAndStopTimer(b *testing.B) {
	loop := NewLoop()
	defer loop.Close()
	b.ReportAllocs()
	loop.Call(func() {
		for index := range 10000 {
			loop.After(time.Hour+time.Duration(index), func() {})
		}
		for b.Loop() {
			loop.After(2*time.Hour, func() {}).Stop()
		}
	})
}

func BenchmarkRunBlocking(b *testing.B) {
	loop, done := NewLoop(), make(chan struct{})
	defer loop.Close()
	remaining := b.N
	var startNext func()
	startNext = func() {
		if remaining--; remaining < 0 {
			close(done)
			return
		}
		loop.RunBlocking(func() {}, startNext)
	}
	loop.Post(startNext)
	<-done
}

// BenchmarkEcho measures round trips of 1 KB writes, one at a time and pipelined.
func BenchmarkEcho(b *testing.B) {
	for name, newPoller := range testPollers {
		b.Run(name+"/sequential", func(b *testing.B) { runEchoBenchmark(b, newPoller, 1) })
		b.Run(name+"/pipelined", func(b *testing.B) { runEchoBenchmark(b, newPoller, 256) })
	}
}

func runEchoBenchmark(b *testing.B, newPoller func(*Loop) poller, window int) {
	serverLoop, clientLoop := newLoop(newPoller), newLoop(newPoller)
	defer serverLoop.Close()
	defer clientLoop.Close()
	address := startListener(b, NewNetwork(serverLoop, Config{}), newEchoHandler())
	messages := make([]wire.Message, window)
	for index := range messages {
		messages[index] = &wire.Write{Record: record.Record{Key: "key", Value: make([]byte, 1000)}}
	}
	client, remaining, done := newRecordingHandler(), b.N, make(chan struct{})
	client.onMessage = func(connection eventloop.Connection, message wire.Message) {
		if remaining--; remaining > 0 {
			connection.Send(message)
		} else if remaining == 0 {
			close(done)
		}
	}
	b.ResetTimer()
	dialAndSend(NewNetwork(clientLoop, Config{}), address, client, messages...)
	<-done
}

// BenchmarkCompletionOnBusyLoop measures the time from the end of blocking work
// to its done callback, on a loop that is saturated with 50 µs batches.
func BenchmarkCompletionOnBusyLoop(b *testing.B) {
	loop, done := NewLoop(), make(chan struct{})
	defer loop.Close()
	var delays []time.Duration
	var runBusyBatch, startWork func()
	runBusyBatch = func() {
		for end := loop.Now() + 50*time.Microsecond; loop.Now() < end; {
			continue
		}
		loop.Post(runBusyBatch)
	}
	startWork = func() {
		var endTime time.Duration
		loop.RunBlocking(func() { endTime = loop.Now() }, func() {
			if delays = append(delays, loop.Now()-endTime); len(delays) == b.N {
				close(done)
			} else {
				loop.After(100*time.Microsecond, startWork)
			}
		})
	}
	loop.Post(runBusyBatch)
	loop.Post(startWork)
	<-done
	slices.Sort(delays)
	b.ReportMetric(float64(delays[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(delays[b.N*99/100].Microseconds()), "p99-us")
}
