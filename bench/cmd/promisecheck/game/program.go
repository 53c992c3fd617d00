package game

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	tickInterval  = 25 * time.Millisecond
	leaseDuration = 3 * time.Second
	// callTimeout bounds a blocking call, so that a program sees new instructions during an outage.
	callTimeout = 3 * time.Second

	instructionsFile = "instructions.json"
	completionFile   = "completed-sequence"
	// SavedEntriesFile, in a zone's directory, has a line "ADDRESS ID" for each ledger entry whose commit was reported as saved.
	SavedEntriesFile = "saved-entries.txt"
)

// The kinds of programs. All but the shop are zones.
const (
	KindShop    = "shop"
	KindGo      = "go"
	KindC       = "c"
	KindGoRedis = "go-redis"
	KindIORedis = "ioredis"
	KindRedisPy = "redis-py"
)

// Config describes one program, which exchanges files with the run in its working directory.
type Config struct {
	Kind, WriterName string
	Seed             uint64
	Client           ringkv.Config
	// SocketPath is that of the zone's agent or library_host.
	SocketPath string
}

// Instructions are what the operator asks of a program. It completes each Sequence once, and again after a restart.
type Instructions struct {
	Sequence int
	// IsDraining starts no trade, order or logout, and logs every available player in.
	IsDraining bool
	// BannedAddress, unless empty, is a player to log out, and to keep out.
	BannedAddress string
	// IsRescan repeats the scan of the zone's keys beside its ticks.
	IsRescan bool
	// AdoptedName, unless empty, is a dead zone to adopt.
	AdoptedName  string
	AdoptedEpoch uint64
}

// WriteInstructions replaces the instructions of the program that runs in directory.
func WriteInstructions(directory string, instructions Instructions) error {
	return replaceFile(filepath.Join(directory, instructionsFile), encodeJSON(instructions))
}

// CheckCompletion returns an error unless the program that runs in directory has completed sequence.
func CheckCompletion(directory string, sequence int) error {
	completed, err := os.ReadFile(filepath.Join(directory, completionFile))
	if err == nil && string(completed) != strconv.Itoa(sequence) {
		return fmt.Errorf("%s has completed the instructions %s, expected %d", filepath.Base(directory), completed, sequence)
	}
	return err
}

func replaceFile(path string, content []byte) error {
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// program is a zone or the shop. Its methods log the errors of ringkv, and are repeated.
type program interface {
	// followInstructions reports whether instructions are complete.
	followInstructions(instructions Instructions) bool
	runTick(instructions Instructions)
	close()
}

// RunProgram runs until SIGTERM, or until the program's own files fail.
func RunProgram(config Config) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	p, err := newProgram(ctx, config)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer p.close()
	for completedSequence := 0; clock.Sleep(ctx, tickInterval) == nil; {
		var instructions Instructions
		encoded, err := os.ReadFile(instructionsFile)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(encoded, &instructions); err != nil {
			return err
		}
		if instructions.Sequence != completedSequence && p.followInstructions(instructions) {
			completedSequence = instructions.Sequence
			if err := replaceFile(completionFile, []byte(strconv.Itoa(completedSequence))); err != nil {
				return err
			}
		}
		p.runTick(instructions)
	}
	return nil
}

func newProgram(ctx context.Context, config Config) (program, error) {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	if config.SocketPath != "" {
		store, err := newRedisStore(config)
		if err != nil {
			return nil, err
		}
		return newZone(store, random)
	}
	client, err := ringkv.Connect(ctx, config.Client)
	for ; isFailure("connect", err); client, err = ringkv.Connect(ctx, config.Client) {
		if err := clock.Sleep(ctx, tickInterval); err != nil {
			return nil, err
		}
	}
	if config.Kind == KindShop {
		return &shop{client, random}, nil
	}
	return newZone(&goStore{client: client, name: config.WriterName}, random)
}

// isFailure logs err, unless that is nil.
func isFailure(operation string, err error) bool {
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s %s: %v\n", time.Now().Format(time.StampMilli), operation, err)
	}
	return err != nil
}
