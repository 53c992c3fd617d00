package view

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The transactional records of an update hold each commit whole, together with those that the stream sent before. A view
// publishes them in one step, once no readable key can be behind the stream. See journal/decisions/atomic-commits.md.

// publishLock lets a read of several keys exclude a publication. A reader takes the
// mutex only after an attempt without it has overlapped one.
type publishLock struct {
	_ [64]byte
	// sequence is odd during a publication.
	sequence atomic.Uint64
	mutex    sync.RWMutex
	_        [32]byte
}

func (l *publishLock) runPublication(publish func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sequence.Add(1)
	defer l.sequence.Add(1)
	publish()
}

// runRead calls read once or twice, and returns the sequence that held throughout the last call.
func (l *publishLock) runRead(read func()) uint64 {
	if sequence := l.sequence.Load(); sequence%2 == 0 {
		if read(); l.sequence.Load() == sequence {
			return sequence
		}
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	read()
	return l.sequence.Load()
}

// mayFollowCommit reports whether saved may be, or come after, a write of its key in a commit that is later than
// the version held. A purge erases the flag of a transactional key, and the key's next record then has a new generation.
func mayFollowCommit(saved *record.Record, held record.Version) bool {
	return saved.Transactional || saved.Version.Generation != held.Generation && ring.HasTag(saved.Key)
}

func (v *View) mayFollowCommit(saved *record.Record) bool {
	if saved.Transactional || !ring.HasTag(saved.Key) {
		return saved.Transactional
	}
	found := v.table.lookUp(saved.Key)
	return mayFollowCommit(saved, getHeldVersion(&found))
}

// mustStage reports whether saved waits for publishGroups. A source sends no other record ahead of a commit
// in its slot, but the view may lack commits from before the stream, or hold some back.
func (p *partition) mustStage(saved *record.Record) bool {
	if saved.Transactional || p.stage.isEmpty() && p.hasCompletedVerifications(p.lastBlockingID) {
		return saved.Transactional
	}
	return p.stage.findRecord(saved.Key) != nil || p.view.mayFollowCommit(saved)
}

// confirmStaged follows a version of key that came without its value. Only an absence could undo what that confirms.
func (p *partition) confirmStaged(key string) {
	if staged := p.stage.findRecord(key); staged != nil && staged.decoded == nil {
		staged.isDiscarded = true
	}
}

// stageRecord keeps saved, which has its value and may be borrowed memory, for publishGroups. decoded, unless nil, is the entry for it.
func (p *partition) stageRecord(saved *record.Record, decoded *entry, startedRequest uint64) error {
	staged, err := p.newStagedRecord(saved, decoded, startedRequest)
	if err == nil {
		p.stage.addRecord(p.view, staged)
	}
	return err
}

// isInconclusive reports whether the view would go on showing an earlier state of the key after it has applied staged:
// nothing orders an absence against a record from outside the stream, or against one that a later request verifies.
func (p *partition) isInconclusive(staged *stagedRecord) bool {
	if staged.isDiscarded || staged.decoded != nil {
		return false
	}
	found := p.view.table.lookUp(staged.Key)
	return found.entry.isVisible() && (found.getState().isOverlay || !hasStarted(staged.startedRequest, found.getState().minRequestID))
}

// publishGroups applies the staged records, unless a readable key may be behind them.
func (p *partition) publishGroups() {
	v := p.view
	if v.commitWaiterCount > 0 {
		v.sendTask.Defer()
	}
	if p.phase != phaseFollowing {
		p.lastBlockingID = v.lastRequestID
	}
	if p.stage.isEmpty() || !p.hasCompletedVerifications(p.lastBlockingID) {
		return
	}
	// An inconclusive absence starts a verification, for which the others wait.
	for index := range p.stage.records {
		if staged := &p.stage.records[index]; p.isInconclusive(staged) {
			p.applyStaged(staged)
			p.lastBlockingID = v.lastRequestID
		}
	}
	if !p.hasCompletedVerifications(p.lastBlockingID) {
		return
	}
	v.publishLock.runPublication(func() {
		for index := range p.stage.records {
			p.applyStaged(&p.stage.records[index])
		}
	})
	p.stage.removeAll()
}

// hasCompletedVerifications ignores those after lastID, which on a slow cluster may always be open.
func (p *partition) hasCompletedVerifications(lastID uint64) bool {
	return p.phase == phaseFollowing && !slices.ContainsFunc(p.requests, func(open *request) bool { return open.isVerification && open.RequestID <= lastID })
}

func (p *partition) applyStaged(staged *stagedRecord) {
	if staged.isDiscarded {
		return
	}
	staged.isDiscarded = true
	current := p.startedRequest
	p.startedRequest = staged.startedRequest
	// stageRecord has found the errors that are possible.
	_ = p.applyRecord(&staged.Record, computeTag(staged.Key), staged.decoded, staged.startedRequest)
	p.startedRequest = current
}

// HandleOwnCommit is HandleOwnWrite for the records of a commit, or for one that may follow a commit. A view that lacks
// the previous version of one may also lack the commit that wrote or deleted it, so done waits for its stream.
func (r *Reader) HandleOwnCommit(records []record.Record, startTime time.Duration, done func()) {
	r.recordOwnWrite(records[0].Key)
	remainingCount := 1
	finishView := func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for _, v := range r.views {
		covered := slices.DeleteFunc(slices.Clone(records), func(saved record.Record) bool { return !v.isCovering(saved.Key) })
		switch {
		case len(covered) == 0:
		case slices.ContainsFunc(covered, func(saved record.Record) bool { return !v.hasPrevious(&saved, startTime) }):
			remainingCount++
			v.awaitCommit(covered, finishView)
		default:
			v.publishLock.runPublication(func() {
				for index := range covered {
					v.applyOverlay(&covered[index], startTime)
				}
			})
		}
	}
	finishView()
}

func (v *View) isCovering(key string) bool {
	return v.table.lookUp(key).entry != nil || v.findCoveringWatch(key) != nil
}

// hasVersion reports whether the view reads key at version or later.
func (v *View) hasVersion(key string, version record.Version) bool {
	found := v.table.lookUp(key)
	return getHeldVersion(&found).Compare(version) >= 0
}

// hasPrevious reports whether the view has saved, or the version that its link names as the previous one.
// An absent key is no such version: commits may have created and deleted it since.
func (v *View) hasPrevious(saved *record.Record, startTime time.Duration) bool {
	found := v.table.lookUp(saved.Key)
	held := getHeldVersion(&found)
	return startTime > v.reader.incarnationTime && !held.IsZero() &&
		(saved.Chain != nil && held == saved.Chain.Previous || held.Compare(saved.Version) >= 0)
}

// awaitCommit calls done once the stream has delivered records, which are saved. It does not use their values.
func (v *View) awaitCommit(records []record.Record, done func()) {
	v.reader.stats.Refreshes++
	v.commitWaiterCount++
	savedTime, keyTag := int64(v.loop.Now()), computeTag(records[0].Key)
	if v.tickInterval > 0 {
		// A source sends a group at once if a load waits for it.
		v.findPartition(keyTag).queueRefresh(records[0].Key)
	}
	v.addWaiter(&waiter{
		isReady: func() bool {
			watermark := v.findPartition(keyTag).getWatermark()
			return watermark != noWatermark && watermark > savedTime ||
				!slices.ContainsFunc(records, func(saved record.Record) bool {
					return v.isCovering(saved.Key) && !v.hasVersion(saved.Key, saved.Version)
				})
		},
		done: func(error) {
			v.commitWaiterCount--
			done()
		},
	})
}

// changePass is the keys of one pass over Changes.
type changePass struct {
	// ids has the result of each takeAll.
	ids  []uint64
	keys []string
	// taggedItems holds the state that the tagged ones had at startTime, at sequence of the publishLock.
	taggedItems map[string]Item
	startTime   time.Duration
	sequence    uint64
}

// startChangePass reads, in a second attempt, only the keys that have changed since the first, because the loop waits for it.
func (v *View) startChangePass() (pass changePass) {
	pass.startTime = v.loop.Now()
	var firstPositions map[string]int
	var laterKeys []string
	pass.sequence = v.publishLock.runRead(func() {
		keys, positions, id := v.changes.takeAll()
		if pass.ids = append(pass.ids, id); len(pass.ids) == 1 {
			pass.keys, firstPositions = keys, positions
		} else {
			laterKeys = keys
		}
		for _, key := range keys {
			if !ring.HasTag(key) {
				continue
			}
			if pass.taggedItems == nil {
				pass.taggedItems = map[string]Item{}
			}
			var item Item
			v.ReadItem(key, pass.startTime, &item)
			pass.taggedItems[key] = item
		}
	})
	pass.keys = append(pass.keys, slices.DeleteFunc(laterKeys, func(key string) bool { return firstPositions[key] != 0 })...)
	return pass
}

// readChange is Get, unless a publication since the start of pass may have changed key. The next pass has that change.
func (v *View) readChange(pass *changePass, key string) (item Item, ok bool) {
	item, ok = v.Get(key)
	if earlier, isTagged := pass.taggedItems[key]; ok && isTagged && earlier.Version != item.Version && v.publishLock.sequence.Load() != pass.sequence {
		if ok = earlier.Lag != UnwatchedLag; ok {
			earlier.Lag += v.loop.Now() - pass.startTime
		}
		return earlier, ok
	}
	return item, ok
}
