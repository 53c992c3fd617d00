package writers

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// testTable is a state with the table of writer epochs that the nodes keep.
type testTable struct {
	Table
	nodeFences     map[string]uint64
	otherNameCount int
}

func newTestTable() *testTable {
	table := &testTable{Table: NewTable(), nodeFences: map[string]uint64{}}
	table.formatVersion = wire.FormatVersion
	return table
}

func (t *testTable) openName(name string, expectedEpoch *uint64, guard wire.OpenGuard) wire.CommandReply {
	guard.SeenEpoch = t.Writers.Get(name).Epoch
	reply := t.applyWriterOpen(&OpenChange{Name: name, ExpectedEpoch: expectedEpoch, Guard: &guard, NodeFence: t.nodeFences[name]})
	if reply.Status == wire.StatusOK {
		t.nodeFences[name] = reply.Epoch
	}
	return reply
}

func (t *testTable) startWriter(name string) Identity {
	return Identity{Name: name, Epoch: t.openName(name, nil, wire.OpenGuard{}).Epoch}
}

func (t *testTable) confirmFence(name string) {
	t.nodeFences[name] = t.Writers.Get(name).getFence()
	t.applyConfirmedFence(Identity{Name: name, Epoch: t.nodeFences[name]})
}

func (t *testTable) closeWriter(writer Identity) {
	t.applyEpochEnd(writer, endByClose)
	t.confirmFence(writer.Name)
}

func (t *testTable) openOtherName() (Identity, wire.Status) {
	t.otherNameCount++
	name := fmt.Sprintf("%0250d", t.otherNameCount)
	reply := t.openName(name, nil, wire.OpenGuard{})
	return Identity{Name: name, Epoch: reply.Epoch}, reply.Status
}

// cycleOtherNames opens and closes more names than the table holds.
func (t *testTable) cycleOtherNames() {
	for range 2 * t.getMaxWriterBytes() / 250 {
		other, _ := t.openOtherName()
		t.closeWriter(other)
	}
}

func TestFullTableEvictsClosedNamesFirstAndThenRefuses(t *testing.T) {
	testutil.SkipIfShort(t, "a full table of writer names")
	for _, formatVersion := range []uint8{wire.FormatVersion4, wire.FormatVersion5} {
		table := newTestTable()
		table.formatVersion = formatVersion
		checkFullTable(t, table)
	}
}

func checkFullTable(t *testing.T, table *testTable) {
	table.startWriter("open")
	table.applyEpochEnd(table.startWriter("unconfirmed"), endByClose)
	table.applyWriterOpen(&OpenChange{Name: "retired", IsRetirement: true})
	table.applyEpochEnd(Identity{Name: "lapsed", Epoch: table.applyWriterOpen(&OpenChange{Name: "lapsed", LeaseMilliseconds: 1}).Epoch}, endByLapse)
	table.confirmFence("lapsed")
	table.closeWriter(table.startWriter("closed"))
	table.cycleOtherNames()
	require.NotContains(t, maps.Collect(table.Writers.All()), "closed")
	require.Contains(t, maps.Collect(table.Writers.All()), "lapsed")
	require.Empty(t, table.ListWarnings())

	status := wire.StatusOK
	for range table.getMaxWriterBytes() / 250 {
		_, status = table.openOtherName()
	}
	require.Equal(t, wire.StatusNoSpace, status)
	require.Regexp(t, `fill 100% .* ringkv writer close`, table.ListWarnings())
	require.LessOrEqual(t, countJSONBytes(table.Writers), table.getMaxWriterBytes())
	require.Equal(t, table.Writers.Len(), table.getWriterIndex().changes.GetNameCount())
	for _, name := range []string{"open", "unconfirmed", "retired"} {
		require.Contains(t, maps.Collect(table.Writers.All()), name)
	}
	require.NotZero(t, table.startWriter("open").Epoch)
}

func TestEvictedNameIsUnchangedOnlyAtItsLastEpoch(t *testing.T) {
	table := newTestTable()
	rescuer, superseded, successor := table.startWriter("rescuer"), table.startWriter("zone"), table.startWriter("zone")
	table.closeWriter(successor)
	adopted := table.startWriter("adopted")
	table.closeWriter(adopted)
	require.Equal(t, wire.StatusOK, table.applyAdoption(&AdoptionChange{Adopter: rescuer, Target: adopted}).Status)
	table.confirmFence(adopted.Name)
	table.cycleOtherNames()
	require.NotContains(t, maps.Collect(table.Writers.All()), "zone")
	require.NotContains(t, maps.Collect(table.Writers.All()), "adopted")

	for _, refused := range []Identity{{Name: "zone"}, superseded, adopted} {
		require.Equal(t, wire.StatusFenced, table.openName(refused.Name, &refused.Epoch, wire.OpenGuard{}).Status, "%v", refused)
		require.True(t, table.isFullyFenced(refused))
	}
	for _, accepted := range []Identity{successor, {Name: "new"}} {
		require.Equal(t, wire.StatusOK, table.openName(accepted.Name, &accepted.Epoch, wire.OpenGuard{}).Status, "%v", accepted)
	}
}

func TestToolIsNoSuccessor(t *testing.T) {
	testutil.SkipIfShort(t, "a full table of writer names")
	table := newTestTable()
	superseded, zone := table.startWriter("zone"), table.startWriter("zone")
	table.closeWriter(zone)
	for range 2 {
		table.cycleOtherNames()
		table.closeWriter(Identity{Name: "zone", Epoch: table.openName("zone", nil, wire.OpenGuard{IsTool: true}).Epoch})
	}
	require.Equal(t, wire.StatusFenced, table.openName("zone", &superseded.Epoch, wire.OpenGuard{}).Status)
	require.Equal(t, wire.StatusOK, table.openName("zone", &zone.Epoch, wire.OpenGuard{}).Status)
	require.Equal(t, wire.StatusFenced, table.openName("zone", &zone.Epoch, wire.OpenGuard{}).Status)
}

func TestEpochThatNoApplicationUsedKeepsTheStateOfItsName(t *testing.T) {
	for name, test := range map[string]struct {
		lease    int64
		ends     []EpochEnd
		expected wire.WriterState
	}{
		"lapsed":             {1, []EpochEnd{endByLapse}, wire.WriterLeaseLapsed},
		"about to lapse":     {1, nil, wire.WriterLeaseLapsed},
		"closed":             {1, []EpochEnd{endByClose}, wire.WriterClosed},
		"open with no lease": {0, nil, wire.WriterClosed},
	} {
		for _, cause := range []EpochEnd{endByClose, endByLapse, endByFailedOpen} {
			table := newTestTable()
			openZone := func(lease int64, isTool bool) Identity {
				guard := &wire.OpenGuard{SeenEpoch: table.Writers.Get("zone").Epoch, IsTool: isTool}
				return Identity{Name: "zone", Epoch: table.applyWriterOpen(&OpenChange{Name: "zone", LeaseMilliseconds: lease, Guard: guard}).Epoch}
			}
			zone := openZone(test.lease, false)
			for _, end := range test.ends {
				table.applyEpochEnd(zone, end)
			}
			openZone(1, true) // This tool crashes.
			for range 2 {
				table.applyEpochEnd(openZone(1, cause != endByFailedOpen), cause)
				require.Equal(t, test.expected, table.Writers.Get("zone").State, "%s, cause %d", name, cause)
			}
			table.applyEpochEnd(openZone(1, false), endByClose)
			require.Equal(t, wire.WriterClosed, table.Writers.Get("zone").State)
		}
	}
}

func TestOnlyEvictedNamesAreForgottenAndNeverCountAsUnchanged(t *testing.T) {
	table := newTestTable()
	untracked := table.startWriter("untracked")
	table.Writers.Delete(untracked.Name) // Format version 2 evicts open names.
	table.formatVersion = 0
	table.RaiseFormatVersion(table.formatVersion, wire.FormatVersion)
	closed := table.startWriter("closed")
	table.closeWriter(closed)
	table.startWriter("open")
	table.closeWriter(Identity{Name: "agent", Epoch: table.openName("agent", new(uint64), wire.OpenGuard{RetryID: 7}).Epoch})
	table.cycleOtherNames()
	for name, expected := range map[string]bool{"untracked": false, "closed": true, "open": false, "agent": false} {
		require.Equal(t, expected, table.isForgettable(record.Writer{Name: name, Epoch: table.nodeFences[name]}), name)
	}
	require.False(t, table.isForgettable(record.Writer{Name: "not applied yet", Epoch: table.LastWriterEpoch + 1}))
	delete(table.nodeFences, closed.Name)
	require.Equal(t, wire.StatusFenced, table.openName(closed.Name, &closed.Epoch, wire.OpenGuard{}).Status)
}

func TestRetryIDOutlastsOnlyItsOwnEpochs(t *testing.T) {
	table := newTestTable()
	zone, guard := table.startWriter("zone"), wire.OpenGuard{RetryID: 7}
	for range 3 {
		require.Equal(t, wire.StatusOK, table.openName("zone", &zone.Epoch, guard).Status)
	}
	require.Equal(t, wire.StatusFenced, table.openName("zone", &zone.Epoch, wire.OpenGuard{RetryID: 8}).Status)
	table.startWriter("zone")
	require.Equal(t, wire.StatusFenced, table.openName("zone", &zone.Epoch, guard).Status)
}

// dropNewFields returns what a replica of format version 2 decodes of value.
func dropNewFields[T any](t *testing.T, value *T) *T {
	newFields := regexp.MustCompile(`,"(EndCause|Unfenced)":\w+`)
	var decoded T
	data, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(newFields.ReplaceAll(data, nil), &decoded))
	return &decoded
}

// The last replica to be upgraded starts from a snapshot of the old release. A table that differed would evict other names, and then issue other epochs.
func TestReplicasAgreeOnceTheFormatVersionIsRaised(t *testing.T) {
	early, late := new(NewTable()), new(NewTable())
	for _, change := range []*Change{
		{Writer: &OpenChange{Name: "leased", LeaseMilliseconds: 1}},
		{EndedWriters: []Identity{{Name: "leased", Epoch: 1}}, EndCause: endByClose},
		{Writer: &OpenChange{Name: "unleased"}},
		{EndedWriters: []Identity{{Name: "unleased", Epoch: 2}}, EndCause: endByClose},
	} {
		early.ApplyChange(change)
		late.ApplyChange(dropNewFields(t, change))
	}
	late = dropNewFields(t, late)
	for _, replica := range []*Table{early, late} {
		replica.RaiseFormatVersion(0, wire.FormatVersion)
		replica.getWriterIndex()
	}
	require.Equal(t, maps.Collect(early.Writers.All()), maps.Collect(late.Writers.All()))
}

func TestWriterTableOfFormatVersion2IsBounded(t *testing.T) {
	applied := NewTable()
	applied.applyWriterOpen(&OpenChange{Name: "retired", IsRetirement: true})
	for index := range 40000 {
		reply := applied.applyWriterOpen(&OpenChange{Name: fmt.Sprintf("%0200d", index)})
		require.EqualValues(t, index+2, reply.Epoch)
	}
	require.LessOrEqual(t, countJSONBytes(applied.Writers), maxFormat4WriterBytes)
	require.Equal(t, wire.StatusFenced, applied.applyWriterOpen(&OpenChange{Name: "retired"}).Status)
}

func TestRaiseFromFormatVersion3KeepsUnconfirmedFences(t *testing.T) {
	table := NewTable()
	table.RaiseFormatVersion(table.formatVersion, wire.FormatVersion3)
	closed := Identity{Name: "zone", Epoch: table.applyWriterOpen(&OpenChange{Name: "zone"}).Epoch}
	table.applyEpochEnd(closed, endByClose)
	table.RaiseFormatVersion(table.formatVersion, wire.FormatVersion4)
	require.False(t, table.isFullyFenced(closed))
	require.Zero(t, table.LastUntrackedEpoch)
}

func TestTableHolds200000OpenNames(t *testing.T) {
	table := newTestTable()
	for index := range 200_000 {
		require.NotZero(t, table.startWriter(fmt.Sprintf("%029d", index)).Epoch)
	}
}
