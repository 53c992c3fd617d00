package view

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/client/view/commit"
)

// The staged records of incomplete or failed watches may take Options.MaxBytes over discardDivisor without a restart of their streams.
const discardDivisor = 16

// memoryLimit fails the newest watches while the view is past Options.MaxBytes. For example, a view with a limit of 4 MiB is loading two
// watches when it passes that. The later one fails, and the earlier one completes if the release of the later one's keys makes room.
type memoryLimit struct {
	view *View
	// releaseStartBytes is the size that the view had when isReleasing last became true.
	releaseStartBytes int64
	// keepsReleaseStart is set while watches have kept the view past its limit since then. Otherwise each release would let them add another MaxBytes.
	keepsReleaseStart bool
}

// isReleasing reports whether keys of a failed watch or of an unwatched prefix have yet to leave.
func (m *memoryLimit) isReleasing() bool {
	return m.view.prefixes.HasClosingWatches() || m.view.waiters.IsReleasing()
}

// recordReleaseStart precedes each change that can make isReleasing true.
func (m *memoryLimit) recordReleaseStart() {
	v := m.view
	if !m.isReleasing() && !m.keepsReleaseStart {
		m.releaseStartBytes, m.keepsReleaseStart = v.GetBytes(), v.waiters.Len() > 0 && m.isOverLimit()
	}
}

// staysOverLimit is isOverLimit without the memory that a release in progress may free.
func (m *memoryLimit) staysOverLimit() bool {
	v := m.view
	return m.isOverLimit() && (!m.isReleasing() || m.getProjectedBytes()-m.releaseStartBytes > v.options.MaxBytes)
}

// getProjectedBytes returns the size that the view reaches once its streams have published what they have sent.
func (m *memoryLimit) getProjectedBytes() int64 {
	return max(m.view.GetBytes()+m.getStagedBytes(), m.view.expansion.refusedBytes)
}

func (m *memoryLimit) getStagedBytes() (size int64) {
	for _, p := range m.view.partitions {
		size += p.publisher.stage.GetSize().AddedBytes
	}
	return size
}

func (m *memoryLimit) isOverLimit() bool {
	v := m.view
	return v.options.MaxBytes > 0 && m.getProjectedBytes() > v.options.MaxBytes
}

func (m *memoryLimit) newFullError() error {
	v := m.view
	return fmt.Errorf("%w: %d bytes exceed MaxBytes of %d", ErrFull, m.getProjectedBytes(), v.options.MaxBytes)
}

func (m *memoryLimit) failNewestWatches() {
	waiters := m.view.waiters
	if waiters.Len() > 0 {
		m.view.tombstones.expire(m.view.loop.Now())
	}
	m.keepsReleaseStart = m.keepsReleaseStart && waiters.Len() > 0 && m.isOverLimit()
	isFirstFailure := true
	for waiting := range waiters.ListNewestFirst {
		if !m.staysOverLimit() {
			return
		}
		if waiting.CanOverflow {
			waiters.Complete(waiting, m.newFullError())
			if m.view.expansion.forgetRefusal(); isFirstFailure {
				m.discardStagedRecords()
			}
			isFirstFailure = false
		}
	}
}

// discardStagedRecords restarts the streams that have staged much for incomplete or failed watches, so that the next watch does not fail for that.
// The records of loaded watches are no reason: the next stream would stage them again, and repeated failures would keep it from reconciling.
func (m *memoryLimit) discardStagedRecords() {
	v := m.view
	sizes, total := make([]int64, len(v.partitions)), int64(0)
	for index, p := range v.partitions {
		sizes[index] = m.countDiscardableBytes(&p.publisher.stage)
		total += sizes[index]
	}
	for index, p := range v.partitions {
		// The size of the further parts of an update is unknown.
		if stage := &p.publisher.stage; stage.GetSize().AddedBytes > 0 && (stage.HasParts() || sizes[index] > 0 && total > v.options.MaxBytes/discardDivisor) {
			p.closeStream()
			v.sendTask.Defer()
		}
	}
}

// countDiscardableBytes returns the size of the records of stage that no loaded watch covers.
func (m *memoryLimit) countDiscardableBytes(stage *commit.Stage) (size int64) {
	v := m.view
	for staged := range stage.ListRecords {
		if staged.Entry == nil || v.prefixes.IsUnderLoaded(staged.Key) {
			continue
		}
		if found := v.table.LookUp(staged.Key); found.Entry == nil || !found.GetState().References.HasSettled() {
			size += staged.Entry.GetBytes()
		}
	}
	return size
}
