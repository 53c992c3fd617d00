package workload

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

// splitItems parses a document, and returns its encoded items.
func splitItems(t *testing.T, encoding string, document []byte) (items []string) {
	if encoding == EncodingJSON {
		var parsed struct{ Items []json.RawMessage }
		require.NoError(t, json.Unmarshal(document, &parsed))
		for _, item := range parsed.Items {
			items = append(items, string(item))
		}
		return items
	}
	for len(document) > 0 {
		number, _, length := protowire.ConsumeField(document)
		require.Positive(t, length)
		if number == 2 {
			items = append(items, string(document[:length]))
		}
		document = document[length:]
	}
	return items
}

func TestWriteChangesTwoItemsOrReordersAll(t *testing.T) {
	const writeCount = 10 * reorderInterval
	for encoding := range documentEncodings {
		w := &Workload{DurationSeconds: 1, Classes: []Class{{
			Encoding: encoding, PrefixCount: 1, KeyCount: 2, ActiveKeyCount: 2, WritesPerSecond: 2 * writeCount, ValueBytes: [][3]float64{{1, 8000, 9000}},
		}}}
		schedules, err := w.BuildSchedules(1)
		require.NoError(t, err)
		schedule, reorderCount := schedules[0], 0
		previous := schedule.Values.FillValue(nil, 0, 0)
		for number := schedule.FirstWrites[0]; number != 0; number = schedule.Writes[number].Next {
			value := schedule.Values.FillValue(nil, 0, int(number))
			require.EqualValues(t, number, ParseWriteNumber(value))
			require.InEpsilon(t, schedule.GetValueSize(int(number)), len(value), 0.03, encoding)
			require.True(t, schedule.Values.IsEqual(value, 0, int(number)))
			require.True(t, schedule.Values.IsEqual(value, 0, int(number)), "a repeated check")
			require.False(t, schedule.Values.IsEqual(value, 1, int(number)), "another key")
			require.False(t, schedule.Values.IsEqual(slices.Concat(value[:ValueHeaderBytes], previous[ValueHeaderBytes:]), 0, int(number)))

			before, after := splitItems(t, encoding, previous[ValueHeaderBytes:]), splitItems(t, encoding, value[ValueHeaderBytes:])
			require.Len(t, after, len(before))
			newCount, movedCount := 0, 0
			for position, item := range after {
				if !slices.Contains(before, item) {
					newCount++
				} else if item != before[position] {
					movedCount++
				}
			}
			require.Equal(t, changedItemCount, newCount)
			if movedCount > 0 {
				reorderCount++
			}
			previous = value
		}
		require.InDelta(t, writeCount/reorderInterval, reorderCount, 2, encoding)
	}
}
