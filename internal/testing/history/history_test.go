package history

import (
	"errors"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

var (
	zoneA          = record.Writer{Name: "a", Epoch: 1}
	zoneARestarted = record.Writer{Name: "a", Epoch: 3}
	zoneB          = record.Writer{Name: "b", Epoch: 2}
)

// builder appends operations on one key, each after the one before. An empty value
// is a missing one, and generation 0 is no version.
type builder struct {
	History
	now time.Duration
}

func (b *builder) advanceTime() time.Duration {
	b.now += time.Millisecond
	return b.now
}

func newContent(value string) Content { return Content{Found: value != "", Value: value} }

func newVersion(generation uint64) record.Version {
	return record.Version{Generation: generation, Counter: min(generation, 1)}
}

func (b *builder) addWrite(writer record.Writer, kind Kind, value string, generation uint64) *Write {
	write := &Write{
		Client: writer.Name, Writer: writer, Kind: kind, Key: "k", Content: newContent(value),
		Start: b.advanceTime(), End: b.advanceTime(), Version: newVersion(generation),
	}
	if generation != 0 {
		write.Outcome = Saved
	}
	b.Writes = append(b.Writes, write)
	return write
}

func (b *builder) addRead(value string, generation uint64) *Read {
	b.Reads = append(b.Reads, Read{
		Observer: "view", Key: "k", Content: newContent(value), Version: newVersion(generation),
		Start: b.advanceTime(), End: b.advanceTime(), Lag: time.Hour,
	})
	return &b.Reads[len(b.Reads)-1]
}

func (b *builder) addCopies(count int, value string, generation uint64) {
	for range count {
		b.FinalCopies = append(b.FinalCopies, Copy{Key: "k", Content: newContent(value), Version: newVersion(generation)})
	}
}

func (b *builder) addListing(keys ...string) {
	b.Listings = append(b.Listings, Listing{Writer: zoneARestarted, Keys: keys, Start: b.advanceTime(), End: b.advanceTime()})
}

// Each case continues a history in which zoneA has saved "x" in generation 1 and "y" in 2.
var checkCases = map[string]struct {
	build    func(b *builder)
	expected error
}{
	"recovery rewrites a value": {func(b *builder) { b.addRead("y", 2); b.addRead("y", 3); b.addCopies(3, "y", 3) }, nil},
	"purged key is absent": {func(b *builder) {
		b.addRead("y", 2)
		b.addWrite(zoneA, Delete, "", 3)
		b.addRead("", 0).Lag = 0
		b.addCopies(2, "", 0)
		b.addCopies(1, "", 3)
	}, nil},
	"unknown write takes effect":   {func(b *builder) { b.addWrite(zoneA, Put, "z", 0); b.addWrite(zoneB, Force, "z", 4) }, nil},
	"unknown release takes effect": {func(b *builder) { b.addWrite(zoneA, Release, "z", 0); b.addWrite(zoneB, Acquire, "z", 4) }, nil},
	"stale read with honest lag":   {func(b *builder) { b.addRead("", 0); b.addRead("x", 1) }, nil},
	"scan lists the key":           {func(b *builder) { b.addListing("k"); b.addWrite(zoneARestarted, Resume, "y", 3) }, nil},

	"one durable copy":         {func(b *builder) { b.Acknowledgements = []Acknowledgement{{Key: "k", DurableCopies: 1}} }, ErrNotSaved},
	"refused write is visible": {func(b *builder) { b.addWrite(zoneA, Put, "z", 0).Outcome = Refused; b.addRead("z", 3) }, ErrNotSaved},
	"value was never written":  {func(b *builder) { b.addRead("z", 3) }, ErrNotSaved},

	"replicas end older":        {func(b *builder) { b.addCopies(3, "x", 1) }, ErrLostWrite},
	"replicas end empty":        {func(b *builder) { b.addCopies(3, "", 0) }, ErrLostWrite},
	"recovery restores a value": {func(b *builder) { b.addRead("x", 3) }, ErrLostWrite},
	"abandoned write returns":   {func(b *builder) { b.addWrite(zoneA, Put, "z", 0); b.addWrite(zoneA, Put, "w", 4); b.addRead("z", 5) }, ErrLostWrite},

	"view goes back":         {func(b *builder) { b.addRead("y", 2); b.addRead("x", 1) }, ErrRegression},
	"view drops a live key":  {func(b *builder) { b.addRead("y", 2); b.addRead("", 0) }, ErrRegression},
	"version has two values": {func(b *builder) { b.addRead("x", 2) }, ErrRegression},
	"own write is missing":   {func(b *builder) { b.addRead("x", 1).Client = "a" }, ErrRegression},
	"coalesced write follows a copy of its successor": {func(b *builder) {
		coalesced, stored := b.addWrite(zoneA, Put, "z", 4), b.addWrite(zoneA, Put, "w", 5)
		coalesced.IsCoalesced = true
		b.addRead("w", 3)
		coalesced.End, stored.End = b.advanceTime(), b.now
	}, ErrRegression},
	"later write is older": {func(b *builder) { b.addWrite(zoneA, Delete, "", 5); b.addWrite(zoneA, Put, "z", 4) }, ErrRegression},

	"value follows its tombstone": {func(b *builder) { b.addWrite(zoneA, Delete, "", 3); b.addRead("y", 4) }, ErrRevivedKey},
	"replicas end revived":        {func(b *builder) { b.addWrite(zoneA, Delete, "", 3); b.addCopies(3, "y", 2) }, ErrRevivedKey},
	"value follows its absence": {func(b *builder) {
		b.addRead("y", 2)
		b.addWrite(zoneA, Delete, "", 0)
		b.addRead("", 0)
		b.addRead("y", 2)
	}, ErrRevivedKey},

	"lag is understated":       {func(b *builder) { b.addRead("x", 1).Lag = time.Millisecond }, ErrLag},
	"healthy lag is too large": {func(b *builder) { b.addRead("y", 2).IsHealthy = true }, ErrLag},

	"replicas differ":     {func(b *builder) { b.addCopies(2, "y", 2); b.addCopies(1, "y", 3) }, ErrNotConverged},
	"replica is missing":  {func(b *builder) { b.addCopies(2, "y", 2) }, ErrNotConverged},
	"convergence is slow": {func(b *builder) { b.ConvergenceTime = time.Minute }, ErrNotConverged},

	"old disk answers": {func(b *builder) {
		b.DiskLosses = []DiskLoss{{"view", b.advanceTime(), len(b.Reads)}}
		b.addRead("x", 1)
	}, ErrStaleDisk},

	"successor misses a write": {func(b *builder) { b.addWrite(zoneB, Force, "x", 3) }, ErrOwnership},
	"owned key is taken":       {func(b *builder) { b.addWrite(zoneB, Acquire, "y", 3) }, ErrOwnership},
	"fenced epoch writes":      {func(b *builder) { b.addWrite(zoneARestarted, Acquire, "y", 3); b.addWrite(zoneA, Put, "z", 4) }, ErrOwnership},
	"scan misses the key":      {func(b *builder) { b.addListing() }, ErrOwnership},
	"scan does not fence":      {func(b *builder) { b.addListing("k"); b.addWrite(zoneA, Put, "z", 3) }, ErrOwnership},
}

func TestCheck(t *testing.T) {
	for name, test := range checkCases {
		t.Run(name, func(t *testing.T) {
			var b builder
			b.addWrite(zoneA, Put, "x", 1)
			b.addWrite(zoneA, Put, "y", 2)
			test.build(&b)
			if err := b.Check(); !errors.Is(err, test.expected) {
				t.Fatalf("Check returned %v, expected %v", err, test.expected)
			}
		})
	}
}
