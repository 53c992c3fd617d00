package fence

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const (
	// ForgettingTableBytes is the size of the table of writer names from which ForgetWriters acts.
	ForgettingTableBytes = MaxWriterTableBytes / 4 * 3
	// MaxForgottenNames limits the names that one call of ForgetWriters drops, which occupies the loop of every node.
	MaxForgottenNames = 4096
	// maxExaminedNames limits those that it examines.
	maxExaminedNames = 2 * MaxForgottenNames
)

// forgettingPass is the progress of ForgetWriters through the fences, from the lowest. The zero value is between two passes.
type forgettingPass struct {
	// next is the first fence that the pass has not examined. It has given an entry to each running writer up to examinedEpoch.
	next          record.Writer
	examinedEpoch uint64
	droppedCount  int
}

// examineFences returns the next fences up to maxEpoch that isForgettable accepts, and the highest epoch that it has examined.
func (t *Table) examineFences(maxEpoch uint64, isForgettable func(fence record.Writer) bool) (accepted []record.Writer, lastEpoch uint64, hasMore bool) {
	examinedCount := 0
	t.byEpoch.Ascend(t.forgetting.next, func(fence record.Writer) bool {
		if fence.Epoch > maxEpoch {
			return false
		}
		if hasMore = examinedCount == maxExaminedNames || len(accepted) == MaxForgottenNames; hasMore {
			t.forgetting.next = fence
			return false
		}
		if examinedCount, lastEpoch = examinedCount+1, fence.Epoch; isForgettable(fence) {
			accepted = append(accepted, fence)
		}
		return true
	})
	return accepted, lastEpoch, hasMore
}

// ForgetWriters takes one step of a pass, if the table is nearly full, in which all nodes drop the oldest entries that isForgettable accepts.
// It reports whether the pass has ended. listOpen returns the writers within its bounds that may be running, of which this node may lack some.
// The caller knows every epoch up to maxEpoch.
func (t *Table) ForgetWriters(maxEpoch uint64, isForgettable func(fence record.Writer) bool, listOpen func(firstEpoch, lastEpoch uint64) []record.Writer) (hasEnded bool) {
	pass := &t.forgetting
	if *pass == (forgettingPass{}) && t.byteCount < ForgettingTableBytes {
		return false
	}
	firstEpoch := pass.examinedEpoch
	dropped, lastEpoch, hasMore := t.examineFences(maxEpoch, isForgettable)
	// The floor would fence a running writer that has no entry: for example, the floor 40 would refuse its epoch 30.
	t.RaiseWriterEpochs(slices.DeleteFunc(listOpen(firstEpoch, lastEpoch), func(open record.Writer) bool { return t.fences[open.Name] != 0 })...)
	if len(dropped) > 0 {
		t.dropFences(max(dropped[len(dropped)-1].Epoch, t.floor), dropped)
	}
	pass.examinedEpoch, pass.droppedCount = lastEpoch, pass.droppedCount+len(dropped)
	// An entry that equals the floor says nothing, so the pass does not end before one.
	if hasEnded = !hasMore || pass.droppedCount >= MaxForgottenNames && t.byteCount < ForgettingTableBytes && pass.next.Epoch > t.floor; hasEnded {
		*pass = forgettingPass{}
	}
	return hasEnded
}
