package writer_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const editedValueBytes = 4000

// editor puts incompressible values through Writer.EncodeValue.
type editor struct {
	*scriptedCluster
	writer *writer.Writer
	random *rand.ChaCha8
	value  []byte
}

func startEditor(t *testing.T, options writer.Options) *editor {
	c := newScriptedCluster(t, writer.Config{MinOmittedAnchorBytes: editedValueBytes / 2})
	e := &editor{scriptedCluster: c, writer: c.openWriter("zone", options), random: rand.NewChaCha8([32]byte{}), value: make([]byte, editedValueBytes)}
	e.changeBytes(editedValueBytes)
	return e
}

// changeBytes replaces byteCount bytes of the value, at a random offset.
func (e *editor) changeBytes(byteCount int) {
	offset := rand.New(e.random).IntN(len(e.value) - byteCount + 1)
	_, _ = e.random.Read(e.value[offset : offset+byteCount])
}

func (e *editor) startPut(key string, changedBytes int) *call {
	e.changeBytes(changedBytes)
	started := &call{operation: writer.Operation{Key: key, Value: e.value}}
	started.operation.Handler = writer.HandlerFunc(func(result writer.Result) {
		require.NoError(e.t, result.Err)
		started.isDone = true
	})
	e.writer.EncodeValue(&started.operation)
	require.NoError(e.t, e.writer.Reserve(&started.operation))
	e.writer.Submit(&started.operation)
	return started
}

// put returns the record of the put's last attempt.
func (e *editor) put(key string, changedBytes int) record.Record {
	e.waitFor(e.startPut(key, changedBytes))
	return e.writes[len(e.writes)-1].Record
}

func (e *editor) requireWholeValue(sent record.Record) {
	decoded, err := record.DecompressValue(sent.Header, sent.Value)
	require.NoError(e.t, err)
	require.True(e.t, sent.IsIntact(sent.Value) && bytes.Equal(e.value, decoded))
}

func TestEditsSendOnlyDeltasAndRenewTheirAnchor(t *testing.T) {
	const putCount = 300
	e := startEditor(t, writer.Options{})
	anchor, anchorCount := e.put("key", 0), 1
	for range putCount {
		sent := e.put("key", 10)
		if sent.IsDelta() {
			require.Equal(t, anchor.GetOfferedAnchor(), sent.Anchor)
			require.True(t, sent.OmitsAnchor(sent.Value))
			sent.Value = append(bytes.Clone(anchor.Value), sent.Value...)
		} else {
			anchor, anchorCount = sent, anchorCount+1
		}
		e.requireWholeValue(sent)
	}
	// Deltas that grow by 14 bytes cost least with an anchor in every 24 puts, which gives a mean of 335 bytes.
	require.InDelta(t, putCount/24, anchorCount, 3)
	require.Less(t, e.dispatcher.GetStats().SentValueBytes/putCount, uint64(370))
}

func TestFirstRecordCarriesAnAnchorThatWasCoalesced(t *testing.T) {
	e := startEditor(t, writer.Options{})
	e.waitFor(e.startPut("key", 0), e.startPut("key", 10))
	require.Len(t, e.writes, 1)
	carrier := e.writes[0].Record
	require.Equal(t, carrier.Version, carrier.Anchor.Version)
	e.requireWholeValue(carrier)

	next := e.put("key", 10)
	require.Equal(t, carrier.Anchor, next.Anchor)
	require.True(t, next.OmitsAnchor(next.Value))
}

func TestRetrySendsTheAnchorOnlyIfThatMayBeMissing(t *testing.T) {
	for status, sendsAnchor := range map[wire.Status]bool{wire.StatusAnchorMissing: true, wire.StatusUnknown: true, wire.StatusOverloaded: false} {
		e := startEditor(t, writer.Options{})
		e.put("key", 0)
		e.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
			write, isWrite := message.(*wire.Write)
			if isWrite {
				e.intercept = nil
				connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: status})
			}
			return isWrite
		}
		retried := e.put("key", 10)
		require.Equal(t, e.writes[1].Header, retried.Header)
		require.Equal(t, sendsAnchor, retried.MatchesValueLength(retried.Value), "status %d", status)
		next := e.put("key", 10)
		require.True(t, next.OmitsAnchor(next.Value))
	}
}

func (e *editor) requireDeltaWithin(putCount int) (neededCount int) {
	for neededCount = 1; neededCount <= putCount; neededCount++ {
		if sent := e.put("key", 10); sent.IsDelta() {
			return neededCount
		}
	}
	require.Fail(e.t, "no put was a delta")
	return 0
}

func TestUnrelatedValuesAreSentUnchangedAndRarelyCompared(t *testing.T) {
	e := startEditor(t, writer.Options{})
	for range 100 {
		require.Equal(t, e.value, e.put("key", editedValueBytes).Value)
	}
	require.Greater(t, e.requireDeltaWithin(260), 100, "the key has no anchor meanwhile")
	e.put("key", editedValueBytes)
	require.Equal(t, 1, e.requireDeltaWithin(1), "one unrelated value among edits becomes an anchor")
}

func TestWriterOfUnrelatedValuesTriesFewKeysUntilOneGetsADelta(t *testing.T) {
	const keyCount = 100
	e := startEditor(t, writer.Options{})
	countDeltas := func(prefix string, changedBytes int) (deltaCount int) {
		for index := range keyCount {
			e.put(fmt.Sprint(prefix, index), changedBytes)
			if sent := e.put(fmt.Sprint(prefix, index), changedBytes); sent.IsDelta() {
				deltaCount++
			} else {
				require.Zero(t, deltaCount, "a put after the first delta is no delta")
			}
		}
		return deltaCount
	}
	require.Zero(t, countDeltas("blob/", editedValueBytes))
	deltaCount := countDeltas("player/", 10)
	require.Greater(t, deltaCount, keyCount/2)
	require.Less(t, deltaCount, keyCount)
}

func TestShrunkValueDropsItsAnchor(t *testing.T) {
	e := startEditor(t, writer.Options{})
	e.put("key", 0)
	e.value = e.value[:editedValueBytes/2]
	require.Equal(t, e.value, e.put("key", 0).Value)
}

func TestAnchorsKeepToAQuarterOfMaxPendingBytes(t *testing.T) {
	const keyCount, anchorCount = 40, 10
	e := startEditor(t, writer.Options{MaxPendingBytes: 4 * anchorCount * (editedValueBytes + 400)})
	for index := range keyCount {
		e.put(fmt.Sprint("key", index), 0)
	}
	for index := keyCount - 1; index >= keyCount-anchorCount-1; index-- {
		sent := e.put(fmt.Sprint("key", index), 1)
		require.Equal(t, index >= keyCount-anchorCount, sent.IsDelta(), "key %d", index)
	}
}

func TestOnlyALargeAnchorIsOmitted(t *testing.T) {
	for valueBytes, isOmitted := range map[int]bool{record.MinOmittedAnchorBytes - 1: false, record.MinOmittedAnchorBytes: true} {
		c := newScriptedCluster(t, writer.Config{})
		e := &editor{scriptedCluster: c, writer: c.openWriter("zone", writer.Options{}), random: rand.NewChaCha8([32]byte{}), value: make([]byte, valueBytes)}
		e.changeBytes(valueBytes)
		e.put("key", 8)
		sent := e.put("key", 8)
		require.True(t, sent.IsDelta())
		require.Equal(t, isOmitted, sent.OmitsAnchor(sent.Value), "%d bytes", valueBytes)
	}
}

// reportLimits puts another key, whose reply has limits.
func (e *editor) reportLimits(limits record.DeltaLimits) {
	e.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if isWrite {
			e.intercept = nil
			connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: wire.StatusOverloaded, DeltaLimits: limits})
		}
		return isWrite
	}
	e.put("other", 0)
}

func TestWriterOmitsTheDeltasThatANodeHasNoRoomFor(t *testing.T) {
	for limits, expected := range map[record.DeltaLimits][3]bool{
		0: {true, true, true}, record.NoFirstDeltas: {false, true, true}, record.NoLargeDeltas: {true, true, false}, record.NoDeltas: {},
	} {
		e := startEditor(t, writer.Options{})
		isDelta := func(key string, changedBytes int) bool { sent := e.put(key, changedBytes); return sent.IsDelta() }
		e.put("unedited", 0)
		e.put("edited", 0)
		require.True(t, isDelta("edited", 10))
		e.reportLimits(limits)
		require.Equal(t, expected, [3]bool{isDelta("unedited", 10), isDelta("edited", 10), isDelta("edited", editedValueBytes/5)}, "limits %b", limits)
		for range 2 {
			e.world.RunFor(time.Minute)
			e.put("other", 0)
		}
		e.put("later", 0)
		require.True(t, isDelta("later", editedValueBytes/5), "limits %b", limits)
	}
}
