package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestCheckCuts(t *testing.T) {
	var recorded History
	held := map[string]CutRecord{}
	for index, value := range []string{"payer 1", "payee 1", "payer 2", "payee 2"} {
		start, version := time.Duration(10+10*index), record.Version{Generation: 1, Counter: uint64(1 + index/2)}
		held[value] = CutRecord{newContent(value), version}
		recorded.Writes = append(recorded.Writes, &Write{
			Kind: Put, Key: value[:5], Content: newContent(value), Start: start, End: start + 5, Outcome: Saved, Version: version,
		})
	}
	for name, test := range map[string]struct {
		start, end   time.Duration
		payer, payee string
		isConsistent bool
	}{
		"before every write":         {0, 100, "", "", true},
		"within a trade":             {0, 100, "payer 2", "payee 1", true},
		"credit without its debit":   {0, 100, "payer 1", "payee 2", false},
		"missing key":                {0, 100, "payer 2", "", false},
		"older than its start":       {38, 100, "payer 1", "payee 1", false},
		"write issued after its end": {0, 25, "payer 2", "payee 1", false},
	} {
		err := recorded.CheckCuts([]Cut{{test.start, test.end, map[string]CutRecord{"payer": held[test.payer], "payee": held[test.payee]}}})
		if test.isConsistent {
			require.NoError(t, err, name)
		} else {
			require.ErrorIs(t, err, ErrInconsistentCut, name)
		}
	}
}
