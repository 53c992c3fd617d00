package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
)

var giftCount = flag.Int("gifts", 3000, "gifts in TestMessagesAreAppliedOnceThroughKillsMovesAndAdoptions")

const (
	messageZoneVariable = "RINGKV_TEST_MESSAGE_ZONE"
	messagePlayerCount  = 24
)

func formatPlayerKey(index int) string { return fmt.Sprintf("player/{%d}", index%messagePlayerCount) }

// messageSum is the number of some messages, and the sum of their random bodies.
type messageSum struct{ Count, Sum uint64 }

func (s *messageSum) add(other messageSum) { s.Count, s.Sum = s.Count+other.Count, s.Sum+other.Sum }

// messagePlayer is the value of a player.
type messagePlayer struct{ Sent, Received messageSum }

func decodePlayer(value []byte) *messagePlayer {
	player := new(messagePlayer)
	_, _ = binary.Decode(value, binary.BigEndian, player) // An absent key leaves it zero.
	return player
}

// messageZone applies messages to the players in its memory. It learns of a failed commit a tick late.
type messageZone struct {
	*ringkv.Writer
	players map[string]*messagePlayer
}

func (z *messageZone) addPlayer(ctx context.Context, item ringkv.Item, err error) {
	if err == nil && z.Subscribe(ctx, item.Key) == nil {
		z.players[item.Key] = decodePlayer(item.Value)
	}
}

func (z *messageZone) takePlayer(ctx context.Context, key string) {
	delete(z.players, key)
	item, err := z.Acquire(ctx, key, ringkv.Force())
	z.addPlayer(ctx, item, err)
}

// runTick commits each player that has messages, or with sendsTransfers sends one. It returns the commits by player.
func (z *messageZone) runTick(sendsTransfers bool) map[string]*ringkv.Future {
	messages, commits := z.TakeMessages(), map[string]*ringkv.Future{}
	for key, player := range z.players {
		var batch ringkv.Batch
		commit := func() {
			value, _ := binary.Append(nil, binary.BigEndian, player)
			batch.Put(key, value)
			commits[key] = z.CommitAsync(&batch)
			batch.Reset()
		}
		for _, message := range messages {
			if message.Address == key {
				player.Received.add(messageSum{1, binary.BigEndian.Uint64(message.Body)})
				if batch.Ack(message, nil); batch.Len() == 100 {
					commit()
				}
			}
		}
		if body := rand.Uint64(); sendsTransfers && body%2 == 0 {
			player.Sent.add(messageSum{1, body})
			batch.Send(formatPlayerKey(rand.IntN(messagePlayerCount)), binary.BigEndian.AppendUint64(nil, body))
		}
		commit()
	}
	return commits
}

// TestMessageZoneProcess is the child process of the test below.
func TestMessageZoneProcess(t *testing.T) {
	if os.Getenv(messageZoneVariable) == "" {
		t.Skip("runs only as a child process")
	}
	ctx := t.Context()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: strings.Split(os.Getenv(clusterVariable), ",")})
	require.NoError(t, err)
	writer, err := client.OpenWriter(ctx, os.Getenv(messageZoneVariable), ringkv.WithLease(time.Second))
	require.NoError(t, err)
	zone, lapsed := messageZone{writer, map[string]*messagePlayer{}}, make(chan ringkv.WriterEvent)
	go func() {
		for event, err := range client.WatchWriters(ctx, "zone-") {
			if err == nil && event.State == ringkv.WriterLeaseLapsed && event.Name != writer.Name() {
				lapsed <- event
			}
		}
	}()
	for item, err := range writer.Scan(ctx, "") {
		zone.addPlayer(ctx, item, err)
	}
	for previous := map[string]*ringkv.Future{}; writer.Err() == nil; {
		commits := zone.runTick(true)
		for key, commit := range previous {
			if _, err := commit.Wait(ctx); err != nil {
				delete(zone.players, key)
			}
		}
		previous = commits
		select {
		case event := <-lapsed:
			clear(zone.players)
			for item, err := range writer.Adopt(ctx, event.Name, event.Epoch) {
				zone.addPlayer(ctx, item, err)
			}
			fmt.Println("adopted", event.Name)
		case <-time.After(10 * time.Millisecond):
			if rand.IntN(4) == 0 {
				zone.takePlayer(ctx, formatPlayerKey(rand.IntN(messagePlayerCount)))
				fmt.Println("move")
			}
		}
	}
}

// sendGifts sends each gift from two clients, which repeat it after any error.
func (c *testCluster) sendGifts(ctx context.Context) (sent messageSum, wait func() error) {
	var group errgroup.Group
	getBody := func(index int) uint64 { return rand.New(rand.NewPCG(1, uint64(index))).Uint64() }
	for index := range *giftCount {
		sent.add(messageSum{1, getBody(index)})
	}
	for range 2 {
		shop, nextIndex := c.connectWithTimeout(time.Second), new(atomic.Int64)
		for range 8 {
			group.Go(func() error {
				for index := int(nextIndex.Add(1) - 1); index < *giftCount && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					if shop.Send(ctx, formatPlayerKey(index), strconv.Itoa(index), binary.BigEndian.AppendUint64(nil, getBody(index))) == nil {
						index = int(nextIndex.Add(1) - 1)
					}
				}
				return ctx.Err()
			})
		}
	}
	return sent, group.Wait
}

func TestMessagesAreAppliedOnceThroughKillsMovesAndAdoptions(t *testing.T) {
	c, ctx := startCluster(t, 4, ""), t.Context()
	var zones [3]*process
	var started []*process
	startZone := func(index int) {
		environment := []string{runMainVariable + "=", messageZoneVariable + "=zone-" + strconv.Itoa(index), clusterVariable + "=" + strings.Join(c.addresses, ",")}
		zones[index] = startProcess(t, environment, "-test.run=^TestMessageZoneProcess$")
		started = append(started, zones[index])
	}
	countEvents := func(name string) (count int) {
		for _, zone := range started {
			count += strings.Count(zone.stdout.String(), name)
		}
		return count
	}
	// It also restarts the zones that have been fenced.
	waitForEvents := func(name string, count int) {
		startCount := countEvents(name)
		waitUntil(t, "the zones report: "+name, func() bool {
			for index, zone := range zones {
				select {
				case <-zone.Exited():
					startZone(index)
				default:
				}
			}
			return countEvents(name) >= startCount+count
		})
	}
	for index := range zones {
		startZone(index)
	}
	expected, waitForGifts := c.sendGifts(ctx)
	giftError := make(chan error, 1)
	go func() { giftError <- waitForGifts() }()
	random, roundCount := rand.New(rand.NewPCG(1, 2)), 0
	for ; roundCount < 8 || len(giftError) == 0; roundCount++ {
		index, node := random.IntN(len(zones)), c.nodes[random.IntN(len(c.nodes))]
		waitForEvents("move", 10)
		waitUntil(t, "the zone is open", func() bool { waitForEvents("move", 1); return strings.Contains(zones[index].stdout.String(), "move") })
		// A paused process is cut off from all others. A paused zone loses its lease.
		switch roundCount % 4 {
		case 0:
			name := "zone-" + strconv.Itoa(index)
			adoptionCount := countEvents("adopted " + name)
			zones[index].SendSignal(syscall.SIGSTOP)
			waitUntil(t, "an adoption", func() bool {
				waitForEvents("move", 1)
				return countEvents("adopted "+name) > adoptionCount
			})
			zones[index].SendSignal(syscall.SIGCONT)
		case 1:
			node.kill()
		case 2:
			node.sendSignal(syscall.SIGSTOP)
		}
		waitForEvents("move", 1+random.IntN(10))
		zones[index].kill()
		startZone(index)
		if node.SendSignal(syscall.SIGCONT); roundCount%4 == 1 {
			c.startNode(node)
			c.getStatus("--wait")
		}
	}
	require.NoError(t, <-giftError)
	var last messageZone
	for index, zone := range zones {
		zone.kill()
		last = messageZone{c.openSetupWriter("zone-" + strconv.Itoa(index)), map[string]*messagePlayer{}}
	}
	var total messagePlayer
	reader := c.connect()
	waitUntil(t, "every message is applied, and the outboxes are empty", func() bool {
		total = messagePlayer{Sent: expected}
		for index := range messagePlayerCount {
			last.takePlayer(ctx, formatPlayerKey(index))
		}
		for _, player := range last.players {
			total.Sent.add(player.Sent)
			total.Received.add(player.Received)
		}
		last.runTick(false)
		for item, err := range reader.Scan(ctx, "outbox/") {
			t.Logf("waiting for %q of %q: %v", item.Key, item.Owner, err)
			return false
		}
		return len(last.players) == messagePlayerCount && total.Received.Count >= total.Sent.Count && len(last.TakeMessages()) == 0
	})
	require.Equal(t, total.Sent, total.Received)
	t.Logf("%d gifts, %d transfers, %d rounds of faults, %d moves, %d calls of Adopt", expected.Count, total.Sent.Count-expected.Count, roundCount, countEvents("move"), countEvents("adopted"))
}

func TestConditionalWritesAreExactThroughNodeKills(t *testing.T) {
	const clientCount, nameCount = 32, 300
	c, ctx := startCluster(t, 3, ""), t.Context()
	var group errgroup.Group
	var isStopped atomic.Bool
	var incrementCount atomic.Int64
	var winners sync.Map
	for index := range clientCount {
		client := c.connectWithTimeout(waitTimeout)
		group.Go(func() error {
			for nameIndex := 0; !isStopped.Load(); nameIndex++ {
				if _, err := client.Update(ctx, "counter", func(item ringkv.Item) ([]byte, error) {
					count, _ := strconv.Atoi(string(item.Value)) // An absent key counts as zero.
					return strconv.AppendInt(nil, int64(count+1), 10), nil
				}); err != nil {
					return err
				}
				incrementCount.Add(1)
				name, winner := "name/"+strconv.Itoa(nameIndex%nameCount), strconv.Itoa(index)
				_, err := client.Create(ctx, name, []byte(winner))
				if exists, isTaken := errors.AsType[*ringkv.ExistsError](err); isTaken {
					winner = string(exists.Item.Value)
				} else if err != nil {
					return err
				}
				if known, _ := winners.LoadOrStore(name, winner); known != winner {
					return fmt.Errorf("%s has the winners %s and %s", name, known, winner)
				}
			}
			return nil
		})
	}
	waitForIncrements := func() {
		startCount := incrementCount.Load()
		waitUntil(t, "increments", func() bool { return incrementCount.Load() > startCount+4*clientCount })
	}
	for _, node := range slices.Clone(c.nodes) {
		waitForIncrements()
		node.kill()
		waitForIncrements()
		c.startNode(node)
		c.getStatus("--wait")
	}
	isStopped.Store(true)
	require.NoError(t, group.Wait())
	item, err := c.openWriter("checker").Acquire(ctx, "counter")
	require.NoError(t, err)
	require.Equal(t, strconv.FormatInt(incrementCount.Load(), 10), string(item.Value))
	t.Logf("%s increments", item.Value)
}

func TestShopNeedsNoWriterNameAndItsKeysSurviveABackup(t *testing.T) {
	directory, ctx := filepath.Join(t.TempDir(), "secrets"), t.Context()
	startProcess(t, nil, "credentials", "generate", directory).requireSuccess()
	c := startCluster(t, 3, directory)
	connectWith := func(name string, flags ...string) *ringkv.Client {
		c.run(append([]string{"credentials", "issue", "--authority", c.getCredentials("authority"), "--name", name, c.getCredentials(name)}, flags...)...).requireSuccess()
		client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: c.addresses, CredentialsFile: c.getCredentials(name), Timeout: waitTimeout})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, client.Close()) })
		return client
	}
	shop := connectWith("shop", "--role", "writer", "--prefix", "inbox/player/", "--prefix", "name/")
	require.NoError(t, shop.Send(ctx, "player/{bob}", "order", []byte("sword")))
	_, err := shop.Create(ctx, "name/bob", []byte("taken"))
	require.NoError(t, err)
	require.ErrorIs(t, shop.Send(ctx, "guild/{wolves}", "order", nil), ringkv.ErrDenied)
	_, err = shop.Create(ctx, "player/{bob}", nil)
	require.ErrorIs(t, err, ringkv.ErrDenied)
	_, err = shop.OpenWriter(ctx, "zone")
	require.ErrorIs(t, err, ringkv.ErrDenied)
	require.ErrorIs(t, connectWith("viewer", "--role", "read-only").Send(ctx, "player/{bob}", "other", nil), ringkv.ErrDenied)

	zone, err := connectWith("zone", "--role", "writer", "--writer", "zone", "--prefix", "player/", "--prefix", "outbox/").OpenWriter(ctx, "zone")
	require.NoError(t, err)
	var batch ringkv.Batch
	batch.Put("player/{alice}", nil)
	batch.Send("player/{bob}", nil)
	require.ErrorIs(t, zone.Commit(ctx, &batch), ringkv.ErrDenied, "the entry could never leave the outbox")

	path, restored := filepath.Join(t.TempDir(), "backup"), startCluster(t, 3, "")
	c.run("export", path).requireSuccess()
	restored.run("import", path).requireSuccess()
	owner := restored.openSetupWriter("zone")
	name, err := owner.Acquire(ctx, "name/bob")
	require.NoError(t, err)
	require.Equal(t, "taken", string(name.Value))
	_, err = owner.Acquire(ctx, "player/{bob}")
	require.NoError(t, errors.Join(err, owner.Subscribe(ctx, "player/{bob}")))
	messages := owner.TakeMessages()
	require.True(t, len(messages) == 1 && string(messages[0].Body) == "sword", "%+v", messages)
}
