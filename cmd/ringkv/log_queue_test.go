package main

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationLosesOnlyCountedWholeLines(t *testing.T) {
	const lineCount = 5000
	line := []byte(strings.Repeat("x", 999) + "\n")
	reader, writer := io.Pipe()
	droppedCount := 0
	queue := newLogQueue(writer, func(lineCount int) { droppedCount += lineCount })
	for range lineCount {
		_, err := queue.Write(line)
		require.NoError(t, err)
	}
	queue.Flush(time.Millisecond)

	go func() {
		queue.Flush(time.Minute)
		_ = writer.Close()
	}()
	received, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Positive(t, droppedCount)
	require.True(t, bytes.Equal(bytes.Repeat(line, lineCount-droppedCount), received), "received %d bytes, dropped %d lines", len(received), droppedCount)
}

func TestFailingDestinationIsIgnored(t *testing.T) {
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	queue := newLogQueue(writer, func(int) { t.Error("a loss was reported to a destination that fails") })
	for range 3 {
		_, err := queue.Write([]byte("line\n"))
		require.NoError(t, err)
		queue.Flush(time.Minute)
	}
	require.Equal(t, 3, queue.droppedCount)
}
