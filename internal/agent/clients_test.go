package agent_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// runClientScript runs a script of testdata against an agent, if the interpreter can run importCommand.
func runClientScript(t *testing.T, config agent.Config, script string, importCommand ...string) {
	testutil.SkipIfShort(t, importCommand[0])
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, importCommand[0], importCommand[1:]...).CombinedOutput(); err != nil {
		t.Skipf("%q failed; .ci/run installs it: %v: %.200s", importCommand, err, output)
	}
	output, err := exec.CommandContext(ctx, importCommand[0], filepath.Join("testdata", script), startAgent(t, config)).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func testRedisPy(t *testing.T, config agent.Config) {
	runClientScript(t, config, "pipeline.py", "/usr/bin/python3", "-c", "import redis")
}

func testNodeRedis(t *testing.T, config agent.Config) {
	runClientScript(t, config, "caching.js", "node", "-e", "require('redis')")
}
