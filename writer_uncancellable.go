package ringkv

import "github.com/helmsgate/ringkv/internal/client/writer"

// PutUncancellable is Writer.PutAsync for a caller that will not cancel the result.
func (a writerAccess) PutUncancellable(key string, value []byte, options []PutOption) *Future {
	return a.writer.submit(writer.Operation{Kind: writer.KindPut, Key: key, Value: value, Timer: combinePutOptions(options), IsAsync: true, IsNeverCancelled: true})
}
