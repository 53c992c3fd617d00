package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/archive/archivetest"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
)

const followerLog = "applying the archive"

func startStandby(t *testing.T, nodeCount int, credentialsDirectory string) *testCluster {
	t.Helper()
	c := &testCluster{t: t, addresses: allocateAddresses(nodeCount), credentialsDirectory: credentialsDirectory}
	for _, address := range c.addresses {
		c.addNode(address)
	}
	require.Contains(t, c.run("init", "--standby").requireSuccess(), "formed standby cluster")
	return c
}

func (c *testCluster) startFollower(url string, flags ...string) *process {
	c.t.Helper()
	started := c.run(append([]string{"restore", url, "--follow"}, flags...)...)
	started.waitForLog("follower started")
	return started
}

func (c *testCluster) waitForAppliedCut(sequence uint64) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprint("the standby has cut ", sequence), func() bool { return c.getStatus().Standby.AppliedCut >= sequence })
}

func (c *testCluster) killAll(others ...*process) {
	for _, node := range c.nodes {
		node.kill()
	}
	for _, other := range others {
		other.kill()
	}
}

func scanOwnedKeys(t *testing.T, writer *ringkv.Writer) (keys []string) {
	t.Helper()
	for item, err := range writer.Scan(t.Context(), "") {
		require.NoError(t, err)
		keys = append(keys, item.Key)
	}
	return keys
}

func TestStandbyCopiesEveryKindOfRecordFromABucketAndIsPromoted(t *testing.T) {
	bucket := archivetest.StartMinIO(t)
	bucket.SetEnvironment(t)
	credentials := generateCredentials(t)
	primary, secondary := startCluster(t, 3, credentials), startStandby(t, 4, credentials)
	require.True(t, secondary.getStatus().IsHealthy)
	primary.writeKeys("first", 1000)
	primary.run("put", "--writer", "gone", "released", "1").requireSuccess()
	primary.run("writer", "retire", "gone").requireSuccess()
	expected, worker := primary.readAll(), primary.startWorker(bucket.URL)
	followers := []*process{secondary.startFollower(bucket.URL), secondary.startFollower(bucket.URL)}
	secondary.waitForContents(expected)

	zone, err := primary.connectWithTimeout(waitTimeout).OpenWriter(t.Context(), "zone", ringkv.WithLease(time.Hour))
	require.NoError(t, err)
	var lastVersion ringkv.Version
	putValue := func(key string, value []byte, options ...ringkv.PutOption) {
		lastVersion, err = zone.Put(t.Context(), key, value, options...)
		require.NoError(t, err)
		expected[key] = [2]string{"zone", string(value)}
	}
	large := make([]byte, 4<<20)
	_, _ = rand.Read(large)
	putValue("{large}/1", large)
	putValue("{large}/2", large)
	putValue("compressed", bytes.Repeat([]byte("sword"), 100_000))
	putValue("empty", nil)
	putValue("timed", []byte("1"), ringkv.TTL(time.Hour))
	putValue("ephemeral", []byte("1"))
	putValue("deleted", []byte("1"))
	for index := range 600 {
		zone.PutAsync(fmt.Sprint("{many}/", index), []byte("1"))
		expected[fmt.Sprint("{many}/", index)] = [2]string{"zone", "1"}
	}
	putValue("dead/key", []byte("1"))
	dead := primary.openWriter("dead")
	_, err = dead.Acquire(t.Context(), "dead/key", ringkv.Force())
	require.NoError(t, err)
	expected["dead/key"] = [2]string{"dead", "1"}
	secondary.waitForContents(expected)

	putValue("ephemeral", []byte("2"), ringkv.Ephemeral())
	_, err = zone.Delete(t.Context(), "deleted")
	require.NoError(t, err)
	_, err = zone.Acquire(t.Context(), "absent")
	require.NoError(t, err)
	delete(expected, "ephemeral")
	delete(expected, "deleted")
	_, entries, err := readNewestCut(t.Context(), bucket.URL)
	require.NoError(t, err)
	for _, err := range zone.Adopt(t.Context(), "first", entries["data/1"].Owner.Epoch) {
		require.NoError(t, err)
		break
	}
	putValue("last", []byte("1"))
	waitUntil(t, "the standby has the last write", func() bool { _, exists := secondary.readAll()["last"]; return exists })

	client := secondary.connect()
	_, err = client.OpenWriter(t.Context(), "zone")
	require.ErrorIs(t, err, ringkv.ErrStandby)
	_, err = client.Create(t.Context(), "created", []byte("1"))
	require.ErrorIs(t, err, ringkv.ErrStandby)
	require.ErrorIs(t, client.Send(t.Context(), "player/{alice}/inbox", "gift", []byte("1")), ringkv.ErrStandby)
	secondary.run("put", "--writer", "zone", "key", "value").requireFailure("it is a standby")
	secondary.run("restore", bucket.URL, "--time", "latest").requireFailure("standby")
	secondary.run("writer", "retire", "zone").requireFailure("standby")
	unusedDirectory := t.TempDir()
	secondary.run("archive", "run", unusedDirectory).requireFailure("it is a standby")
	secondary.run("archive", "status", unusedDirectory).requireFailure("there is no archive")
	secondary.run("restore", bucket.URL, "--follow", "--credentials", secondary.getCredentials("writer")).requireFailure(`have role "writer"`)
	secondary.run("promote").requireFailure("the archive still advances")
	require.Contains(t, secondary.run("status").requireSuccess(), "standby of "+bucket.URL+": at cut ")

	primary.killAll(worker.process)
	require.Contains(t, secondary.run("promote").requireSuccess(), "is promoted at cut")
	require.Contains(t, secondary.run("promote").requireSuccess(), "is promoted at cut")
	for _, follower := range followers {
		follower.requireSuccess()
	}
	require.Nil(t, secondary.getStatus("--wait").Standby)
	_, err = client.OpenWriter(t.Context(), "zone", ringkv.IfEpoch(zone.Epoch()))
	require.ErrorIs(t, err, ringkv.ErrFenced)
	_, err = client.OpenWriter(t.Context(), "gone")
	require.ErrorContains(t, err, "retired")
	_, err = client.OpenWriter(t.Context(), record.StandbyWriterName)
	require.Error(t, err)
	unchanged, err := client.Get(t.Context(), "last")
	require.NoError(t, err)
	require.Greater(t, unchanged.Version.Generation, lastVersion.Generation)
	absent, err := client.Get(t.Context(), "absent")
	require.NoError(t, err)
	require.Equal(t, "zone", absent.Owner)
	_, ttl, err := client.GetTTL(t.Context(), "timed")
	require.NoError(t, err)
	require.InDelta(t, time.Hour, ttl, float64(4*waitTimeout))

	// The zone has its own keys and the adopted ones, and can adopt a zone that does not return.
	resumed, ownedKeys := secondary.openSetupWriter("zone"), []string{}
	require.Greater(t, resumed.Epoch(), dead.Epoch())
	require.Empty(t, scanOwnedKeys(t, secondary.openWriter("first")))
	for key, held := range expected {
		if held[0] == "zone" || held[0] == "first" {
			ownedKeys, expected[key] = append(ownedKeys, key), [2]string{"zone", held[1]}
		}
	}
	require.ElementsMatch(t, ownedKeys, scanOwnedKeys(t, resumed))
	for event, err := range client.WatchWriters(t.Context(), "dead") {
		if require.NoError(t, err); event.Name == "dead" {
			for _, err := range resumed.Adopt(t.Context(), event.Name, event.Epoch) {
				require.NoError(t, err)
			}
			break
		}
	}
	expected["dead/key"] = [2]string{"zone", "1"}
	secondary.waitForContents(expected)
	waitUntil(t, "a client that stayed connected can write", func() bool {
		_, err := client.Create(t.Context(), "created", []byte("1"))
		return err == nil
	})
}

// The value of the key is the number of its write, so each read shows which later writes it lacks.
func TestStandbyNeverUnderstatesItsLag(t *testing.T) {
	t.Parallel()
	primary, secondary, url := startCluster(t, 3, ""), startStandby(t, 3, ""), t.TempDir()
	_, relays := secondary.startRelays(1)
	agentAddress := allocateAddresses(1)[0]
	secondary.run("agent", "--listen", agentAddress, "--relays", relays[0]).waitForLog("agent is ready")
	agent, direct := redis.NewClient(&redis.Options{Addr: agentAddress, ReadTimeout: waitTimeout}), secondary.connect()
	defer agent.Close()
	views := []*ringkv.View{watchPrefix(t, direct, "counter"), watchPrefix(t, secondary.connectToRelays(relays, ""), "counter")}
	require.GreaterOrEqual(t, views[0].Lag(), standbylag.Unknown)
	require.GreaterOrEqual(t, getMetric(t, secondary.nodes[0].httpAddress, "ringkv_standby_lag_seconds"), standbylag.Unknown.Seconds())

	zone, saveTimes := primary.openWriter("zone"), []time.Time{{}}
	// checkReads saves one write, and returns the highest lag of any kind of read.
	checkReads := func() (highestLag time.Duration) {
		putValues(t, zone, map[string]string{"counter": strconv.Itoa(len(saveTimes))})
		saveTimes = append(saveTimes, time.Now())
		checkRead := func(read func() ([]byte, time.Duration)) {
			startTime := time.Now()
			value, lag := read()
			if count, _ := strconv.Atoi(string(value)); count+1 < len(saveTimes) {
				require.GreaterOrEqual(t, lag, startTime.Sub(saveTimes[count+1]), "the read has write %d of %d", count, len(saveTimes)-1)
			}
			highestLag = max(highestLag, lag)
		}
		for _, view := range views {
			checkRead(func() ([]byte, time.Duration) { item, _ := view.Get("counter"); return item.Value, item.Lag })
		}
		checkRead(func() ([]byte, time.Duration) {
			item, err := direct.Get(t.Context(), "counter")
			require.NoError(t, err)
			return item.Value, item.Lag
		})
		checkRead(func() ([]byte, time.Duration) {
			fields, err := agent.Do(t.Context(), "RKV.GET", "counter").Slice()
			require.NoError(t, err)
			value, _ := fields[0].(string)
			return []byte(value), time.Duration(fields[len(fields)-1].(int64)) * time.Microsecond
		})
		return highestLag
	}
	awaitCurrentReads := func() {
		startTime := time.Now()
		waitUntil(t, "every read has the writes before this call", func() bool { return checkReads() < time.Since(startTime) })
	}
	checkReadsWhilePaused := func(paused *process) {
		paused.sendSignal(syscall.SIGSTOP)
		for startTime := time.Now(); time.Since(startTime) < 3*time.Second; time.Sleep(pollInterval) {
			checkReads()
		}
		paused.sendSignal(syscall.SIGCONT)
		awaitCurrentReads()
	}
	worker, follower := primary.startWorker(url), secondary.startFollower(url)
	awaitCurrentReads()
	checkReadsWhilePaused(worker.process)
	checkReadsWhilePaused(follower)
	require.Less(t, decodeJSON[itemJSON](t, secondary.run("get", "counter", "--json").requireSuccess()).LagMilliseconds, float64(waitTimeout.Milliseconds()))

	// A node that restarts learns the lag again, although no cut follows.
	worker.kill()
	secondary.nodes[0].kill()
	secondary.startNode(secondary.nodes[0])
	secondary.getStatus("--wait")
	waitUntil(t, "the node knows the lag", func() bool {
		return getMetric(t, secondary.nodes[0].httpAddress, "ringkv_standby_lag_seconds") < waitTimeout.Seconds()
	})
	checkReads()
	follower.kill()
	waitUntil(t, "status warns", func() bool { return strings.Contains(fmt.Sprint(secondary.getStatus().Warnings), "no follower") })
	secondary.run("promote").requireSuccess()
	waitUntil(t, "the view has caught up with the promoted cluster", func() bool { return views[1].Lag() < maxHealthyLag })
}

func TestStandbyUnderFaultsShowsWholeCommitsAndIsPromotedAtACut(t *testing.T) {
	t.Parallel()
	primary, secondary, url := startCluster(t, 3, ""), startStandby(t, 4, ""), t.TempDir()
	address := allocateAddresses(1)[0]
	primary.run("agent", "--listen", address, "--writer", "zone", "--state-dir", t.TempDir()).waitForLog("agent is ready")
	zone := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: waitTimeout, MaxRetries: -1})
	defer zone.Close()
	primary.startWorker(url, "--interval", "5ms")
	followers := []*process{secondary.startFollower(url), secondary.startFollower(url)}

	ctx, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stop()
	reader := secondary.connect()
	for player := range purseCount {
		group.Go(func() { runPlayer(ctx, zone, player) })
		group.Go(func() {
			for lastSent := 0; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				items, err := reader.GetMany(ctx, getPurseKey(player, "gold"), getPurseKey(player, "sent"), getPurseKey(player, "received"))
				if err != nil || !items[0].Found && !items[1].Found && !items[2].Found && lastSent == 0 {
					continue
				}
				var fields [3]int
				for index := range fields {
					fields[index], _ = strconv.Atoi(string(items[index].Value))
				}
				if !assert.Equal(t, startingGold, fields[0]+fields[1]-fields[2], "part of a commit") || !assert.GreaterOrEqual(t, fields[1], lastSent) {
					return
				}
				lastSent = fields[1]
			}
		})
	}
	awaitCuts := func() { secondary.waitForAppliedCut(secondary.getStatus().Standby.AppliedCut + 20) }
	for round := range 4 {
		awaitCuts()
		followers[round%2].sendSignal(syscall.SIGSTOP)
		awaitCuts()
		followers[round%2].sendSignal(syscall.SIGCONT)
		followers[1-round%2].kill()
		followers[1-round%2] = secondary.startFollower(url)
		secondary.nodes[round].kill()
		secondary.startNode(secondary.nodes[round])
		secondary.getStatus("--wait")
	}
	// The first promotion is interrupted at any point. The primary keeps running.
	interrupted := secondary.run("promote", "--force")
	time.Sleep(30 * time.Millisecond)
	interrupted.kill()
	var clusterID, sequence uint64
	_, err := fmt.Sscanf(secondary.run("promote", "--force").requireSuccess(), "cluster %d is promoted at cut %d", &clusterID, &sequence)
	require.NoError(t, err)

	source, err := archive.Open(t.Context(), url)
	require.NoError(t, err)
	state, err := source.OpenState(t.Context(), sequence)
	require.NoError(t, err)
	expected := map[string][2]string{}
	for entry, err := range state.Scan(t.Context(), archive.Selection{}) {
		require.NoError(t, err)
		expected[entry.Key] = [2]string{"zone", string(entry.Value)}
	}
	require.Len(t, expected, 3*purseCount)
	secondary.waitForContents(expected)
	secondary.requireConvergence()
}

func TestLossyRecoveryOfThePrimaryErasesNoStandby(t *testing.T) {
	t.Parallel()
	scripted, kept, accepting := newScriptedArchive(t, 7), startStandby(t, 3, ""), startStandby(t, 3, "")
	scripted.publishCut(newArchiveEntry("kept", "zone", "1"), newArchiveEntry("lost", "zone", "1"))
	follower := kept.startFollower(scripted.url)
	accepting.startFollower(scripted.url).waitForLog(followerLog)
	kept.waitForAppliedCut(1)
	accepting.waitForAppliedCut(1)
	follower.sendSignal(syscall.SIGSTOP)
	scripted.publishCut(newArchiveEntry("kept", "zone", "2"))
	scripted.draft.Incarnation = 9
	scripted.publishCut(archive.Entry{Key: "lost", IsDeleted: true})
	follower.sendSignal(syscall.SIGCONT)
	follower.requireFailure("--incarnation 9")
	kept.run("restore", scripted.url, "--follow", "--incarnation", "8").requireFailure("--incarnation 9")
	promotion := kept.run("promote", "--force")
	require.Contains(t, promotion.requireSuccess(), "at cut 2")
	require.Contains(t, promotion.stderr.String(), "omits the cuts after a recovery")
	kept.waitForContents(map[string][2]string{"kept": {"zone", "2"}, "lost": {"zone", "1"}})

	accepting.startFollower(scripted.url, "--incarnation", "9")
	accepting.waitForContents(map[string][2]string{"kept": {"zone", "2"}})
}

// The delete stands for a key that the recovery has lost. The archive gets it only with the new incarnation.
func TestFollowerStopsAtARecoveryOfItsPrimary(t *testing.T) {
	t.Parallel()
	primary, secondary, url := startCluster(t, 3, ""), startStandby(t, 3, ""), t.TempDir()
	primary.writeKeys("zone", 100)
	primary.requireConvergence()
	expected := primary.readAll()
	primary.startWorker(url)
	follower := secondary.startFollower(url)
	secondary.waitForContents(expected)
	for _, lost := range primary.nodes[1:] {
		lost.kill()
	}
	primary.run(primary.waitForAdvisedCommand()...).requireSuccess()
	for _, lost := range primary.nodes[1:] {
		primary.startOnEmptyDisk(lost)
	}
	primary.run("delete", "--timeout", "1m", "--writer", "zone", "data/1").requireSuccess()
	primary.run("resume").requireSuccess()
	follower.requireFailure("the standby keeps the last cut before that")
	secondary.run("promote", "--force").requireSuccess()
	secondary.waitForContents(expected)
}

func TestStandbyContinuesAfterARecoveryThatLosesNothing(t *testing.T) {
	t.Parallel()
	scripted, secondary := newScriptedArchive(t, 7), startStandby(t, 3, "")
	scripted.publishCut(newArchiveEntry("first", "zone", "1"))
	secondary.startFollower(scripted.url)
	secondary.waitForAppliedCut(1)
	secondary.nodes[2].kill()
	secondary.run("recover", "--lost", secondary.nodes[2].address, "--accept-data-loss", "--save-to", filepath.Join(t.TempDir(), "saved")).requireSuccess()
	secondary.run("resume").requireSuccess()
	scripted.publishCut(newArchiveEntry("second", "zone", "2"))
	secondary.waitForContents(map[string][2]string{"first": {"zone", "1"}, "second": {"zone", "2"}})
	secondary.run("promote", "--force").requireSuccess()
	require.Len(t, scanOwnedKeys(t, secondary.openSetupWriter("zone")), 2)
}

// A named pipe in the place of a manifest holds the first promotion after it has opened its writer.
func TestSecondPromotionWaitsForTheFirstAndContinuesIt(t *testing.T) {
	t.Parallel()
	scripted, secondary := newScriptedArchive(t, 7), startStandby(t, 3, "")
	scripted.publishCut(newArchiveEntry("key", "zone", "1"))
	manifests, err := filepath.Glob(filepath.Join(scripted.url, "runs", "0", "*e"))
	require.NoError(t, err)
	require.Len(t, manifests, 1)
	manifestPath, savedPath := manifests[0], filepath.Join(t.TempDir(), "manifest")
	require.NoError(t, os.Rename(manifestPath, savedPath))
	require.NoError(t, syscall.Mkfifo(manifestPath, 0o600))
	first := secondary.run("promote", scripted.url, "--force")
	var pipe *os.File
	waitUntil(t, "the first promotion reads the manifest", func() bool {
		pipe, err = os.OpenFile(manifestPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	})
	defer pipe.Close()
	require.NoError(t, os.Rename(savedPath, manifestPath))

	second := secondary.run("promote", scripted.url, "--force")
	second.waitForLog("another ringkv promote is running")
	first.kill()
	require.Contains(t, second.requireSuccess(), "at cut 1")
	secondary.waitForContents(map[string][2]string{"key": {"zone", "1"}})
}

func TestExportOfAStandbyGivesAdoptedKeysToTheirAdopter(t *testing.T) {
	t.Parallel()
	scripted, secondary, restored := newScriptedArchive(t, 7), startStandby(t, 3, ""), startCluster(t, 3, "")
	adopted := newArchiveEntry("player/{alice}/gold", "dead", "1")
	scripted.draft.Adoptions = record.Adoptions{{Name: "dead", LastEpoch: adopted.Owner.Epoch, Owner: "zone"}}
	scripted.publishCut(adopted, newArchiveEntry("player/{alice}/sword", "zone", "1"))
	secondary.startFollower(scripted.url)
	secondary.waitForAppliedCut(1)
	path := filepath.Join(t.TempDir(), "backup")
	secondary.run("export", path).requireSuccess()
	restored.run("import", path).requireSuccess()
	require.ElementsMatch(t, []string{"player/{alice}/gold", "player/{alice}/sword"}, scanOwnedKeys(t, restored.openSetupWriter("zone")))
}

func TestExportOfAStandbyIsACutOnlyAfterItsPromotion(t *testing.T) {
	t.Parallel()
	scripted, secondary, path := newScriptedArchive(t, 7), startStandby(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	scripted.publishCut(newArchiveEntry("key", "zone", "1"))
	secondary.startFollower(scripted.url)
	secondary.waitForAppliedCut(1)
	export := secondary.run("export", path)
	export.waitForLog("no consistent cut")
	export.requireSuccess()
	secondary.run("promote", "--force").requireSuccess()
	secondary.getStatus("--wait")
	secondary.run("import", path, "--exact").requireFailure("no consistent cut")
	secondary.run("export", path).requireSuccess()
	secondary.run("import", path, "--exact").requireSuccess()
}

func TestInterruptedFirstCopyContinuesAtItsCut(t *testing.T) {
	t.Parallel()
	scripted, secondary, expected := newScriptedArchive(t, 7), startStandby(t, 3, ""), map[string][2]string{}
	var entries, deletes []archive.Entry
	for index := range 40_000 {
		key := fmt.Sprint("key/", index)
		if entries = append(entries, newArchiveEntry(key, fmt.Sprint("zone-", index%1500), "1")); index%10 == 0 {
			deletes = append(deletes, archive.Entry{Key: key, IsDeleted: true})
		} else {
			expected[key] = [2]string{entries[index].Owner.Name, "1"}
		}
	}
	scripted.publishCut(entries...)
	follower, client := secondary.startFollower(scripted.url), secondary.connect()
	waitUntil(t, "the copy has begun", func() bool {
		for _, err := range client.Scan(t.Context(), "key/1") {
			return err == nil
		}
		return false
	})
	follower.kill()
	if secondary.getStatus().Standby.AppliedCut == 0 {
		secondary.run("promote", "--skip-archive").requireFailure("only a part of cut 1")
	}
	scripted.publishCut(deletes...)
	require.Contains(t, secondary.run("promote", "--force").requireSuccess(), "at cut 2")
	secondary.waitForContents(expected)
	require.Len(t, scanOwnedKeys(t, secondary.openWriter("zone-1499")), 40_000/1500)
}

// The second standby follows a cluster that was promoted, and then recovered.
func TestEpochsAndVersionsRiseThroughPromotionsAndARecovery(t *testing.T) {
	t.Parallel()
	scripted, first, second, url := newScriptedArchive(t, 7), startStandby(t, 3, ""), startStandby(t, 3, ""), t.TempDir()
	scripted.draft.LastWriterEpoch = 9000 << 32
	scripted.publishCut(newArchiveEntry("key", "zone", "0"))
	lastEpoch, lastVersion := scripted.draft.LastWriterEpoch, ringkv.Version{Generation: 1 << 40}
	requireLaterWrite := func(c *testCluster, value string) {
		zone := c.openSetupWriter("zone")
		version, err := zone.Put(t.Context(), "key", []byte(value))
		require.NoError(t, err)
		require.Greater(t, zone.Epoch(), lastEpoch)
		require.Greater(t, version.Generation, lastVersion.Generation)
		require.NoError(t, zone.Close())
		lastEpoch, lastVersion = zone.Epoch(), version
	}
	first.run("promote", scripted.url, "--force").requireSuccess()
	requireLaterWrite(first, "1")
	first.requireConvergence()
	for _, lost := range first.nodes[1:] {
		lost.kill()
	}
	first.run(first.waitForAdvisedCommand()...).requireSuccess()
	for _, lost := range first.nodes[1:] {
		first.startOnEmptyDisk(lost)
	}
	first.run("resume").requireSuccess()
	requireLaterWrite(first, "2")
	first.startWorker(url)
	waitForArchive(t, url, map[string][2]string{"key": {"zone", "2"}})
	second.run("promote", url, "--force").requireSuccess()
	requireLaterWrite(second, "3")
}

func TestStandbyCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	scripted, ordinary, secondary := newScriptedArchive(t, 7), startCluster(t, 3, ""), startStandby(t, 3, "")
	ordinary.run("restore", scripted.url, "--follow").requireFailure("is no standby")
	ordinary.run("promote").requireFailure("is no standby")
	ordinary.run("init", "--standby").requireFailure("which is no standby")
	ordinary.run("put", "--writer", record.StandbyWriterName, "key", "value").requireFailure("invalid")
	secondary.run("init").requireFailure("which is a standby")
	secondary.run("init", "--standby").requireSuccess()
	secondary.run("promote").requireFailure("has followed no archive")
	secondary.run("promote", scripted.url).requireFailure("no cut yet")
	secondary.run("promote", scripted.url, "--force").requireFailure("no cut yet")
	secondary.run("restore", t.TempDir(), "--follow").requireFailure("there is no archive")
	secondary.run("restore", scripted.url, "--follow", "--prefix", "player/").requireFailure("takes no --prefix")
	secondary.run("restore", scripted.url).requireFailure("expected either --time, or --follow")

	follower := secondary.startFollower(scripted.url)
	scripted.publishCut(newArchiveEntry("key", "zone", "1"))
	secondary.waitForAppliedCut(1)
	other := newScriptedArchive(t, 7)
	other.publishCut()
	secondary.run("restore", other.url, "--follow").requireFailure("follows another archive")
	secondary.run("promote", other.url, "--force").requireFailure("follows another archive")
	for _, lost := range secondary.nodes[1:] {
		lost.kill()
	}
	var status string
	waitUntil(t, "status has advice", func() bool {
		status = fmt.Sprint(secondary.getStatus().Problems)
		return strings.Contains(status, "cannot return")
	})
	require.Contains(t, status, "form a new standby")
	require.NotContains(t, status, "--accept-data-loss")
	secondary.run("recover", "--lost", joinAddresses(secondary.nodes[1:]...), "--disks-not-restored").requireFailure("form a new one")
	secondary.run("recover", "--lost", joinAddresses(secondary.nodes[1:]...), "--accept-data-loss", "--save-to", filepath.Join(t.TempDir(), "saved")).requireFailure("form a new one")
	for _, lost := range secondary.nodes[1:] {
		secondary.startNode(lost)
	}
	secondary.getStatus("--wait")

	follower.sendSignal(syscall.SIGTERM)
	follower.requireSuccess()
	require.NoError(t, os.RemoveAll(scripted.url))
	secondary.run("promote").requireFailure("--skip-archive")
	require.Contains(t, secondary.run("promote", "--skip-archive").requireSuccess(), "at cut 1")
	secondary.waitForContents(map[string][2]string{"key": {"zone", "1"}})
	secondary.run("restore", other.url, "--follow").requireFailure("has been promoted")
}
