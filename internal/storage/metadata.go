package storage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/storage/wal"
)

// metadataTable is a sorted map of immutable values.
type metadataTable struct {
	items      []metadataItem
	totalBytes int64
}

type metadataItem struct {
	name  string
	value []byte
}

func (i metadataItem) getMaxBytes() int64 {
	return int64(wal.MaxScalarBytes + len(i.name) + len(i.value))
}

func (t *metadataTable) findName(name string) (int, bool) {
	return slices.BinarySearchFunc(t.items, name, func(item metadataItem, name string) int {
		return strings.Compare(item.name, name)
	})
}

func (t *metadataTable) putValue(name string, value []byte) {
	position, isFound := t.findName(name)
	if isFound {
		t.totalBytes -= t.items[position].getMaxBytes()
	} else {
		t.items = slices.Insert(t.items, position, metadataItem{name: strings.Clone(name)})
	}
	t.items[position].value = value
	t.totalBytes += t.items[position].getMaxBytes()
}

func (t *metadataTable) deleteValue(name string) {
	if position, isFound := t.findName(name); isFound {
		t.totalBytes -= t.items[position].getMaxBytes()
		t.items = slices.Delete(t.items, position, position+1)
	}
}

// PutMetadata stores a copy of value under name. It writes nothing if the value is unchanged.
func (s *Store) PutMetadata(name string, value []byte) {
	if len(name) > MaxMetadataBytes || len(value) > MaxMetadataBytes {
		s.executor.Fail("put metadata", fmt.Errorf("value of %.64q has %d bytes, the limit is %d", name, len(value), MaxMetadataBytes))
		return
	}
	if held := s.GetMetadata(name); held == nil || !slices.Equal(held, value) {
		s.commitOperation(&wal.Operation{Kind: wal.OperationPutMetadata, Name: name, Value: append([]byte{}, value...)})
	}
}

// DeleteMetadata removes name, if it is present.
func (s *Store) DeleteMetadata(name string) {
	if _, isFound := s.metadata.findName(name); isFound {
		s.commitOperation(&wal.Operation{Kind: wal.OperationDeleteMetadata, Name: name})
	}
}

// GetMetadata returns the immutable value of name, or nil.
func (s *Store) GetMetadata(name string) []byte {
	if position, isFound := s.metadata.findName(name); isFound {
		return s.metadata.items[position].value
	}
	return nil
}

// ScanMetadata visits the names that start with prefix, in order, until visit
// returns false. visit may mutate the store.
func (s *Store) ScanMetadata(prefix string, visit func(name string, value []byte) bool) {
	position, _ := s.metadata.findName(prefix)
	for position < len(s.metadata.items) {
		item := s.metadata.items[position]
		if !strings.HasPrefix(item.name, prefix) || !visit(item.name, item.value) {
			return
		}
		var isFound bool
		if position, isFound = s.metadata.findName(item.name); isFound {
			position++
		}
	}
}
