package tick

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	ringkvtarget "github.com/helmsgate/ringkv/bench/internal/target/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

const (
	nodeCount    = 3
	startTimeout = time.Minute
	// updateSkew is the exponent of the Zipf distribution of the updates.
	updateSkew     = 0.9
	updateInterval = 2 * time.Millisecond
	libraryPackage = "github.com/helmsgate/ringkv/libringkv"
)

//go:embed driver/driver.c
var driverSource []byte

// run holds the servers, and the clients that write to them.
type run struct {
	Config
	servers                   *server.Group
	addresses, keys           []string
	agentSocket, valkeySocket string
	client                    *ringkv.Client
	writer                    *ringkv.Writer
	// valkey is nil without Config.ValkeyBinary.
	valkey valkey.Client
	// value is the last value written. It is random after its header, so compression does not shrink it.
	value        []byte
	lastSequence uint64
}

func (r *run) start(ctx context.Context) error {
	if err := r.buildPrograms(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := r.startRingkv(ctx); err != nil {
		return err
	}
	if r.ValkeyBinary != "" {
		if err := r.startValkey(ctx); err != nil {
			return err
		}
	}
	r.value = make([]byte, r.ValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(r.value) // It never fails.
	for index := range r.KeyCount {
		r.keys = append(r.keys, fmt.Sprintf("player/%08d", index))
		if err := r.writeValues(ctx, index); err != nil {
			return err
		}
	}
	if err := r.writer.Flush(ctx); err != nil {
		return err
	}
	// A new view may lack writes that were saved within its lag, which is under a second.
	time.Sleep(time.Second)
	return nil
}

func (r *run) buildPrograms(ctx context.Context) (err error) {
	directory := r.servers.GetDirectory()
	if r.Binary == "" {
		if r.Binary, err = ringkvtarget.BuildBinary(ctx, directory, false); err != nil {
			return err
		}
	}
	if r.Driver != "" {
		return nil
	}
	sourceDirectory, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", libraryPackage).Output()
	if err != nil {
		return fmt.Errorf("find %s (run inside the repository, or pass --driver): %w", libraryPackage, err)
	}
	library := filepath.Join(directory, "libringkv.so")
	r.Driver = filepath.Join(directory, "driver")
	for _, arguments := range [][]string{
		{"go", "build", "-buildmode=c-shared", "-o", library, "."},
		{"cc", "-O2", "-I.", "-o", r.Driver, "-x", "c", "-", "-x", "none", library},
	} {
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		command.Dir, command.Stdin = strings.TrimSpace(string(sourceDirectory)), bytes.NewReader(driverSource)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%q: %w\n%s", arguments, err, output)
		}
	}
	return nil
}

func (r *run) startRingkv(ctx context.Context) error {
	_, err := ringkvtarget.Start(ctx, target.Config{Workload: &workload.Workload{StorageNodeCount: nodeCount}, Servers: r.servers, Binary: r.Binary})
	if err != nil {
		return err
	}
	for _, node := range r.servers.GetNodes() {
		r.addresses = append(r.addresses, node.Addresses[0])
	}
	if r.client, err = ringkv.Connect(ctx, ringkv.Config{Addresses: r.addresses}); err != nil {
		return err
	}
	if r.writer, err = r.client.OpenWriter(ctx, "tick"); err != nil {
		return err
	}
	r.agentSocket = filepath.Join(r.servers.GetDirectory(), "agent.sock")
	return r.startLocalServer(ctx, "agent", r.agentSocket, r.Binary, "agent", "--cluster", strings.Join(r.addresses, ","), "--listen", "unix:"+r.agentSocket)
}

// startValkey starts a Valkey that stores nothing, as a replica that only serves local reads would.
func (r *run) startValkey(ctx context.Context) (err error) {
	r.valkeySocket = filepath.Join(r.servers.GetDirectory(), "valkey.sock")
	if err := r.startLocalServer(ctx, "valkey", r.valkeySocket, r.ValkeyBinary, "--port", "0", "--unixsocket", r.valkeySocket, "--save", ""); err != nil {
		return err
	}
	options, err := valkey.ParseURL("unix://" + r.valkeySocket)
	if err != nil {
		return err
	}
	options.ForceSingleClient, options.DisableCache = true, true
	connected, err := valkey.NewClient(options)
	if err == nil {
		r.valkey = connected
	}
	return err
}

func (r *run) startLocalServer(ctx context.Context, name, socketPath string, command ...string) error {
	process, err := r.servers.AddAuxiliary(name)
	if err != nil {
		return err
	}
	process.Command = command
	if err := process.Start(); err != nil {
		return err
	}
	return target.RetryUntilSuccess(ctx, 20*time.Millisecond, func() error {
		connection, err := net.Dial("unix", socketPath)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// writeValues gives the keys at indexes new values, in both stores.
func (r *run) writeValues(ctx context.Context, indexes ...int) error {
	var commands valkey.Commands
	for _, index := range indexes {
		r.lastSequence++
		binary.NativeEndian.PutUint64(r.value, uint64(index))
		binary.NativeEndian.PutUint64(r.value[8:], r.lastSequence)
		r.writer.PutAsync(r.keys[index], r.value)
		if r.valkey != nil {
			commands = append(commands, r.valkey.B().Set().Key(r.keys[index]).Value(string(r.value)).Build())
		}
	}
	if len(commands) == 0 {
		return nil
	}
	return r.valkey.DoMulti(ctx, commands...)[len(commands)-1].Error()
}

// updateValues writes Config.UpdatesPerSecond values in an open loop, until ctx ends.
func (r *run) updateValues(ctx context.Context) error {
	random, ranks := rand.New(rand.NewPCG(1, 1)), workload.NewZipf(r.KeyCount, updateSkew)
	for startTime, updateCount := time.Now(), 0; ctx.Err() == nil; time.Sleep(updateInterval) {
		var indexes []int
		for ; float64(updateCount) < time.Since(startTime).Seconds()*float64(r.UpdatesPerSecond); updateCount++ {
			indexes = append(indexes, ranks.DrawRank(random))
		}
		if err := r.writeValues(ctx, indexes...); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// close returns an error if any update failed.
func (r *run) close() (err error) {
	if r.valkey != nil {
		r.valkey.Close()
	}
	if r.client != nil {
		err = r.client.Close()
	}
	return errors.Join(err, r.servers.Close())
}
