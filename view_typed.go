package ringkv

import (
	"iter"
	"strings"
	"sync"
	"unsafe"
)

// TypedView reads a [View] as decoded values. It decodes a value when that is first read,
// on the reader's goroutine, and keeps the result until the key changes or leaves the view.
type TypedView[T any] struct {
	view   *View
	decode func([]byte) (T, error)
	// decodings maps each key to its last *decoding[T].
	decodings sync.Map
}

// TypedItem is an Item with its decoded value.
type TypedItem[T any] struct {
	Item
	// Decoded and Err are the results of the decode function, or zero unless Found.
	// All readers share Decoded, so it is read-only.
	Decoded T
	Err     error
}

type decoding[T any] struct {
	// data identifies the value. A view never reuses the memory of one that is still referenced.
	data      *byte
	getResult func() (T, error)
}

// NewTypedView returns a typed view of the keys that view watches, now and later. decode runs at
// most once for each change of a key, and concurrently for different changes. It must not modify its argument.
func NewTypedView[T any](view *View, decode func([]byte) (T, error)) *TypedView[T] {
	created := &TypedView[T]{view: view, decode: decode}
	view.client.loop.Call(func() { view.core.AddObserver(decodingRemover[T]{created}) })
	return created
}

// Get is [View.Get] with the decoded value. It allocates nothing unless the key has changed.
func (t *TypedView[T]) Get(key string) (item TypedItem[T], ok bool) {
	for {
		// The decoding is loaded first, so that it is never replaced by one of an older value.
		loaded, _ := t.decodings.Load(key)
		last, _ := loaded.(*decoding[T])
		item.Item, ok = t.view.Get(key)
		switch {
		case !item.Found:
			if last != nil {
				t.decodings.CompareAndDelete(strings.Clone(key), last)
			}
			return item, ok
		case last == nil:
			t.decodings.LoadOrStore(strings.Clone(key), t.newDecoding(item.Value))
		case last.data != unsafe.SliceData(item.Value):
			t.decodings.CompareAndSwap(strings.Clone(key), last, t.newDecoding(item.Value))
		default:
			item.Decoded, item.Err = last.getResult()
			return item, true
		}
	}
}

func (t *TypedView[T]) newDecoding(value []byte) *decoding[T] {
	return &decoding[T]{data: unsafe.SliceData(value), getResult: sync.OnceValues(func() (T, error) { return t.decode(value) })}
}

// Scan is [View.Scan] with the decoded values. A value that cannot be decoded comes with its Err. It ignores [KeysOnly].
func (t *TypedView[T]) Scan(prefix string, options ...ScanOption) iter.Seq[TypedItem[T]] {
	return func(yield func(TypedItem[T]) bool) {
		for listed := range t.view.Scan(prefix, options...) {
			if item, _ := t.Get(listed.Key); item.Found && !yield(item) {
				return
			}
		}
	}
}

// Close frees the decoded values, and leaves the View open. Without it they last as long as the View
// watches their keys. The TypedView must not be used afterwards.
func (t *TypedView[T]) Close() {
	t.view.client.loop.Call(func() { t.view.core.RemoveObserver(decodingRemover[T]{t}) })
	t.decodings.Clear()
}

// decodingRemover implements view.Observer.
type decodingRemover[T any] struct{ typed *TypedView[T] }

func (r decodingRemover[T]) HandleEntry(key string) {
	if _, isDecoded := r.typed.decodings.Load(key); !isDecoded {
		return
	}
	if item, _ := r.typed.view.Get(key); !item.Found {
		r.typed.decodings.Delete(key)
	}
}

func (decodingRemover[T]) HandleWatermark() {}

func (r decodingRemover[T]) HandleViewClose() { r.typed.decodings.Clear() }
