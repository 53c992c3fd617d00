package storage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/node/storage/wal"
)

// metadataTable is a sorted map of immutable values.
type metadataTable struct {
	values     btree.Map[string, []byte]
	totalBytes int64
}

type metadataItem struct {
	name  string
	value []byte
}

func (i metadataItem) getMaxBytes() int64 {
	return int64(wal.MaxScalarBytes + len(i.name) + len(i.value))
}

func (t *metadataTable) putValue(name string, value []byte) {
	if previous, isReplaced := t.values.Set(strings.Clone(name), value); isReplaced {
		t.totalBytes -= metadataItem{name, previous}.getMaxBytes()
	}
	t.totalBytes += metadataItem{name, value}.getMaxBytes()
}

func (t *metadataTable) deleteValue(name string) {
	if previous, isFound := t.values.Delete(name); isFound {
		t.totalBytes -= metadataItem{name, previous}.getMaxBytes()
	}
}

// PutMetadata stores a copy of value under name. It writes nothing if the value is unchanged.
func (s *Store) PutMetadata(name string, value []byte) {
	if len(name) > MaxMetadataBytes || len(value) > MaxMetadataBytes {
		s.executor.Fail("put metadata", fmt.Errorf("value of %.64q has %d bytes, the limit is %d", name, len(value), MaxMetadataBytes))
		return
	}
	if held := s.GetMetadata(name); held == nil || !slices.Equal(held, value) {
		s.logOperation(&wal.Operation{Kind: wal.OperationPutMetadata, Name: name, Value: append([]byte{}, value...)})
	}
}

// DeleteMetadata removes name, if it is present.
func (s *Store) DeleteMetadata(name string) {
	if _, isFound := s.metadata.values.Get(name); isFound {
		s.logOperation(&wal.Operation{Kind: wal.OperationDeleteMetadata, Name: name})
	}
}

// GetMetadata returns the immutable value of name, or nil.
func (s *Store) GetMetadata(name string) []byte {
	value, _ := s.metadata.values.Get(name)
	return value
}

// ScanMetadata visits the names that start with prefix, in order, until visit
// returns false. visit may mutate the store, and does not see those mutations.
func (s *Store) ScanMetadata(prefix string, visit func(name string, value []byte) bool) {
	// The copy takes constant time, and shares the tree until a mutation.
	s.metadata.values.Copy().Ascend(prefix, func(name string, value []byte) bool { return strings.HasPrefix(name, prefix) && visit(name, value) })
}
