package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/operations/admin"
)

const payeeAddress = "player/{payee}"

// leaveOutbox writes what a crash of name leaves: one entry that is not delivered yet, and one whose message the payee has already
// acknowledged, beside its marker. It returns the open writer, which delivers neither, and the key that the first message must get.
func (c *testCluster) leaveOutbox(name string, isReleased bool) (writer *ringkv.Writer, messageKey string) {
	c.t.Helper()
	writer, err := c.connect().OpenWriter(c.t.Context(), name, admin.MarkAsTool)
	require.NoError(c.t, err)
	values := map[string][]byte{inbox.OutboxPrefix + "marker/{payee}/acknowledged-" + name: []byte("payer")}
	for _, state := range []string{"waiting-", "acknowledged-"} {
		entry, err := inbox.NewEntry("payer", state+name, payeeAddress, []byte("30"))
		require.NoError(c.t, err)
		values[entry.Key] = entry.Value
	}
	for key, value := range values {
		if isReleased {
			writer.ReleaseAsync(key, value)
		} else {
			writer.PutAsync(key, value)
		}
	}
	require.NoError(c.t, writer.Flush(c.t.Context()))
	return writer, inbox.GetKey(payeeAddress, "waiting-"+name)
}

// requireKeys requires that exactly expectedKeys have a value, once all replicas agree.
func (c *testCluster) requireKeys(expectedKeys ...string) {
	c.t.Helper()
	c.requireConvergence()
	require.ElementsMatch(c.t, expectedKeys, slices.Collect(maps.Keys(c.readAll())))
}

func TestEveryEndOfANameDeliversItsOutboxOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	var messageKeys []string
	leaveOutbox := func(name string) *ringkv.Writer {
		writer, messageKey := cluster.leaveOutbox(name, false)
		messageKeys = append(messageKeys, messageKey)
		return writer
	}

	leaveOutbox("reopened")
	require.NoError(t, cluster.openWriter("reopened").Close())
	cluster.requireKeys(messageKeys...)

	leaveOutbox("retired")
	require.Contains(t, cluster.run("writer", "retire", "--force", "retired").requireSuccess(), "released 0 keys")
	cluster.requireKeys(messageKeys...)

	require.NoError(t, leaveOutbox("crashed-1").Close())
	cluster.run("writer", "close", "crashed-", "--force").requireSuccess()
	cluster.requireKeys(messageKeys...)
}

func TestStatusNamesStrandedEntriesAndOneCommandDeliversThem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	var expectedKeys []string
	for name, isReleased := range map[string]bool{"closed": false, "released": true} {
		writer, messageKey := cluster.leaveOutbox(name, isReleased)
		require.NoError(t, writer.Close())
		expectedKeys = append(expectedKeys, messageKey)
	}
	running, _ := cluster.leaveOutbox("running", false)
	cluster.requireConvergence()
	for key, content := range cluster.readAll() {
		if content[0] == "running" {
			expectedKeys = append(expectedKeys, key)
		}
	}
	require.Contains(t, fmt.Sprint(cluster.getStatus("--wait").Warnings), `4 outbox entries, such as ["outbox/ringkv/entry/{payer}/acknowledged-closed"`)
	require.Equal(t, 4, strings.Count(cluster.run("writer", "deliver", "--dry-run").requireSuccess(), "deliver outbox/"))

	require.Equal(t, "delivered 4 messages\n", cluster.run("writer", "deliver").requireSuccess())
	cluster.requireKeys(expectedKeys...)
	require.Equal(t, "delivered 0 messages\n", cluster.run("writer", "deliver").requireSuccess())
	require.Empty(t, cluster.getStatus("--wait").Warnings)
	putValues(t, running, map[string]string{"unfenced": "1"})
}

func TestCloseReportsAnOutboxThatItCannotDeliver(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	_, messageKey := cluster.leaveOutbox("zone", false)
	// No message can be written over a key with an owner.
	obstacle := cluster.openWriter("obstacle")
	_, err := obstacle.Acquire(t.Context(), messageKey)
	require.NoError(t, err)
	var client *ringkv.Client
	var zone *ringkv.Writer
	waitUntil(t, "the name opens with a short timeout", func() bool {
		if client, err = ringkv.Connect(t.Context(), ringkv.Config{Addresses: cluster.addresses, Timeout: time.Second}); err == nil {
			t.Cleanup(func() { _ = client.Close() })
			zone, err = client.OpenWriter(t.Context(), "zone")
		}
		return err == nil
	})
	require.Positive(t, client.Stats().OutboxEntries)
	err = zone.Close()
	require.ErrorIs(t, err, ringkv.ErrUnavailable)
	require.ErrorContains(t, err, "outbox")

	_, err = obstacle.Delete(t.Context(), messageKey)
	require.NoError(t, err)
	require.NoError(t, cluster.openWriter("zone").Close())
	cluster.requireKeys(messageKey)
}

func TestAbsentMarkerOfAnotherNameBlocksNoTransfer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	_, messageKey := cluster.leaveOutbox("zone", false)
	_, err := cluster.openWriter("stopped").Acquire(t.Context(), inbox.OutboxPrefix+"marker/{payee}/waiting-zone")
	require.NoError(t, err)
	require.NoError(t, cluster.openWriter("zone").Close())
	cluster.requireKeys(messageKey)
}
