package writers

import (
	"encoding/json"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
)

// It fails for a field of OpenChange that the encoding lacks.
func TestBatchSurvivesItsStoredFormat(t *testing.T) {
	require.NoError(t, quick.Check(func(open *OpenChange, confirmed *Identity, ended Identity, cause EpochEnd) bool {
		stored := Change{Batch: &ChangeBatch{changes: []Change{
			{Writer: open}, {ConfirmedOpen: confirmed}, {EndedWriters: []Identity{ended}, EndCause: cause}, {Writer: &OpenChange{ExpectedEpoch: new(uint64)}},
		}}}
		data, err := json.Marshal(stored)
		var loaded Change
		return err == nil && json.Unmarshal(data, &loaded) == nil && reflect.DeepEqual(stored, loaded)
	}, nil))
}
