package check

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// The writes of the test's only key. Write n is scheduled at n seconds.
const (
	initialValue = iota
	firstUpdate
	secondUpdate
	deletion
)

// fixture is one subscriber of one key.
type fixture struct {
	*History
	subscriber *Subscriber
	violations Violations
	isOwner    bool
}

func newFixture() *fixture {
	w := &workload.Workload{Classes: []workload.Class{{Prefix: "k/", PrefixCount: 1, KeyCount: 1, ValueBytes: [][3]float64{{1, 50, 90}}}}}
	f := &fixture{}
	f.History = NewHistory(&workload.Schedule{
		Class: &w.Classes[0], Values: w.NewValueGenerator(0, nil), FirstWrites: []int32{firstUpdate}, LastWrites: []int32{deletion},
		Writes: []workload.Write{
			firstUpdate:  {At: time.Second, Kind: workload.Update, Next: secondUpdate},
			secondUpdate: {At: 2 * time.Second, Kind: workload.Update, Next: deletion},
			deletion:     {At: 3 * time.Second, Kind: workload.Delete},
		},
	}, &f.violations)
	f.subscriber = NewSubscriber(SubscriberConfig{History: f.History, ChecksFreshness: true, IsOwner: func(int) bool { return f.isOwner }})
	f.subscriber.StartSampling(0, f.subscriber.GetSubscription(0))
	return f
}

// completeWrites completes each write 10 ms after its scheduled time.
func (f *fixture) completeWrites(err error, numbers ...int) {
	for _, number := range numbers {
		f.RecordIssue(number, f.Writes[number].At)
		f.RecordCompletion(number, f.Writes[number].At+10*time.Millisecond, err)
	}
}

func (f *fixture) newItem(number int, counter uint64) *target.Item {
	if number == deletion {
		return &target.Item{}
	}
	return &target.Item{Found: true, Value: f.Values.FillValue(nil, 0, number), Version: target.Version{Generation: 1, Counter: counter}}
}

func (f *fixture) deliverWrite(number int, counter uint64) {
	f.subscriber.HandleChange(0, f.newItem(number, counter), 4*time.Second)
}

// readLocally reads write number at 1.5 s.
func (f *fixture) readLocally(number int, lag time.Duration) {
	read := f.subscriber.GetSubscription(0).PrepareRead()
	read.Item, read.IsServed = *f.newItem(number, uint64(number)), true
	read.Item.Lag = lag
	f.subscriber.CheckLocalRead(&read, 1500*time.Millisecond)
}

func TestEachCheckFailsOnItsViolationAlone(t *testing.T) {
	for name, test := range map[string]struct {
		expected Kind
		run      func(*fixture)
	}{
		"flipped bit": {WrongBytes, func(f *fixture) {
			item := f.newItem(initialValue, 1)
			item.Value[len(item.Value)-1] ^= 1
			f.subscriber.HandleChange(0, item, 0)
		}},
		"empty value":     {WrongBytes, func(f *fixture) { f.subscriber.HandleChange(0, &target.Item{Found: true}, 0) }},
		"future write":    {UnissuedWrite, func(f *fixture) { f.deliverWrite(firstUpdate, 1) }},
		"absent live key": {MissingKey, func(f *fixture) { f.deliverWrite(deletion, 1) }},
		"older change": {OlderValue, func(f *fixture) {
			f.completeWrites(nil, firstUpdate, secondUpdate)
			f.deliverWrite(secondUpdate, 2)
			f.deliverWrite(firstUpdate, 3)
		}},
		"read older than a change": {OlderValue, func(f *fixture) {
			f.completeWrites(nil, firstUpdate)
			f.deliverWrite(firstUpdate, 1)
			f.readLocally(initialValue, time.Hour)
		}},
		"older remote read": {OlderValue, func(f *fixture) {
			f.completeWrites(nil, firstUpdate)
			for _, number := range []int{firstUpdate, initialValue} {
				f.subscriber.CheckRemoteRead(0, f.newItem(number, 1), f.subscriber.GetLastRemoteRead(0), 0)
			}
		}},
		"lower version": {VersionOrder, func(f *fixture) {
			f.deliverWrite(initialValue, 2)
			f.deliverWrite(initialValue, 1)
		}},
		"two values under one version": {VersionOrder, func(f *fixture) {
			f.completeWrites(nil, firstUpdate)
			f.deliverWrite(initialValue, 1)
			f.deliverWrite(firstUpdate, 1)
		}},
		"one value under two versions": {"", func(f *fixture) {
			f.deliverWrite(initialValue, 1)
			f.deliverWrite(initialValue, 2)
		}},
		"value after delete": {RevivedKey, func(f *fixture) {
			f.completeWrites(nil, secondUpdate, deletion)
			f.deliverWrite(deletion, 3)
			f.deliverWrite(secondUpdate, 4)
		}},
		"lag too low": {UnderstatedLag, func(f *fixture) {
			f.completeWrites(nil, firstUpdate)
			f.readLocally(initialValue, 489*time.Millisecond)
		}},
		"lag just enough": {"", func(f *fixture) {
			f.completeWrites(nil, firstUpdate)
			f.readLocally(initialValue, 490*time.Millisecond)
		}},
		"stale read by the owner": {OwnWriteMissing, func(f *fixture) {
			f.isOwner = true
			f.completeWrites(nil, firstUpdate)
			f.readLocally(initialValue, time.Hour)
		}},
		"unserved read": {LocalReadRefused, func(f *fixture) {
			read := f.subscriber.GetSubscription(0).PrepareRead()
			f.subscriber.CheckLocalRead(&read, 0)
		}},
		"refused write is visible": {FailedWriteVisible, func(f *fixture) {
			f.completeWrites(target.ErrNotApplied, firstUpdate)
			f.deliverWrite(firstUpdate, 1)
			f.CheckFailedWrites()
		}},
		"write of unknown outcome is visible": {"", func(f *fixture) {
			f.completeWrites(errors.New("timeout"), firstUpdate)
			f.CheckFinalValue(0, f.newItem(initialValue, 1), Never)
			f.deliverWrite(firstUpdate, 1)
			f.CheckFailedWrites()
		}},
		"saved write never arrives": {UndeliveredWrite, func(f *fixture) {
			f.completeWrites(nil, firstUpdate)
			f.subscriber.Finish()
		}},
		"saved write is lost": {LostWrite, func(f *fixture) {
			f.completeWrites(nil, firstUpdate)
			f.CheckFinalValue(0, f.newItem(initialValue, 1), Never)
		}},
		"observed write is lost": {LostWrite, func(f *fixture) {
			f.completeWrites(errors.New("timeout"), firstUpdate)
			f.deliverWrite(firstUpdate, 1)
			f.CheckFinalValue(0, f.newItem(initialValue, 1), Never)
		}},
		"saved delete is lost": {RevivedKey, func(f *fixture) {
			f.completeWrites(nil, secondUpdate, deletion)
			f.CheckFinalValue(0, f.newItem(secondUpdate, 1), Never)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.run(f)
			counts, examples := f.violations.GetSummary()
			if test.expected == "" {
				require.Empty(t, examples)
			} else {
				require.Equal(t, map[Kind]int{test.expected: 1}, counts)
			}
		})
	}
}

func TestCoalescedChangeSamplesEveryWrite(t *testing.T) {
	f := newFixture()
	f.completeWrites(nil, firstUpdate, secondUpdate, deletion)
	f.deliverWrite(secondUpdate, 1)
	require.False(t, f.subscriber.IsCaughtUp())
	f.subscriber.Finish()

	var samples []Sample
	deliveryCount := f.subscriber.VisitSamples(func(sample Sample) { samples = append(samples, sample) })
	require.EqualValues(t, 1, deliveryCount)
	require.Equal(t, []Sample{{firstUpdate, 3 * time.Second}, {secondUpdate, 2 * time.Second}, {deletion, Never}}, samples)
}

func TestOnlyWritesWhileWatchedAreSampled(t *testing.T) {
	f := newFixture()
	subscription := f.subscriber.GetSubscription(0)
	f.subscriber.StartSampling(1500*time.Millisecond, subscription)
	f.completeWrites(nil, firstUpdate, secondUpdate, deletion)
	f.subscriber.StopSampling(2500*time.Millisecond, subscription)
	require.True(t, f.subscriber.IsCaughtUp())
	f.subscriber.Finish()

	var samples []Sample
	f.subscriber.VisitSamples(func(sample Sample) { samples = append(samples, sample) })
	require.Equal(t, []Sample{{secondUpdate, 500 * time.Millisecond}}, samples)
}
