// Package standbylag converts a watermark of a standby into one of its primary. It compares no clocks: each process
// keeps a History on its own clock, and passes it on as ages.
package standbylag

import (
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// Unknown is the least lag of a read of which no Point is known.
	Unknown = 100 * 365 * 24 * time.Hour
	// maxPointCount bounds a History.
	maxPointCount = 16
	// promotionSequence marks the last Point of a promoted standby. A reader that has passed it has every write that the cluster continues from.
	promotionSequence = math.MaxUint64
)

// Point says that the standby had saved the cut Sequence by AppliedTime, and that this cut has every write that the primary saved before SourceTime.
type Point struct {
	Sequence                uint64
	AppliedTime, SourceTime time.Duration
}

// History is immutable, and ascends in every field.
type History []Point

// AddPoint returns h with added, unless added is no later than the last Point. A full History drops every second Point of its older half.
func (h History) AddPoint(added Point) History {
	if len(h) > 0 {
		last := h[len(h)-1]
		if added.Sequence <= last.Sequence || added.SourceTime <= last.SourceTime {
			return h
		}
		added.AppliedTime = max(added.AppliedTime, last.AppliedTime)
	}
	next := make(History, 0, len(h)+1)
	for index, point := range h {
		if len(h) < maxPointCount || index >= maxPointCount/2 || index%2 == 0 {
			next = append(next, point)
		}
	}
	return append(next, added)
}

// AddPromotion returns h with the fact that the standby was promoted by the time now, unless h has an earlier time for that.
func (h History) AddPromotion(now time.Duration) History {
	return h.AddPoint(Point{Sequence: promotionSequence, AppliedTime: now, SourceTime: now})
}

// HasPromotion reports whether h says when the standby was promoted.
func (h History) HasPromotion() bool { return len(h) > 0 && h[len(h)-1].Sequence == promotionSequence }

// ConvertWatermark returns a time before which a reader has every write of the primary, if it has every write that the standby saved before watermark.
// A watermark after the promotion is its own result.
func (h History) ConvertWatermark(watermark time.Duration) time.Duration {
	for index := len(h) - 1; index >= 0; index-- {
		if h[index].AppliedTime <= watermark {
			if h[index].Sequence == promotionSequence {
				return watermark
			}
			return h[index].SourceTime
		}
	}
	return -Unknown
}

// GetLag returns the lag, at the time now, of the state that the standby has saved.
func (h History) GetLag(now time.Duration) time.Duration {
	return clock.ComputeAge(h.ConvertWatermark(now), now)
}

// Age is a Point as another process gets it: with the time since each of its times.
type Age struct {
	Sequence              uint64
	AppliedAge, SourceAge time.Duration
}

// ListAges returns h as of the time now.
func (h History) ListAges(now time.Duration) (ages []Age) {
	for _, point := range h {
		ages = append(ages, Age{point.Sequence, now - point.AppliedTime, now - point.SourceTime})
	}
	return ages
}

// AddAges returns h with a result of ListAges that another process has computed between sentTime and arrivalTime.
func (h History) AddAges(ages []Age, sentTime, arrivalTime time.Duration) History {
	for _, age := range ages {
		h = h.AddPoint(Point{
			Sequence:    age.Sequence,
			AppliedTime: arrivalTime - age.AppliedAge + clock.GetDurationError(age.AppliedAge),
			SourceTime:  sentTime - age.SourceAge - clock.GetDurationError(age.SourceAge),
		})
	}
	return h
}
