package agent_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/agent"
)

const initialGold, minSavedCount = 1000, 5

// repeatingZone is a program whose client repeats every call without a reply on its next connection, as ioredis does.
// It waits for no reply, and its memory runs ahead of its transactions.
type repeatingZone struct {
	t          *testing.T
	random     *rand.Rand
	config     agent.Config
	running    *runningAgent
	connection *rawConnection
	// calls has those whose replies the client has not read.
	calls   []zoneCall
	barrier string
	players []*zonePlayer
	// tradeCount numbers the messages, and savedCount counts the transactions that got OK.
	tradeCount, savedCount int
}

type zoneCall struct {
	commands    string
	handleReply func(lines []string)
}

type zonePlayer struct {
	key  string
	gold int
	// isLoaded is cleared by a failure, which starts a new loadCount.
	isLoaded                    bool
	loadCount, unansweredTrades int
}

func (z *repeatingZone) addCall(commands string, handleReply func(lines []string)) {
	z.calls = append(z.calls, zoneCall{commands, handleReply})
}

// addWrite makes the zone load player again if commands fail.
func (z *repeatingZone) addWrite(player *zonePlayer, commands string, onReply func(isSaved bool)) {
	loadCount := player.loadCount
	z.addCall(commands, func(lines []string) {
		isSaved := !strings.HasPrefix(lines[len(lines)-1], "-")
		if onReply(isSaved); !isSaved && player.loadCount == loadCount {
			player.isLoaded, player.loadCount = false, loadCount+1
			z.addCall("RKV.ACQUIRE "+player.key, func(lines []string) {
				gold, err := strconv.Atoi(lines[min(2, len(lines)-1)])
				require.NoError(z.t, err, lines)
				player.gold, player.isLoaded = gold, true
			})
		}
	})
}

func (z *repeatingZone) addRandomCall() {
	player := z.players[z.random.IntN(len(z.players))]
	switch choice := z.random.IntN(20); {
	case choice < 6 || !player.isLoaded:
		z.addCall("RKV.BARRIER", func(lines []string) { z.barrier = lines[1] })
	case choice < 14:
		player.gold, player.unansweredTrades, z.tradeCount = player.gold-1, player.unansweredTrades+1, z.tradeCount+1
		trade := fmt.Sprintf("MULTI; SET %s %d; RKV.SEND {payee} %d 1; RKV.AFTER %s; EXEC", player.key, player.gold, z.tradeCount, z.barrier)
		z.addWrite(player, trade, func(isSaved bool) {
			if player.unansweredTrades--; isSaved {
				z.savedCount++
			}
		})
	case player.unansweredTrades > 0:
		// A plain write must not hold the effect of a transaction that may fail.
	case choice == 14:
		z.addCall("RKV.ACQUIRE "+player.key, func([]string) {})
	default:
		forms := []string{"SET %s %d", "SET %s %d KEEPTTL", "MSET %s %d", "RKV.SETASYNC %s %d; GET %[1]s; RKV.BARRIER", "MULTI; SET %s %d; EXEC"}
		z.addWrite(player, fmt.Sprintf(forms[choice-15], player.key, player.gold), func(bool) {})
	}
}

// exchangeCalls runs the first runCount calls at the agent, and gives the client the first readCount replies.
func (z *repeatingZone) exchangeCalls(runCount, readCount int) {
	var commands []string
	for _, call := range z.calls[:runCount] {
		commands = append(commands, call.commands, "ECHO next")
	}
	replies := strings.Split(strings.Join(z.connection.runCommands(strings.Join(commands, "; ")), "\n"), "\n$4\nnext")
	for _, reply := range replies[:readCount] {
		call := z.calls[0]
		z.calls = z.calls[1:]
		call.handleReply(strings.Split(strings.TrimPrefix(reply, "\n"), "\n"))
	}
}

// resetConnection cuts the requests at any byte, and the replies at any call.
func (z *repeatingZone) resetConnection() {
	runCount := z.random.IntN(len(z.calls) + 1)
	var partial string
	if runCount < len(z.calls) {
		partial = strings.ReplaceAll(z.calls[runCount].commands, "; ", "\r\n") + "\r\n"
		partial = partial[:z.random.IntN(len(partial))]
	}
	z.exchangeCalls(runCount, z.random.IntN(runCount+1)*z.random.IntN(2))
	z.connection.send(partial)
	// ioredis fails a transaction whose first reply it has read, and repeats the later calls.
	if len(z.calls) > 0 && strings.HasPrefix(z.calls[0].commands, "MULTI") && z.random.IntN(2) == 0 {
		dropped := z.calls[0]
		z.calls = z.calls[1:]
		dropped.handleReply([]string{"-aborted"})
	}
	// Otherwise only the client sees the reset.
	if z.random.IntN(2) == 0 {
		require.NoError(z.t, z.connection.CloseWrite())
		_, err := io.Copy(io.Discard, z.connection.reader)
		require.NoError(z.t, err)
	}
	if choice := z.random.IntN(12); choice < 2 {
		z.flushWrites()
		if choice == 0 {
			// The next agent finds the files of a crash.
			z.config.StateDirectory = copyStateDirectory(z.t, z.config.StateDirectory)
		}
		z.running.stop()
		z.running = launchAgent(z.t, z.config)
	}
	z.connection = connectRaw(z.t, z.running.address)
}

// flushWrites keeps the agent's stop from returning the failure of an RKV.SETASYNC.
func (z *repeatingZone) flushWrites() {
	source := connectRaw(z.t, z.running.address)
	logID, _, _ := strings.Cut(source.runCommands("RKV.MARK")[1], "-")
	source.runCommands("RKV.FLUSH " + logID + "-0")
}

func TestRandomResetsAndRepetitionsConserveGold(t *testing.T) {
	t.Parallel()
	config, seedCount := newZoneConfig(t), 4
	if testing.Short() {
		seedCount = 1
	}
	for seed := range seedCount {
		config.WriterName, config.StateDirectory = fmt.Sprint("zone-", seed), t.TempDir()
		z := &repeatingZone{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), config: config, running: launchAgent(t, config)}
		z.connection = connectRaw(t, z.running.address)
		for index := range 3 {
			z.players = append(z.players, &zonePlayer{key: fmt.Sprintf("{%d-%d}", seed, index), gold: initialGold, isLoaded: true})
			z.connection.requireReplyLine(fmt.Sprint("SET ", z.players[index].key, " ", initialGold), "+OK")
		}
		z.barrier = z.connection.getBarrier()
		// Most trades meet a reset, so the faults go on until enough are confirmed.
		for round := 0; round < 50 || z.savedCount < minSavedCount && round < 250; round++ {
			for range z.random.IntN(8) {
				z.addRandomCall()
			}
			if z.random.IntN(2) == 0 {
				z.resetConnection()
			} else {
				z.exchangeCalls(len(z.calls), len(z.calls))
			}
		}
		for len(z.calls) > 0 {
			z.exchangeCalls(len(z.calls), len(z.calls))
		}
		zone := connectRedis(t, redis.Options{Addr: z.running.address})
		for _, player := range z.players {
			gold := acquireValue(t, zone, player.key)
			require.Equal(t, strconv.Itoa(initialGold-countSentMessages(t, zone, player.key)), gold, "the gold of %s", player.key)
		}
		require.GreaterOrEqual(t, z.savedCount, minSavedCount, "the confirmed trades of seed %d", seed)
		z.flushWrites()
		z.running.stop()
	}
}
