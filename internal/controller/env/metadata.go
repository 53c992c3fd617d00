package env

import (
	"encoding/json"
	"fmt"
)

// EncodeJSON encodes a stored value or a command, which cannot fail.
func EncodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("controller: encode %T: %v", value, err))
	}
	return data
}

// LoadJSON leaves value unchanged if store has no metadata with name.
func LoadJSON(store Store, name string, value any) error {
	if data := store.GetMetadata(name); data != nil {
		if err := json.Unmarshal(data, value); err != nil {
			return fmt.Errorf("decode %s: %w", name, err)
		}
	}
	return nil
}

// DeleteMetadata deletes the names with prefix for which shouldDelete is true.
func DeleteMetadata(store Store, prefix string, shouldDelete func(name string) bool) {
	var names []string
	store.ScanMetadata(prefix, func(name string, _ []byte) bool {
		if shouldDelete(name) {
			names = append(names, name)
		}
		return true
	})
	for _, name := range names {
		store.DeleteMetadata(name)
	}
}

// PanicOnError is for the result of a call that only a programming error can make fail.
func PanicOnError(err error) {
	if err != nil {
		panic(fmt.Sprintf("controller: %v", err))
	}
}
