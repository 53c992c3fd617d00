package main

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/archive/archivetest"
)

func TestFollowerWaitsAtItsStartForTheStandbyAndTheBucket(t *testing.T) {
	// The server closes each connection to a bucket that it does not have.
	server, secondary := archivetest.StartServer(t), startStandby(t, 3, "")
	secondary.killAll()
	follower, stopped := secondary.run("restore", "s3://late", "--follow"), secondary.run("restore", "s3://late", "--follow")
	follower.waitForLog("waiting for the standby")
	stopped.waitForLog("waiting for the standby")
	stopped.sendSignal(syscall.SIGTERM)
	stopped.requireSuccess()
	secondary.startNodes(secondary.nodes...)
	follower.waitForLog("waiting for the bucket")

	// The follower must find no bucket without its archive.
	scripted := &scriptedArchive{t: t, url: "s3://late"}
	staged := server.AddBucket("staged")
	var err error
	scripted.archive, err = archive.OpenForCluster(t.Context(), staged.URL, 7)
	require.NoError(t, err)
	scripted.publisher, err = scripted.archive.NewPublisher(t.Context())
	require.NoError(t, err)
	scripted.publishCut(newArchiveEntry("key", "zone", "1"))
	server.AddAlias("late", staged)
	secondary.waitForAppliedCut(1)
}
