package controller

import (
	"reflect"
	"strings"
	"testing"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/stretchr/testify/assert"

	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
)

func checkExplicitJSONNames(t *testing.T, stored reflect.Type) {
	switch stored.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		checkExplicitJSONNames(t, stored.Elem())
	case reflect.Struct:
		for field := range stored.Fields() {
			if field.IsExported() {
				name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
				assert.True(t, name != "" || field.Anonymous, "%s.%s is stored, and needs a name in its json tag", stored, field.Name)
				checkExplicitJSONNames(t, field.Type)
			}
		}
	default:
	}
}

// Without a tag, renaming a Go field would change the disk format.
func TestStoredFieldsHaveExplicitJSONNames(t *testing.T) {
	for _, stored := range []any{replicated.State{}, replicated.Entry{}, raft.Probe{}.Header, identity.Admission{}} {
		checkExplicitJSONNames(t, reflect.TypeOf(stored))
	}
}
