package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLossesExplainTheRefusalOfAnAbsentKey(t *testing.T) {
	// Each function gives the key to holder at index, which is its start in seconds and its version's counter. The previous holder's write is at index-2.
	putAfterDelete := func(h *history, previous, holder session, index int) {
		addTestWrite(h, previous, kindDelete, index-1, 0, uint64(index-1))
		addTestWrite(h, holder, kindPut, index, uint64(index), uint64(index))
	}
	acquireAfterDelete := func(h *history, previous, holder session, index int) {
		addTestWrite(h, previous, kindDelete, index-1, 0, uint64(index-1))
		addTestWrite(h, holder, kindAcquire, index, 0, uint64(index))
	}
	forceKey := func(h *history, _, holder session, index int) {
		addTestWrite(h, holder, kindForce, index, 2, uint64(index))
	}
	forceWithUnknownOutcome := func(h *history, _, holder session, index int) {
		addTestWrite(h, holder, kindForce, index-1, 0, 0)
		addTestWrite(h, holder, kindPut, index, uint64(index), uint64(index))
	}
	adoptKey := func(h *history, previous, holder session, index int) {
		start := time.Duration(index-1) * time.Second
		h.addCall(call{Kind: callAdopt, Caller: holder, Target: previous, Start: start, End: start + time.Second/2, Outcome: outcomeSaved})
		addTestWrite(h, holder, kindPut, index, uint64(index), uint64(index))
	}
	for name, test := range map[string]struct {
		transferKey   func(h *history, previous, holder session, index int)
		transferCount int
		refusedName   string
		isViolation   bool
	}{
		"puts after deletes":         {putAfterDelete, 6, "new", true},
		"acquisitions after deletes": {acquireAfterDelete, 6, "new", true},
		"name that deleted the key":  {putAfterDelete, 1, "zone-0", true},
		"name that lost the key":     {forceKey, 1, "zone-0", false},
		"four losses":                {forceKey, 4, "new", true},
		"five losses":                {forceKey, 5, "new", false},
		"five possible losses":       {forceWithUnknownOutcome, 5, "new", false},
		"five adoptions":             {adoptKey, 5, "new", false},
		"last holder":                {forceKey, 5, "zone-5", true},
	} {
		t.Run(name, func(t *testing.T) {
			h, holder, index := newHistory(), session{"zone-0", 0}, 2
			addTestWrite(h, holder, kindPut, index, 2, 2)
			for count := range test.transferCount {
				previous := holder
				holder, index = session{fmt.Sprint("zone-", count+1), 0}, index+2
				test.transferKey(h, previous, holder, index)
			}
			addTestWrite(h, holder, kindDelete, index+1, 0, uint64(index+1))
			refused := addTestWrite(h, session{test.refusedName, 0}, kindPut, index+2, 99, 0)
			refused.Outcome, refused.IsNotOwner = outcomeRefused, true
			checkWholeHistory(h)
			isReported := slices.ContainsFunc(h.violations, func(v violation) bool { return v.Check == "wrong-refusal" })
			require.Equal(t, test.isViolation, isReported, "%v", h.violations)
		})
	}
}
