package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusWarnsOfAnExpiringCredentialUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "secrets")
	startProcess(t, nil, "credentials", "generate", directory, "--validity", "100h").requireSuccess()
	cluster := startCluster(t, 3, directory)
	status := cluster.getStatus("--wait")
	require.Len(t, status.Warnings, 2)
	require.Contains(t, status.Warnings[0], "3 of 3 nodes will stop")
	require.Contains(t, status.Warnings[1], "expires 4 days from now")
	require.Contains(t, cluster.run("status").requireSuccess(), "warning: "+status.Warnings[0])
	require.Equal(t, 1, strings.Count(cluster.nodes[0].stderr.String(), "the credential expires soon"))

	for _, role := range []string{"node", "operator"} {
		renewedPath := filepath.Join(directory, "renewed.pem")
		startProcess(t, nil, "credentials", "issue", "--authority", cluster.getCredentials("authority"), "--role", role, "--name", role, renewedPath).requireSuccess()
		require.NoError(t, os.Rename(renewedPath, cluster.getCredentials(role)))
	}
	waitUntil(t, "the warnings end", func() bool { return len(cluster.getStatus("--wait").Warnings) == 0 })
}
