package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestRepeatedWriteSavesNoEffectOfAFailedTransaction(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	zone := connectRedis(t, redis.Options{Addr: address})
	for index, save := range []string{
		"SET $ 110", "SETEX $ 1000 110", "MSET $/other 1 $ 110", "SET $ 110 GET", "INCRBY $ 10", "DEL other $", "RKV.RELEASE $ 110", "MULTI; SET $ 110; EXEC", "SET $ 110; SET $ 120",
	} {
		for _, failure := range []string{"send", "acknowledgement", "lost-acknowledgement"} {
			key, source := fmt.Sprintf("{%d-%s}", index, failure), connectRaw(t, address)
			source.requireReplyLine("SET "+key+" 100", "+OK")
			mail := "RKV.SEND {payee} 1 10"
			if failure != "send" {
				requireReply(t, zone, "OK", "RKV.SEND", key, "gift", "10")
				requireReply(t, zone, "OK", "RKV.SUBSCRIBE", key)
				mail = fmt.Sprint("RKV.ACK ", key, " ", newReceiver(t, zone).requireMessage(key, "gift", "10"))
			}
			if failure != "lost-acknowledgement" {
				source.requireLastLine("MULTI; SET "+key+" 110; "+mail+"; EXEC", "-ERR .* needs RKV.AFTER")
			}
			// The client loses the replies on two connections.
			repeated := strings.ReplaceAll(save+"; RKV.ACQUIRE $; RKV.UNSUBSCRIBE $; RKV.ACQUIRE $", "$", key)
			for range 3 {
				source.runCommands(repeated)
				source = connectRaw(t, address)
			}
			require.Equal(t, "100", acquireValue(t, zone, key), repeated)
			requireReply(t, zone, "OK", "SET", key, "110")
			source.requireReplyLine("SET "+key+" 110", "+OK")
		}
	}
}

func TestAcquisitionAllowsEveryWriteThatIsNoRepetition(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	source, other := connectRaw(t, address), connectRaw(t, address)
	refuseSave := func(key string) {
		source.requireLastLine(fmt.Sprintf("SET %s 100; MULTI; SET %[1]s 90; RKV.SEND {payee} 1 10; EXEC; SET %[1]s 90", key), "-NOTOWNER")
	}
	refuseSave("{same}")
	source.runCommands("RKV.ACQUIRE {same}")
	source.requireReplyLine("SET {same} 90", "+OK")

	refuseSave("{saved}")
	source.runCommands("RKV.ACQUIRE {saved}")
	other.requireReplyLine("SET {saved} 100", "+OK")
	other.requireReplyLine("SET {saved} 90", "+OK")

	refuseSave("{separate}")
	connectRaw(t, address).runCommands("RKV.ACQUIRE {separate}")
	other.requireReplyLine("SET {separate} 90", "+OK")

	// Only the transaction has written this value, and a barrier keeps out its repetition.
	source.requireLastLine(formatTrade("{duplicate}", 90, source.getBarrier()), "+OK")
	source.requireLastLine(formatTrade("{duplicate}", 90, source.getBarrier()), "-EXISTS")
	source.runCommands("RKV.ACQUIRE {duplicate}")
	other.requireReplyLine("SET {duplicate} 90", "+OK")

	// This refusal has no block as its cause.
	source.requireLastLine("RKV.RELEASE {released} 100; SET {released} 90", "-NOTOWNER")
	source.runCommands("RKV.ACQUIRE {released}")
	other.requireReplyLine("SET {released} 90", "+OK")
}

func TestRestartSavesNoEffectOfAFailedTransaction(t *testing.T) {
	t.Parallel()
	for _, isCrash := range []bool{false, true} {
		config := newZoneConfig(t)
		running := launchAgent(t, config)
		source := connectRaw(t, running.address)
		restart := func() {
			if isCrash {
				config.StateDirectory = copyStateDirectory(t, config.StateDirectory)
			}
			running.stop()
			running = launchAgent(t, config)
			source = connectRaw(t, running.address)
		}
		keys := []string{"{refused}", "{aborted}", "{duplicate}", "{acquired}", "{received}"}
		for _, key := range keys {
			source.requireReplyLine("SET "+key+" 100", "+OK")
		}
		source.requireLastLine("MULTI; SET {refused} 90; RKV.SEND {payee} 1 10; EXEC", "-ERR")
		source.requireLastLine("MULTI; SET {aborted} 90; RKV.SEND {payee} * 10; DISCARD", "+OK")
		source.requireLastLine(formatTrade("{duplicate}", 100, source.getBarrier()), "+OK")
		source.requireLastLine(formatTrade("{duplicate}", 100, source.getBarrier()), "-EXISTS")
		source.runCommands("MULTI; SET {acquired} 90; RKV.SEND {payee} 1 10; EXEC; SET {acquired} 90; RKV.ACQUIRE {acquired}")
		zone := connectRedis(t, redis.Options{Addr: running.address})
		source.requireLastLine("RKV.SEND {received} gift 10; RKV.SUBSCRIBE {received}", "+OK")
		newReceiver(t, zone).requireMessage("{received}", "gift", "10")
		source.runCommands("SET {received} 90; RKV.ACQUIRE {received}; RKV.UNSUBSCRIBE {received}")
		source.requireLastLine(formatTrade("{saved}", 90, source.getBarrier()), "+OK")
		for range 2 {
			restart()
			for _, key := range keys {
				source.requireReplyLine("SET "+key+" 90", "-NOTOWNER")
				require.Equal(t, "100", source.runCommands("RKV.ACQUIRE " + key)[2], key)
			}
		}
		for _, key := range keys {
			source.requireReplyLine("SET "+key+" 90", "+OK")
		}
		// A clean stop keeps no block that has ended.
		if !isCrash {
			restart()
			for _, key := range append(keys, "{saved}") {
				source.requireReplyLine("SET "+key+" 80", "+OK")
			}
		}
		running.stop()
	}
}

func TestTransactionIsRefusedWhileTheStateDirectoryCannotStoreItsKeys(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	running := launchAgent(t, config)
	source := connectRaw(t, running.address)
	epochPaths, err := filepath.Glob(filepath.Join(config.StateDirectory, "*.json"))
	require.NoError(t, err)
	require.Len(t, epochPaths, 1)
	// A directory at the file's path fails each write, also for root.
	blockPath := strings.TrimSuffix(epochPaths[0], ".json") + ".blocks"
	require.NoError(t, os.Mkdir(blockPath, 0o700))
	for _, key := range []string{"{acquired}", "{blocked}"} {
		source.requireReplyLine("SET "+key+" 100", "+OK")
		source.requireLastLine(formatTrade(key, 90, source.getBarrier()), "-UNAVAILABLE --state-dir")
		source.requireReplyLine("SET "+key+" 90", "-NOTOWNER")
	}
	require.Equal(t, "100", source.runCommands("RKV.ACQUIRE {acquired}")[2])
	require.NoError(t, os.Remove(blockPath))
	running.stop()
	source = connectRaw(t, startAgent(t, config))
	source.requireReplyLine("SET {blocked} 90", "-NOTOWNER")
	require.Equal(t, "100", source.runCommands("RKV.ACQUIRE {blocked}")[2])
	source.requireLastLine(formatTrade("{blocked}", 90, source.getBarrier()), "+OK")
}
