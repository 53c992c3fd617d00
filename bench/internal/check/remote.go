package check

import "time"

// SlowSaveThreshold bounds the size of an Evidence. A write that is saved within
// this time of its schedule is not listed, and counts as saved at the threshold.
const SlowSaveThreshold = 50 * time.Millisecond

// remoteIssueLead is how long before its scheduled time another process's write counts as issued.
const remoteIssueLead = 10 * time.Second

// Evidence is what one load process knows about one class that the checks of the other processes need.
type Evidence struct {
	// Exceptions lists the process's own writes that failed, or were saved after SlowSaveThreshold.
	Exceptions []Exception
	// Claims lists the writes of other processes that a read missed.
	Claims []Claim
	// Observed has one bit for each write number, set if a reader saw the write.
	Observed []byte
}

// Exception is the outcome of one write. Writes are in order, and NumberDistance is from the previous one.
type Exception struct {
	NumberDistance int32
	State          State
	// SaveMilliseconds is the time from schedule to acknowledgement, rounded up.
	SaveMilliseconds int32
}

// Claim says that, by the lag that a read reported, write Number was not saved before UnsavedUntil.
type Claim struct {
	Number       int32
	UnsavedUntil time.Duration
}

// RecordRemoteWrites must be called before the first read. Other processes issue the writes of the keys that isRemoteKey
// selects, at their scheduled times by the clock getTime.
func (h *History) RecordRemoteWrites(isRemoteKey func(keyIndex int) bool, getTime func() time.Duration) {
	h.getTime = getTime
	for number := 1; number < len(h.Writes); number++ {
		if isRemoteKey(int(h.Writes[number].KeyIndex)) {
			h.outcomes[number].state.Store(uint32(Remote))
		}
	}
}

// mayBeIssued reports whether write number may have been passed to the store.
func (h *History) mayBeIssued(number int) bool {
	state := h.GetState(number)
	return state != Unissued && (state != Remote || h.getTime() >= h.Writes[number].At-remoteIssueLead)
}

// recordClaim keeps the latest time before which a Remote write must not have been saved.
func (h *History) recordClaim(number int32, unsavedUntil time.Duration) {
	if unsavedUntil <= h.Writes[number].At+SlowSaveThreshold {
		return
	}
	claim := &h.outcomes[number].issuedAt
	for previous := claim.Load(); previous < int64(unsavedUntil) && !claim.CompareAndSwap(previous, int64(unsavedUntil)); {
		previous = claim.Load()
	}
}

// CollectEvidence must be called after the last read of the run, and before RecordFinalWrite.
func (h *History) CollectEvidence() Evidence {
	evidence, previousNumber := Evidence{Observed: make([]byte, (len(h.outcomes)+7)/8)}, 0
	for number := 1; number < len(h.outcomes); number++ {
		if h.outcomes[number].wasObserved.Load() {
			evidence.Observed[number/8] |= 1 << (number % 8)
		}
		state := h.GetState(number)
		issuedAt, completedAt := h.GetTimes(number)
		switch latency := completedAt - h.Writes[number].At; {
		case state == Remote && issuedAt != 0:
			evidence.Claims = append(evidence.Claims, Claim{int32(number), issuedAt})
		case state != Remote && (state != Saved || latency > SlowSaveThreshold):
			evidence.Exceptions = append(evidence.Exceptions, Exception{int32(number - previousNumber), state, int32(max(0, latency)/time.Millisecond) + 1})
			previousNumber = number
		}
	}
	return evidence
}

// WasKeyObserved reports whether a reader saw any write to keyIndex.
func (h *History) WasKeyObserved(keyIndex int) bool {
	for number := h.FirstWrites[keyIndex]; number != 0; number = h.Writes[number].Next {
		if h.outcomes[number].wasObserved.Load() {
			return true
		}
	}
	return false
}

// RecordFinalWrite records that the store holds write number after the run. A
// Remote write is thereby known to be saved, so subscribers must receive it.
func (h *History) RecordFinalWrite(number int32) {
	if h.GetState(int(number)) == Remote {
		h.RecordCompletion(int(number), Never, nil)
	}
}

// CheckEvidence checks the reads of each process against the writes of all. h must be
// new. clockError bounds the difference between the clocks of any two processes.
func (h *History) CheckEvidence(evidences []Evidence, clockError time.Duration) {
	for number := 1; number < len(h.Writes); number++ {
		h.RecordCompletion(number, h.Writes[number].At+SlowSaveThreshold, nil)
	}
	for _, evidence := range evidences {
		var number int32
		for _, exception := range evidence.Exceptions {
			number += exception.NumberDistance
			h.outcomes[number].state.Store(uint32(exception.State))
			h.outcomes[number].completedAt.Store(int64(h.Writes[number].At + time.Duration(exception.SaveMilliseconds)*time.Millisecond))
		}
		for index, bits := range evidence.Observed {
			for bit := 0; bits>>bit != 0; bit++ {
				if bits>>bit&1 != 0 {
					h.markObserved(int32(index*8 + bit))
				}
			}
		}
	}
	h.CheckFailedWrites()
	for _, evidence := range evidences {
		for _, claim := range evidence.Claims {
			if _, savedAt := h.GetTimes(int(claim.Number)); h.GetState(int(claim.Number)) == Saved && savedAt+clockError < claim.UnsavedUntil {
				h.reportKey(UnderstatedLag, int(h.Writes[claim.Number].KeyIndex), "a read that covers time %v missed write %d, saved by %v",
					claim.UnsavedUntil, claim.Number, savedAt)
			}
		}
	}
}

// ListSubscribedKeys returns the index of every key that the client has ever watched, in no order.
func (s *Subscriber) ListSubscribedKeys() (keyIndexes []int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for keyIndex := range s.subscriptions {
		keyIndexes = append(keyIndexes, keyIndex)
	}
	return keyIndexes
}
