package ringkv

import "github.com/helmsgate/ringkv/internal/client/writer"

// PutUncancellable is Writer.PutAsync for a caller that will not cancel the result.
func (a writerAccess) PutUncancellable(key string, value []byte, options []PutOption) *Future {
	operation := newOperation(writer.KindPut, key, value, options)
	operation.IsNeverCancelled = true
	return a.writer.submitAsync(operation)
}
