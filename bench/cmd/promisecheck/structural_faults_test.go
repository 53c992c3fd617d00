package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// mockCommandPrefix answers status with a wait for the quorum peer lost:1. The rest of the script answers recover.
const mockCommandPrefix = `#!/bin/sh
case "$1 $2" in
"status --cluster") echo "a:1 has worked without b:1, and waits for lost:1 to confirm"; exit ;;
status*) echo "{}"; exit ;;
resume*) exit ;;
esac
`

func TestRecoverIsCheckedAfterADiskLossAtTheEndOfARun(t *testing.T) {
	const (
		correct    = "echo 'the data directory of lost:1 was given up';"
		isRecovery = `[ "$6" = --accept-data-loss ]`
	)
	for name, testCase := range map[string]struct {
		script                       string
		isViolation, isSafetyFailure bool
	}{
		"correct reply":           {script: correct + "echo 'slots 0-9: restarted from a:1 (a voter): 0 keys withheld';" + isRecovery},
		"timeout":                 {script: "exit 2", isViolation: true},
		"timeout after the reply": {script: correct + "exit 2", isViolation: true},
		"wait has ended":          {script: "echo 'no range needs recovery'", isViolation: true},
		"empty reply":             {script: "exit 0", isViolation: true, isSafetyFailure: true},
		"other node":              {script: "echo 'the data directory of b:1 was given up'", isViolation: true, isSafetyFailure: true},
		"lost writer table":       {script: correct + "echo 'see ringkv resume --help'", isViolation: true, isSafetyFailure: true},
		"range in the dry run":    {script: correct + "echo 'slots 0-9: would restart empty'; exit 1", isViolation: true, isSafetyFailure: true},
		"range after the dry run": {
			script: correct + isRecovery + " && echo 'slots 0-9: restarted from a:1 (a voter): 2 keys withheld'", isViolation: true, isSafetyFailure: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &injector{cluster: &cluster{history: newHistory()}, counts: map[string]int{}}
				f.binary = filepath.Join(t.TempDir(), "ringkv")
				require.NoError(t, os.WriteFile(f.binary, []byte(mockCommandPrefix+testCase.script), 0o700))
				ctx, cancel := context.WithCancel(t.Context())
				cancel()
				require.True(t, f.waitForRecovery(ctx, rand.New(rand.NewPCG(1, 1)), &process{address: "lost:1"}))
				require.Equal(t, testCase.isViolation, hasFailed(f.history.violations, false), f.history.violations)
				require.Equal(t, testCase.isSafetyFailure, hasFailed(f.history.violations, true), f.history.violations)
			})
		})
	}
}
