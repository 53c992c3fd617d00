package backup

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/ringkvtest"
)

const clusterTimeout = time.Minute

func connectClient(t *testing.T, config ringkv.Config) *ringkv.Client {
	config.Timeout = clusterTimeout
	connected, err := ringkv.Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connected.Close() }) // A writer may be fenced.
	return connected
}

func connectDestination(t *testing.T, cluster *ringkvtest.Cluster, config DestinationConfig) *clusterDestination {
	config.Client, config.Admin = connectClient(t, ringkv.Config{Addresses: cluster.GetAddresses()}), admin.NewClient(cluster.GetAddresses(), nil)
	t.Cleanup(config.Admin.Close)
	return newClusterDestination(config)
}

func waitUntilDisconnected(t *testing.T, destination *clusterDestination, name string) {
	require.Eventually(t, func() bool {
		liveNames, err := destination.listLiveWriters(t.Context(), map[string]bool{name: true})
		return err == nil && len(liveNames) == 0
	}, clusterTimeout, staleReadDelay)
}

func TestDeleteIsRepeatedOnlyAfterACopyOfTheCheckedValue(t *testing.T) {
	t.Parallel()
	cluster, ctx := ringkvtest.Start(t, ringkvtest.Config{}), t.Context()
	for _, laterValue := range []string{"checked", "changed"} {
		destination := connectDestination(t, cluster, DestinationConfig{TakesIdleKeys: true})
		deletes := []Entry{{Key: "key/" + laterValue, IsAbsent: true}}
		saveValue := func(value string) {
			zone, err := destination.Client.OpenWriter(ctx, "zone")
			require.NoError(t, err)
			_, err = zone.Put(ctx, deletes[0].Key, []byte(value))
			require.NoError(t, err)
			require.NoError(t, zone.Close())
			waitUntilDisconnected(t, destination, "zone")
		}
		saveValue("checked")
		destination.minReadTime = time.Now()
		require.NoError(t, destination.CheckEntries(ctx, deletes))

		// The key gets a new version, as from a recovery, between the check of its owner and the first delete.
		getWriter, isSaved := destination.addWriter(ctx, destination.releasingName), false
		destination.writers[destination.releasingName] = func() (*ringkv.Writer, error) {
			if !isSaved {
				isSaved = true
				saveValue(laterValue)
			}
			return getWriter()
		}
		err := destination.displaceOwners(ctx, deletes)
		if laterValue == "checked" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "was changed meanwhile")
		}
		destination.minReadTime = time.Now()
		items, _, err := destination.readKeys(ctx, []string{deletes[0].Key})
		require.NoError(t, err)
		require.Equal(t, laterValue == "changed", items[0].Found)
	}
}

func TestStateOfARunIsIndependentOfTheWritersOfItsKeys(t *testing.T) {
	t.Parallel()
	cluster, ctx := ringkvtest.Start(t, ringkvtest.Config{}), t.Context()
	running, observer := connectDestination(t, cluster, DestinationConfig{ReleasingName: "zone"}), connectDestination(t, cluster, DestinationConfig{})
	require.NoError(t, running.WriteMarker(ctx, newMarker("player/", "", true)))
	markers, err := observer.ListMarkers(ctx)
	require.NoError(t, err)
	require.Len(t, markers, 1)

	require.NoError(t, running.WriteEntries(ctx, []Entry{{Key: "player/1", IsAbsent: true}}))
	require.NoError(t, running.closeWriters())
	waitUntilDisconnected(t, observer, "zone")
	hasStopped, err := observer.HasRunStopped(ctx, markers[0])
	require.NoError(t, err)
	require.False(t, hasStopped, "the run has only closed the writers of its keys")

	require.NoError(t, running.Client.Close())
	_, err = observer.Client.OpenWriter(ctx, "zone")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		hasStopped, err := observer.HasRunStopped(ctx, markers[0])
		return err == nil && hasStopped
	}, clusterTimeout, staleReadDelay)
}

// forwardUntilDone forwards the accepted connections to target until ctx ends, and then closes them.
func forwardUntilDone(ctx context.Context, accepted <-chan net.Conn, target string) {
	for {
		select {
		case <-ctx.Done():
			return
		case incoming := <-accepted:
			context.AfterFunc(ctx, func() { _ = incoming.Close() })
			if outgoing, err := net.Dial("tcp", target); err == nil {
				context.AfterFunc(ctx, func() { _ = outgoing.Close() })
				go func() { _, _ = io.Copy(incoming, outgoing); _ = incoming.Close() }()
				go func() { _, _ = io.Copy(outgoing, incoming); _ = outgoing.Close() }()
			}
		}
	}
}

func TestImportFencesNoOwnerThatReturnsWithinAPage(t *testing.T) {
	t.Parallel()
	cluster, ctx := ringkvtest.Start(t, ringkvtest.Config{}), t.Context()
	relayAddress, err := cluster.AddRelay()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	accepted := make(chan net.Conn)
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			select {
			case accepted <- incoming:
			case <-ctx.Done():
				_ = incoming.Close()
			}
		}
	}()
	linkContext, disconnect := context.WithCancel(ctx)
	defer disconnect()
	go forwardUntilDone(linkContext, accepted, relayAddress)
	zoneClient := connectClient(t, ringkv.Config{Relays: []string{listener.Addr().String()}})
	defer func() { _ = zoneClient.Close() }() // The link ends with ctx.
	zone, err := zoneClient.OpenWriter(ctx, "zone")
	require.NoError(t, err)
	_, err = zone.Put(ctx, "gold", []byte("1"))
	require.NoError(t, err)
	disconnect()

	destination, entries := connectDestination(t, cluster, DestinationConfig{}), []Entry{{Key: "gold", Owner: "zone", Value: []byte("0")}}
	require.NoError(t, destination.CheckEntries(ctx, entries))
	require.Eventually(t, func() bool { return destination.CheckCluster(ctx) == nil }, clusterTimeout, staleReadDelay)
	exact := connectDestination(t, cluster, DestinationConfig{})
	exact.RecordOwners(entries)
	require.Eventually(t, func() bool { return exact.CheckCluster(ctx) == nil }, clusterTimeout, staleReadDelay)
	// This is the first step of WriteEntries, which has the page's check of the name.
	_, err = destination.prepareWriters(ctx, entries)
	require.NoError(t, err)
	go forwardUntilDone(ctx, accepted, relayAddress)
	_, err = zone.Put(ctx, "gold", []byte("2"))
	require.NoError(t, err)

	// The fences of an exact import have a check of their own.
	require.ErrorContains(t, exact.FenceWriters(ctx), "a live process holds")
	err = destination.WriteEntries(ctx, entries)
	knownissue.Expect(t, "fences a running owner", func(t require.TestingT) { require.Error(t, err, "fences a running owner") })
}

// The first attempt of each delete may have been saved.
func TestRepeatedDeleteSparesAValueWithoutAnOwner(t *testing.T) {
	t.Parallel()
	destination, ctx := connectDestination(t, ringkvtest.Start(t, ringkvtest.Config{}), DestinationConfig{TakesIdleKeys: true}), t.Context()
	_, err := destination.Client.Create(ctx, "created", []byte("later"))
	require.NoError(t, err)
	refused := map[string]displacedState{"created": {owner: "zone"}, "deleted": {owner: "zone"}}
	remaining, err := destination.filterUnchangedEntries(ctx, []Entry{{Key: "deleted", IsAbsent: true}}, refused, nil)
	require.NoError(t, err)
	require.Empty(t, remaining)
	_, err = destination.filterUnchangedEntries(ctx, []Entry{{Key: "created", IsAbsent: true}}, refused, nil)
	require.ErrorContains(t, err, "was changed meanwhile")
}

func TestRunOfAKnownNameWorksBesideAFullNameTable(t *testing.T) {
	t.Parallel()
	destination := connectDestination(t, ringkvtest.Start(t, ringkvtest.Config{}), DestinationConfig{ReleasingName: "zone"})
	// A full table answers the open of a new name in this way.
	destination.writers[destination.markerName] = func() (*ringkv.Writer, error) { return nil, ringkv.ErrTooLarge }
	run := markedRun{Marker: newMarker("event/", "", true), destination: destination, timeout: time.Minute, logger: slog.New(slog.DiscardHandler)}
	err := run.execute(t.Context(), func() error { return nil })
	delete(destination.writers, destination.markerName)
	knownissue.Expect(t, ringkv.ErrTooLarge.Error(), func(t require.TestingT) { require.NoError(t, err) })
}

func TestRepeatedMergeReleasesAKeyOfItsKilledAttempt(t *testing.T) {
	t.Parallel()
	destination, ctx := connectDestination(t, ringkvtest.Start(t, ringkvtest.Config{}), DestinationConfig{IsForced: true}), t.Context()
	killed, err := destination.Client.OpenWriter(ctx, releasingWriterName+"-0123456789abcdef")
	require.NoError(t, err)
	_, err = killed.Put(ctx, "item", []byte("bought"))
	require.NoError(t, err)
	require.NoError(t, killed.Close())
	destination.minReadTime = time.Now()
	entries, err := omitSurplusKeys(ctx, destination, []Entry{{Key: "item", IsAbsent: true, keepsValue: true}})
	require.NoError(t, err)
	knownissue.Expect(t, "the key is omitted", func(t require.TestingT) { require.Len(t, entries, 1, "the key is omitted") })
}
