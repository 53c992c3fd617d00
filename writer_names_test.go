package ringkv_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// cycleLongNames calls use for nameCount new writers, and closes them. A name counts as 1,500 bytes in the controller, since JSON escapes it.
func cycleLongNames(t *testing.T, client *ringkv.Client, nameCount int, use func(*ringkv.Writer) error) {
	var group errgroup.Group
	var lastIndex atomic.Int64
	group.SetLimit(32)
	for range nameCount {
		group.Go(func() error {
			opened, err := client.OpenWriter(newSetupContext(t), fmt.Sprint(strings.Repeat("<", 250), lastIndex.Add(1)))
			if err != nil {
				return err
			}
			defer opened.Close()
			return use(opened)
		})
	}
	require.NoError(t, group.Wait())
}

func TestUnacquiredKeysOutlastLaterAdoptions(t *testing.T) {
	testutil.SkipIfShort(t, "a full table of writer names")
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	_, zone := startWriter(t, config, "zone")
	keys := putKeys(t, zone, "player/", 100)
	_, rescuer := startWriter(t, config, "rescuer")
	requireKeys(t, keys[:1], rescuer.Adopt(t.Context(), "zone", zone.Epoch()), 1)

	// A reply lists all adoptions of its adopter, so a single one would make the test quadratic.
	client, _ := startWriter(t, config, "collector")
	cycleLongNames(t, client, 800, func(target *ringkv.Writer) error {
		collector, err := client.OpenWriter(newSetupContext(t), "collector"+strings.TrimLeft(target.Name(), "<"))
		if err != nil {
			return err
		}
		defer collector.Close()
		_, err = takeKeys(collector.Adopt(t.Context(), target.Name(), target.Epoch()), 0)
		return err
	})
	_, zone = startWriter(t, config, "zone")
	requireKeys(t, nil, zone.Scan(t.Context(), ""), 0)
	_, rescuer = startWriter(t, config, "rescuer")
	requireKeys(t, keys, rescuer.Scan(t.Context(), ""), 0)
}

func TestEvictedNameCanBeRetired(t *testing.T) {
	testutil.SkipIfShort(t, "a full table of writer names")
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	client, zone := startWriter(t, config, "zone", ringkv.WithLease(ringkv.MaxLease))
	putKeys(t, zone, "player/", 1)
	require.NoError(t, zone.Close())
	cycleLongNames(t, client, 11200, func(*ringkv.Writer) error { return nil })
	events, err := client.NewWriterWatch("zone").Poll(t.Context())
	require.NoError(t, err)
	require.Empty(t, events)

	operator := admin.NewClient(config.Addresses, nil)
	defer operator.Close()
	releasedCount, err := operator.RetireWriter(t.Context(), "zone")
	require.NoError(t, err)
	require.EqualValues(t, 1, releasedCount)
	_, err = operator.RetireWriter(t.Context(), "other")
	require.ErrorContains(t, err, "no writer was ever opened")

	_, err = client.NewWriterWatch(strings.Repeat("z", ringkv.MaxWriterNameBytes+1)).Poll(t.Context())
	require.ErrorIs(t, err, ringkv.ErrTooLarge)
}

// The second call has keys that the writer has acquired since, as a voter that is behind would list them.
func TestRepeatedAdoptionOmitsKeysThatTheWriterHas(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	_, zone := startWriter(t, config, "zone")
	keys := putKeys(t, zone, "player/", 100)
	_, rescuer := startWriter(t, config, "rescuer")
	requireKeys(t, keys[:2], rescuer.Adopt(t.Context(), "zone", zone.Epoch()), 2)
	_, err := rescuer.Acquire(t.Context(), keys[99])
	require.NoError(t, err)
	requireKeys(t, keys[2:3], rescuer.Adopt(t.Context(), "zone", zone.Epoch()), 1)
	requireKeys(t, keys[3:99], rescuer.Adopt(t.Context(), "zone", zone.Epoch()), 0)
}
