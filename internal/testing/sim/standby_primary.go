package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// The modelled primary has been recovered and promoted before, so its counters are high.
const (
	primaryEpoch      = 7<<32 + 100
	primaryGeneration = 3 << 52
	// A key with longTTL does not expire within a run.
	longTTL     = 1000 * time.Hour
	retiredName = "retired"
)

var primaryOwners = []record.Writer{{}, {Name: "a", Epoch: 2}, {Name: "a", Epoch: primaryEpoch}, {Name: "b", Epoch: 3}, {Name: "c", Epoch: primaryEpoch - 1}}

// primaryModel stands for a primary and its archive. Each cut has only what the rules promise: the writes that were saved before its round began.
type primaryModel struct {
	cluster *cluster
	// tags has the keys of each tag.
	tags [][]string
	// writes has each key's writes, from an absent one at time zero.
	writes    map[string][]primaryWrite
	adoptions record.Adoptions
	// cuts is indexed by sequence, and starts with the empty state.
	cuts      []primaryCut
	isStopped bool
}

type primaryWrite struct {
	follower.Entry
	saveTime time.Duration
}

type primaryCut struct {
	follower.Cut
	// indexes has the index in primaryModel.writes of each key.
	indexes map[string]int
}

func startPrimaryModel(c *cluster) *primaryModel {
	p := &primaryModel{cluster: c, writes: map[string][]primaryWrite{}, cuts: []primaryCut{{}}}
	keysByTag := map[string][]string{}
	for _, key := range c.settings.keys {
		tag := cmp.Or(ring.GetTag(key), key)
		keysByTag[tag], p.writes[key] = append(keysByTag[tag], key), []primaryWrite{{Entry: follower.Entry{Key: key}}}
	}
	for _, tag := range slices.Sorted(maps.Keys(keysByTag)) {
		p.tags = append(p.tags, keysByTag[tag])
	}
	p.runWrites()
	p.runRounds()
	return p
}

// runWrites commits some keys of one tag, again and again.
func (p *primaryModel) runWrites() {
	c := p.cluster
	if p.isStopped {
		return
	}
	for _, key := range pickElement(c.random, p.tags...) {
		written := primaryWrite{follower.Entry{Key: key, Owner: pickElement(c.random, primaryOwners...)}, c.Now()}
		if c.random.IntN(3) > 0 {
			written.Value = fmt.Appendf(nil, "%d %*s", len(p.writes[key]), c.random.IntN(c.settings.maxPaddingBytes), "")
			written.TTL = pickElement(c.random, 0, 0, 0, 0, 0, 0, longTTL, c.settings.faultDuration)
		}
		if c.random.IntN(4) == 0 {
			written.Lineage.FormerOwners[0] = record.HashName(fmt.Sprint("former-", len(p.writes[key])))
		}
		if c.random.IntN(3) > 0 {
			p.writes[key] = append(p.writes[key], written)
		}
	}
	if p.adoptions == nil && c.random.IntN(20) == 0 {
		p.adoptions = record.Adoptions{{Name: "a", LastEpoch: 2, Owner: "b", DecisionEpoch: 2}}
	}
	c.After(drawDuration(c.random, 0, 4*c.settings.operationInterval), p.runWrites)
}

func (p *primaryModel) runRounds() {
	c := p.cluster
	next := primaryCut{indexes: map[string]int{}, Cut: follower.Cut{
		Sequence: uint64(len(p.cuts)), LastWriterEpoch: primaryEpoch, FirstGeneration: primaryGeneration, Adoptions: p.adoptions, RetiredNames: []string{retiredName},
	}}
	for key, writes := range p.writes {
		next.indexes[key] = len(writes) - 1
	}
	c.After(drawDuration(c.random, 0, c.settings.operationInterval*pickElement[time.Duration](c.random, 1, 4, 4, 32)), func() {
		// The first cut is always published, so that there is something to promote.
		if !p.isStopped || len(p.cuts) == 1 {
			p.cuts = append(p.cuts, next)
			c.After(drawDuration(c.random, 0, 4*c.settings.operationInterval), p.runRounds)
		}
	})
}

func (p *primaryModel) getNewestSequence() uint64 { return uint64(len(p.cuts) - 1) }

func (p *primaryModel) getEntry(sequence uint64, key string) follower.Entry {
	return p.writes[key][p.cuts[sequence].indexes[key]].Entry
}

// modelStream implements follower.Stream. A page has any number of whole tags.
type modelStream struct {
	*primaryModel
	process *simnet.Process
	// The cursor is after the cut applied, and after tagCount tags of the difference to the cut target.
	applied, target, started uint64
	tagCount                 int
	// isInCut is set once the stream has chosen its target. lastSequence, unless nil, ends the stream.
	isInCut      bool
	lastSequence *uint64
}

const modelCursorFormat = "%d %d %d"

func (p *primaryModel) openStream(process *simnet.Process, progress wire.StandbyProgress) *modelStream {
	s := &modelStream{primaryModel: p, process: process, started: progress.StartedSequence}
	if _, err := fmt.Sscanf(progress.Cursor, modelCursorFormat, &s.applied, &s.target, &s.tagCount); err != nil && progress.Cursor != "" {
		p.cluster.fail(err)
	}
	return s
}

// Close implements follower.Stream.
func (s *modelStream) Close() { s.lastSequence = new(uint64) }

// ReadPage implements follower.Stream.
func (s *modelStream) ReadPage(done func(*follower.Page, error)) {
	c := s.cluster
	observed := follower.Observation{NewestSequence: s.getNewestSequence(), Time: s.process.Now()}
	s.process.After(drawDuration(c.random, 0, c.settings.operationInterval*pickElement[time.Duration](c.random, 1, 1, 1, 8)), func() {
		switch newest := s.getNewestSequence(); {
		case s.lastSequence != nil && s.applied >= *s.lastSequence:
			done(nil, follower.ErrEndOfStream)
		case s.applied == newest:
			s.ReadPage(done)
		default:
			if !s.isInCut {
				s.chooseTarget(newest)
			}
			page := s.takePage()
			page.Observations = []follower.Observation{observed}
			done(page, nil)
		}
	})
}

// chooseTarget continues a first copy at its cut, as a cursor of the archive does.
func (s *modelStream) chooseTarget(newest uint64) {
	oldest := max(s.applied+1, s.started)
	target := pickElement(s.cluster.random, oldest, newest, oldest+s.cluster.random.Uint64N(newest-oldest+1))
	if s.isInCut = true; target != s.target && (s.applied > 0 || s.target == 0) {
		s.target, s.tagCount = target, 0
	}
}

func (s *modelStream) takePage() *follower.Page {
	page := &follower.Page{Cut: &s.cuts[s.target].Cut, StartCursor: fmt.Sprintf(modelCursorFormat, s.applied, s.target, s.tagCount)}
	endIndex := s.tagCount + 1 + s.cluster.random.IntN(len(s.tags)-s.tagCount)
	for _, key := range slices.Concat(s.tags[s.tagCount:endIndex]...) {
		entry := s.getEntry(s.target, key)
		if s.cuts[s.target].indexes[key] != s.cuts[s.applied].indexes[key] && (s.applied > 0 || entry.Value != nil || entry.Owner.Name != "") {
			page.Entries = append(page.Entries, entry)
		}
	}
	if s.tagCount = endIndex; s.tagCount == len(s.tags) {
		s.applied, s.tagCount, s.isInCut = s.target, 0, false
		page.EndCursor = fmt.Sprintf(modelCursorFormat, s.applied, 0, 0)
	}
	return page
}
