package writer

import (
	"cmp"

	"github.com/helmsgate/ringkv/internal/client/writer/values"
)

// anchorShareDivisor gives the anchors their share of Options.MaxPendingBytes.
const anchorShareDivisor = 4

// CopyValue replaces o.Value with a private copy. It may be called from any goroutine, before Reserve.
func (o *Operation) CopyValue() {
	stored := values.CopyValue(o.Value, false)
	o.Value, o.buffer = stored.Bytes, stored.Buffer
}

// EncodeValue is Operation.CopyValue with compression, which makes a put a delta if that pays.
func (w *Writer) EncodeValue(operation *Operation) {
	stored := w.anchors.EncodeValue(operation.Key, operation.Value, operation.Kind == KindPut)
	operation.Value, operation.IsCompressed, operation.buffer, operation.anchor = stored.Bytes, stored.IsCompressed, stored.Buffer, stored.Anchor
	// Anchors fit their share, and the memory that pending operations leave. So they make no operation fail.
	w.anchors.EvictAnchors(max(0, min(cmp.Or(w.options.MaxAnchorBytes, w.options.MaxPendingBytes/anchorShareDivisor), w.memory.GetFreeBytes())))
}

// countValueBytes returns what o.Value counts against Options.MaxPendingBytes.
func (o *Operation) countValueBytes() int {
	if o.buffer != nil {
		return o.buffer.GetSize()
	}
	return len(o.Value)
}

// freeValue drops o.Value, which nothing else may refer to.
func (o *Operation) freeValue() {
	o.buffer.Free()
	o.Value, o.buffer = nil, nil
}

// estimateSentBytes returns the length of batch.getSentValue once o has a record of generation.
func (o *Operation) estimateSentBytes(generation uint64, minAnchorBytes int) int {
	if o.isValueFreed {
		return 0
	}
	if anchorBytes := o.anchor.GetOmittableBytes(generation); anchorBytes >= minAnchorBytes {
		return len(o.Value) - anchorBytes
	}
	return len(o.Value)
}
