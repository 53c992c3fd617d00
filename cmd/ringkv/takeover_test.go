package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	leasedZoneVariable = "RINGKV_TEST_LEASED_ZONE"
	playerCount        = 1000
)

func getPlayerKey(index int) string { return fmt.Sprintf("player/%04d", index) }

// TestLeasedZoneProcess is the child process of the test below. It prints each round that it has saved, until it is fenced.
func TestLeasedZoneProcess(t *testing.T) {
	if os.Getenv(leasedZoneVariable) == "" {
		t.Skip("runs only as a child process")
	}
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: strings.Split(os.Getenv(clusterVariable), ",")})
	require.NoError(t, err)
	zone, err := client.OpenWriter(t.Context(), "zone-dying", ringkv.WithLease(2*time.Second))
	require.NoError(t, err)
	for round := 1; err == nil; round++ {
		for index := range playerCount {
			zone.PutAsync(getPlayerKey(index), fmt.Appendf(nil, "%08d", round))
		}
		if err = zone.Flush(t.Context()); err == nil {
			fmt.Printf("saved %08d\n", round)
		}
	}
	if errors.Is(err, ringkv.ErrFenced) || errors.Is(zone.CheckEpoch(t.Context()), ringkv.ErrFenced) {
		fmt.Println("fenced")
	}
}

func TestWriterCloseEndsOnlyCrashedWritersWithoutALease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	operator := admin.NewClient(c.addresses, nil)
	defer operator.Close()
	openAndCrash := func(name string, lease time.Duration) uint64 {
		reply, err := operator.RunCommand(t.Context(), wire.Command{Action: wire.ActionOpenWriter, Name: name, Lease: lease}, nil)
		require.NoError(t, err)
		return reply.Epoch
	}
	crashedEpoch, live := openAndCrash("job-crashed", 0), c.openWriter("job-live")
	openAndCrash("job-leased", time.Hour)
	openAndCrash("other", 0)

	require.Equal(t, "would close job-crashed\n", c.run("writer", "close", "job-").requireSuccess())
	require.Equal(t, "closed job-crashed\n", c.run("writer", "close", "job-", "--force").requireSuccess())
	require.Equal(t, "would close other\n", c.run("writer", "close", "").requireSuccess())
	require.NoError(t, live.CheckEpoch(t.Context()))
	_, err := c.connect().OpenWriter(t.Context(), "job-crashed", ringkv.IfEpoch(crashedEpoch))
	require.NoError(t, err)
}

// rescueZone waits for the end of a zone's epoch, and returns the items that it adopts.
func rescueZone(ctx context.Context, client *ringkv.Client, rescuer *ringkv.Writer) (items []ringkv.Item, err error) {
	for event, err := range client.WatchWriters(ctx, "zone-") {
		if err != nil {
			return nil, err
		}
		// A watch shows the latest state, so a slow rescuer sees only the adoption. Its own must then fail.
		if event.State != ringkv.WriterLeaseLapsed && event.State != ringkv.WriterAdopted {
			continue
		}
		for item, err := range rescuer.Adopt(ctx, event.Name, event.Epoch) {
			if err != nil {
				return items, err
			}
			items = append(items, item)
		}
		break
	}
	return items, nil
}

func TestOneRescuerAdoptsAllPlayersOfAFailedZone(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, "")
			zone := startProcess(t, []string{runMainVariable + "=", leasedZoneVariable + "=1", clusterVariable + "=" + strings.Join(c.addresses, ",")},
				"-test.run=^TestLeasedZoneProcess$")
			var (
				group  errgroup.Group
				winner atomic.Pointer[[]ringkv.Item]
			)
			waitUntil(t, "a saved round", func() bool { return strings.Contains(zone.stdout.String(), "saved 00000003") })
			for index := range 3 {
				client := c.connectWithTimeout(waitTimeout)
				rescuer, err := client.OpenWriter(t.Context(), fmt.Sprint("rescuer-", index))
				require.NoError(t, err)
				group.Go(func() error {
					items, err := rescueZone(t.Context(), client, rescuer)
					if errors.Is(err, ringkv.ErrFenced) && len(items) == 0 {
						return nil
					}
					if err == nil && !winner.CompareAndSwap(nil, &items) {
						return errors.New("two rescuers have won")
					}
					return err
				})
			}
			zone.sendSignal(signal)
			start := time.Now()
			require.NoError(t, group.Wait())
			t.Logf("adopted after %v", time.Since(start))
			if signal == syscall.SIGSTOP {
				zone.sendSignal(syscall.SIGCONT)
				waitUntil(t, "the zone to learn that it is fenced", func() bool { return strings.Contains(zone.stdout.String(), "fenced") })
			}

			output := zone.stdout.String()
			lastSaved := output[strings.LastIndex(output, "saved ")+len("saved "):][:8]
			require.NotNil(t, winner.Load())
			require.Len(t, *winner.Load(), playerCount)
			stored := c.readAll()
			for index, item := range *winner.Load() {
				require.Equal(t, getPlayerKey(index), item.Key)
				require.GreaterOrEqual(t, string(item.Value), lastSaved)
				require.ElementsMatch(t, []string{string(item.Value), item.Owner}, stored[item.Key])
			}
		})
	}
}
