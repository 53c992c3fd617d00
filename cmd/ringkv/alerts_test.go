package main

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestAlertsOfOneClusterIgnoreAnother(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t, "promtool")
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	output, err := exec.Command("promtool", "test", "rules", "testdata/alerts.yaml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
