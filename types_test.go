package ringkv

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
)

func TestItemHasTheLayoutOfViewItem(t *testing.T) {
	public, internal := reflect.TypeFor[Item](), reflect.TypeFor[view.Item]()
	require.Equal(t, internal.NumField(), public.NumField())
	for index := range public.NumField() {
		expected, actual := internal.Field(index), public.Field(index)
		require.Equal(t, []any{expected.Name, expected.Offset, expected.Type.Kind(), expected.Type.Size()},
			[]any{actual.Name, actual.Offset, actual.Type.Kind(), actual.Type.Size()})
		require.True(t, expected.Type.ConvertibleTo(actual.Type), "field %s", expected.Name)
	}
}
