package workload

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const exampleWorkload = `{
  "name": "example", "seed": 7, "duration_s": 10, "storage_node_count": 3, "application_node_count": 10, "tick_hz": 5,
  "classes": [{
    "prefix": "order/", "prefix_count": 3, "key_count": 100, "active_key_count": 50,
    "value_bytes": [[0.75, 16, 100], [0.25, 1000, 2000]], "compressibility": 0.4, "writer_count": 2,
    "writes_per_s": 1000, "create_share": 0.25, "delete_share": 0.25, "write_skew": 0.9,
    "readers": [{"node_percent": [25, 75], "working_set": "prefix", "reads_per_tick": 10}]
  }],
  "bursts": [
    {"at_s": 2, "duration_s": 2, "prefix": "order/", "write_factor": 2},
    {"at_s": 3, "duration_s": 2, "prefix": "order/", "write_factor": 3, "read_factor": 0}
  ],
  "faults": [{"at_s": 5, "action": "kill", "target": "random", "duration_s": 1}]
}`

func parseExample(t *testing.T) *Workload {
	t.Helper()
	workload, err := Parse([]byte(exampleWorkload))
	require.NoError(t, err)
	return workload
}

func buildExampleSchedule(t *testing.T, loadFactor float64) *Schedule {
	t.Helper()
	schedules, err := parseExample(t).BuildSchedules(loadFactor)
	require.NoError(t, err)
	return schedules[0]
}

func TestEveryWorkloadFileIsValid(t *testing.T) {
	pathCount := 0
	require.NoError(t, filepath.WalkDir("../../workloads", func(path string, _ os.DirEntry, err error) error {
		if strings.HasSuffix(path, ".json") {
			pathCount++
			_, err = Load(path)
		}
		return err
	}))
	require.Greater(t, pathCount, 2)
}

func TestParseRejectsInvalidFields(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{`"seed"`, `"sede"`, `unknown field "sede"`},
		{`"working_set": "prefix"`, `"working_set": "all"`, `working_set is "all"`},
		{`"working_set": "prefix"`, `"working_set": 51`, "working_set is 51"},
		{`[0.75, 16, 100]`, `[0.75, 15, 100]`, "value_bytes has bucket"},
		{`[0.75, 16, 100]`, `[0.5, 16, 100]`, "sum to 0.75"},
		{`"active_key_count": 50`, `"active_key_count": 101`, "active_key_count is 101"},
		{`"prefix": "order/", "write_factor": 2`, `"prefix": "other/"`, "matches no class"},
		{`"kill"`, `"partition"`, `isolate_from is ""`},
		{`"kill"`, `"restore_disk"`, "age_s is 0"},
		{`"kill"`, `"slow_cpu"`, "cpu_percent is 0"},
		{`"random"`, `"rack"`, "needs a rack_count"},
		{`"random"`, `"all", "node_count": 2`, "node_count is 2"},
		{`"seed"`, `"rack_count": 2, "seed"`, "rack_count is 2"},
		{`"key_count"`, `"encoding": "xml", "key_count"`, `encoding is "xml"`},
		{`"random"`, `"previous"`, "needs an earlier fault"},
		{`"kill", "target": "random"`, `"wipe_disk", "target": "application"`, "does not apply to an application node"},
	} {
		_, err := Parse([]byte(strings.Replace(exampleWorkload, test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestScaleDerivesSmallWorkloadFromFullOne(t *testing.T) {
	full, err := Load("../../workloads/helmsgate.json")
	require.NoError(t, err)
	expected, err := Load("../../workloads/helmsgate-small.json")
	require.NoError(t, err)
	scaled, err := full.Scale(6, 0.0125, 30)
	require.NoError(t, err)
	scaled.Name = expected.Name
	require.Equal(t, expected, scaled)
}

func TestScheduleFollowsOverlappingBursts(t *testing.T) {
	counts := make([]int, 10)
	for _, write := range buildExampleSchedule(t, 2).Writes[1:] {
		counts[write.At/time.Second]++
	}
	require.Equal(t, []int{2000, 2000, 4000, 12000, 6000, 2000, 2000, 2000, 2000, 2000}, counts)
}

func TestScheduleSelectsKeysByKind(t *testing.T) {
	schedule := buildExampleSchedule(t, 1)
	require.Equal(t, []WriteKind{Create, Update, Delete},
		[]WriteKind{schedule.Writes[1].Kind, schedule.Writes[2].Kind, schedule.Writes[3].Kind})
	usedCount, deletedCount, previousWrites := int32(100), int32(0), map[int32]int32{}
	for number := int32(1); int(number) < len(schedule.Writes); number++ {
		write := schedule.Writes[number]
		require.GreaterOrEqual(t, write.At, schedule.Writes[number-1].At)
		switch write.Kind {
		case Create:
			require.Equal(t, usedCount, write.KeyIndex)
			usedCount++
		case Update:
			require.Less(t, write.KeyIndex, usedCount)
			require.GreaterOrEqual(t, write.KeyIndex, usedCount-50)
		case Delete:
			require.Equal(t, deletedCount, write.KeyIndex)
			deletedCount++
		}
		require.EqualValues(t, usedCount, schedule.CountUsedKeys(write.At))
		require.Equal(t, number, schedule.GetNextWrite(int(write.KeyIndex), previousWrites[write.KeyIndex]))
		previousWrites[write.KeyIndex] = number
	}
	require.Equal(t, schedule.Writes, buildExampleSchedule(t, 1).Writes, "the seed determines the schedule")
}

func TestScheduleRejectsDeletesOfActiveKeys(t *testing.T) {
	workload := parseExample(t)
	workload.Classes[0].DeleteShare = 0.5
	_, err := workload.BuildSchedules(1)
	require.ErrorContains(t, err, "fewer keys than active_key_count 50")
}

func TestZeroFactorStopsEvents(t *testing.T) {
	workload := parseExample(t)
	times := slices.Collect(workload.GetReadRate(&workload.Classes[0], 1).GenerateTimes(0.5))
	require.Len(t, times, 8)
	require.Equal(t, []time.Duration{2500 * time.Millisecond, 5500 * time.Millisecond}, times[2:4])
}

func TestReaderGroupBoundsRoundDown(t *testing.T) {
	workload := parseExample(t)
	for nodeIndex := range 10 {
		require.Equal(t, nodeIndex >= 2 && nodeIndex < 7, workload.FindReaderGroup(&workload.Classes[0], nodeIndex) != nil)
	}
}

func TestZipfMatchesItsWeights(t *testing.T) {
	const drawCount = 100000
	random, counts := parseExample(t).NewRandom(), make([]float64, 3)
	for range drawCount {
		counts[NewZipf(3, 1).DrawRank(random)] += 1.0 / drawCount
	}
	require.InDeltaSlice(t, []float64{6.0 / 11, 3.0 / 11, 2.0 / 11}, counts, 0.01)

	rank, isDrawn := NewZipf(1000, 3).DrawRankExcept(random, func(rank int) bool { return rank != 999 })
	require.True(t, isDrawn)
	require.Equal(t, 999, rank)
	_, isDrawn = NewZipf(3, 1).DrawRankExcept(random, func(int) bool { return true })
	require.False(t, isDrawn)
}

func TestKeysRoundTrip(t *testing.T) {
	workload := parseExample(t)
	key := workload.Classes[0].FormatKey(1205)
	require.Equal(t, "order/2/0000001205", key)
	_, keyIndex, isValid := workload.ParseKey(key)
	require.True(t, isValid)
	require.Equal(t, 1205, keyIndex)
	for _, invalid := range []string{"", "order/1/0000001205", "other/2/0000001205", "order/2/00000012x5"} {
		_, _, isValid := workload.ParseKey(invalid)
		require.False(t, isValid, invalid)
	}
}

func TestValuesHaveHeaderSizeAndZeroBytes(t *testing.T) {
	const valueCount, randomBytesPerBlock = 4000, 64 - 25
	generator, largeCount := parseExample(t).NewValueGenerator(0, nil), 0
	firstBlocks := map[string]bool{}
	for number := range valueCount {
		value := generator.FillValue(bytes.Repeat([]byte{0xff}, 4096), 9, number)
		require.EqualValues(t, 9, binary.BigEndian.Uint64(value))
		require.EqualValues(t, number, ParseWriteNumber(value))
		require.Equal(t, value, generator.FillValue(nil, 9, number))
		if len(value) <= 100 {
			continue
		}
		largeCount++
		require.InDelta(t, 1500, len(value), 500)
		firstBlocks[string(value[ValueHeaderBytes:][:randomBytesPerBlock])] = true
		for block := range slices.Chunk(value[ValueHeaderBytes:], 64) {
			require.LessOrEqual(t, len(bytes.TrimRight(block, "\x00")), randomBytesPerBlock)
		}
	}
	require.InDelta(t, valueCount/4, largeCount, valueCount/40)
	require.Len(t, firstBlocks, largeCount)
}

func TestIsEqualDetectsEveryChangedByte(t *testing.T) {
	w := &Workload{Classes: []Class{{ValueBytes: [][3]float64{{1, 16, 300}}, Compressibility: 0.3}}}
	generator := w.NewValueGenerator(0, nil)
	for number := range 200 {
		value := generator.FillValue(nil, 7, number)
		require.True(t, generator.IsEqual(value, 7, number))
		require.False(t, generator.IsEqual(value[:len(value)-1], 7, number))
		for index := range value {
			value[index] ^= 1
			require.False(t, generator.IsEqual(value, 7, number), "byte %d of write %d", index, number)
			value[index] ^= 1
		}
	}
}
