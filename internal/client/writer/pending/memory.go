// Package pending accounts for the incomplete operations of a writer: their memory (memory.go), and the flushes that wait for them (flush.go).
package pending

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Memory counts the memory of incomplete operations against two limits. It is safe for concurrent use.
type Memory struct {
	// operationBytes is the memory of the operations with their keys and values, and overheadBytes the memory of futures and queues.
	operationBytes, overheadBytes atomic.Int64
	// maxTotalBytes bounds the sum of both.
	maxOperationBytes, maxTotalBytes int64
	// sharedBytes counts that sum for several writers.
	sharedBytes *atomic.Int64
}

// NewMemory returns an unused Memory. sharedBytes may be nil.
func NewMemory(maxOperationBytes, maxTotalBytes int64, sharedBytes *atomic.Int64) *Memory {
	return &Memory{maxOperationBytes: maxOperationBytes, maxTotalBytes: maxTotalBytes, sharedBytes: cmp.Or(sharedBytes, new(atomic.Int64))}
}

// ReserveBytes counts an operation and its overhead, or returns ErrOverloaded. A sole operation always fits.
func (m *Memory) ReserveBytes(operationBytes, overheadBytes int64) error {
	total, limit := m.operationBytes.Add(operationBytes), m.maxOperationBytes
	isSoleOperation := total == operationBytes
	if total <= limit {
		total, limit = total+m.overheadBytes.Load()+overheadBytes, m.maxTotalBytes
	}
	if total > limit && !isSoleOperation {
		m.operationBytes.Add(-operationBytes)
		return fmt.Errorf("%w: %d pending bytes would exceed the limit of %d", session.ErrOverloaded, total, limit)
	}
	m.sharedBytes.Add(operationBytes)
	m.AddOverheadBytes(overheadBytes)
	return nil
}

// AddOperationBytes counts byteCount, which may be negative, whatever the limits.
func (m *Memory) AddOperationBytes(byteCount int64) {
	total := m.operationBytes.Add(byteCount)
	invariant.Check(total >= 0, "more operationBytes are released than were reserved")
	m.sharedBytes.Add(byteCount)
}

// AddOverheadBytes counts byteCount, which may be negative, whatever the limits.
func (m *Memory) AddOverheadBytes(byteCount int64) {
	total := m.overheadBytes.Add(byteCount)
	invariant.Check(total >= 0, "more overheadBytes are released than were added")
	m.sharedBytes.Add(byteCount)
}

// GetUsedBytes returns all counted memory.
func (m *Memory) GetUsedBytes() int64 { return m.operationBytes.Load() + m.overheadBytes.Load() }

// GetFreeBytes returns what remains of maxTotalBytes, which may be negative.
func (m *Memory) GetFreeBytes() int64 { return m.maxTotalBytes - m.GetUsedBytes() }
