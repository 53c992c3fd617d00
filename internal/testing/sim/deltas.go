package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// RunWithDeltas is Run with values that are edits of each other, so that most puts are delta records. A quarter of the seeds have relays.
func RunWithDeltas(seed uint64, options Options) Result {
	drawn := drawSettings(seed)
	if drawn.hasDeltas = true; seed/7%4 == 0 {
		drawn.drawRelayTuning(rand.New(rand.NewPCG(seed, 3)))
	}
	return runRandomScenario(drawn, options)
}

// editMarker is the valueMarker of an edited value. With the bytes around it, it never shares 8 bytes with the marker of
// another ID, so a delta holds it as a literal.
const editMarker = "<ed "

func drawLetters(random *rand.Rand, count int) []byte {
	letters := make([]byte, count)
	for index := range letters {
		letters[index] = 'a' + byte(random.IntN(26))
	}
	return letters
}

// drawEditedValue returns the value with id, whose body is usually a small edit of the last one of key.
func (c *cluster) drawEditedValue(id int, key string) string {
	body := c.bodies[key]
	if len(body) < 260 || c.random.IntN(16) == 0 {
		// Half of the bodies can be compressed.
		body = slices.Concat(drawLetters(c.random, 260+c.random.IntN(100)), []byte(strings.Repeat(".", pickElement(c.random, 0, 200))))
	}
	start := c.random.IntN(len(body) - 8)
	c.bodies[key] = slices.Replace(body, start, start+c.random.IntN(8), drawLetters(c.random, c.random.IntN(8))...)
	return fmt.Sprintf("%c%c%c%s%d>%s%s", 'a'+id/100%10, 'a'+id/10%10, 'a'+id%10, editMarker, id, drawLetters(c.random, 8), c.bodies[key])
}

// encodeValue does to operation what the library does, and records each form in which its value may be stored.
func (c *cluster) encodeValue(owner *writer.Writer, operation *writer.Operation) {
	value := operation.Value
	compressed, _ := record.CompressValue(value)
	owner.EncodeValue(operation)
	c.valuesByChecksum[record.ComputeChecksum(compressed)] = string(value)
	c.valuesByChecksum[record.ComputeChecksum(operation.Value)] = string(value)
}

// decodeContent returns the content of a record that has its value.
func (c *cluster) decodeContent(saved *record.Record) history.Content {
	value, err := record.DecompressValue(saved.Header, saved.Value)
	if err != nil {
		c.fail(fmt.Errorf("key %q: %w", saved.Key, err))
	}
	return history.Content{Found: saved.IsLive(), Value: string(value)}
}

// drawStoredPart returns bytes that the disk holds for saved: its value, or the ID in its anchor or in its delta.
func (c *cluster) drawStoredPart(saved record.Header) string {
	value := c.getContent(saved).Value
	if !c.settings.hasDeltas {
		return value
	}
	if saved.IsDelta() && c.random.IntN(2) == 0 {
		value = c.valuesByChecksum[saved.Anchor.Checksum]
	}
	return value[strings.Index(value, editMarker) : strings.Index(value, ">")+1]
}

// editKey puts key several times, some of them within one round trip.
func (w *workload) editKey(cl *client, key string) {
	c := cl.cluster
	newWriteAction(history.Put)(cl, key)
	if c.random.IntN(5) > 0 {
		cl.process.After(drawDuration(c.random, 0, pickElement(c.random, millisecond, 2*c.settings.operationInterval)), func() {
			if !w.isStopped && cl.isActive() && cl.openCount < 2*maxOpenCalls && c.Now() >= w.idleUntil[key] {
				w.editKey(cl, key)
			}
		})
	}
}

// countDeltas counts the omitted and the missing anchors in a delivered message.
func (c *cluster) countDeltas(message wire.Message) {
	switch message := message.(type) {
	case *wire.Write:
		if message.Record.OmitsAnchor(message.Record.Value) {
			c.counts[DeltaWrites]++
		}
		if slices.ContainsFunc(message.Members, func(member record.Record) bool { return member.OmitsAnchor(member.Value) }) {
			c.counts[DeltaCommits]++
		}
	case *wire.WriteReply:
		if message.Status == wire.StatusAnchorMissing {
			c.counts[MissingAnchors]++
		}
	case *wire.FeedBatch:
		_, omittedCount := parseFeedRecords(message)
		c.counts[DeltaChanges] += omittedCount
	}
}

// parseFeedRecords returns the records of batch, and the number of those that omit their anchor.
func parseFeedRecords(batch *wire.FeedBatch) (records []record.Record, omittedCount uint64) {
	for _, update := range batch.Updates {
		for data := update.Records; len(data) > 0; {
			var presence wire.ValuePresence
			records = append(records, record.Record{})
			if presence, data, _ = wire.ParseFeedRecord(data, &records[len(records)-1]); presence == wire.AnchorOmitted {
				omittedCount++
			}
		}
	}
	return records, omittedCount
}
