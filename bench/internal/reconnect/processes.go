package reconnect

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv"
)

// assignment is the request to one process, which answers each with an outcome. The first starts its clients.
type assignment struct {
	Addresses       []string
	CredentialsFile string
	ClientIndexes   []int
	Keys            keySet
	Timeout         time.Duration
}

// outcome sums what the clients saw in one phase.
type outcome struct {
	CurrentClientCount int    `json:"current_clients"`
	ConnectionCount    int    `json:"connections"`
	FailedCallCount    int    `json:"failed_calls"`
	WrongValueCount    int    `json:"wrong_values"`
	ReceivedBytes      uint64 `json:"received_bytes"`
	SourceChangeCount  uint64 `json:"source_changes"`
	FirstError         string `json:"first_error,omitempty"`
	// EndedAt is when the last client became current or timed out.
	EndedAt time.Time `json:"ended_at"`
}

func (o *outcome) add(other outcome) {
	o.CurrentClientCount += other.CurrentClientCount
	o.ConnectionCount += other.ConnectionCount
	o.FailedCallCount += other.FailedCallCount
	o.WrongValueCount += other.WrongValueCount
	o.ReceivedBytes += other.ReceivedBytes
	o.SourceChangeCount += other.SourceChangeCount
	if o.FirstError = cmp.Or(o.FirstError, other.FirstError); other.EndedAt.After(o.EndedAt) {
		o.EndedAt = other.EndedAt
	}
}

type clientProcess struct {
	command    *exec.Cmd
	input      io.WriteCloser
	output     *json.Decoder
	assignment assignment
}

type clientProcesses []*clientProcess

// startClientProcesses also returns the processes that it started before an error.
func startClientProcesses(ctx context.Context, o *options, config ringkv.Config) (processes clientProcesses, _ error) {
	for processIndex := range o.processCount {
		process := &clientProcess{
			command:    exec.CommandContext(ctx, "/proc/self/exe", "reconnect", "clients"),
			assignment: assignment{Addresses: config.Addresses, CredentialsFile: config.CredentialsFile, Keys: o.keys, Timeout: o.timeout},
		}
		for index := processIndex; index < o.clientCount; index += o.processCount {
			process.assignment.ClientIndexes = append(process.assignment.ClientIndexes, index)
		}
		output, err := process.command.StdoutPipe()
		if err != nil {
			return processes, err
		}
		if process.input, err = process.command.StdinPipe(); err != nil {
			return processes, err
		}
		process.command.Stderr, process.output = os.Stderr, json.NewDecoder(output)
		if err := process.command.Start(); err != nil {
			return processes, err
		}
		processes = append(processes, process)
	}
	return processes, nil
}

func (p clientProcesses) runPhase() (total outcome, _ error) {
	for _, process := range p {
		if err := json.NewEncoder(process.input).Encode(process.assignment); err != nil {
			return total, err
		}
	}
	for _, process := range p {
		var partial outcome
		if err := process.output.Decode(&partial); err != nil {
			return total, fmt.Errorf("read the outcome of a client process: %w", err)
		}
		total.add(partial)
	}
	return total, nil
}

func (p clientProcesses) close() {
	for _, process := range p {
		_ = process.command.Process.Kill() // It fails only for a process that has ended.
		_ = process.command.Wait()
	}
}

// newClientsCommand returns the command of a clientProcess, which ends with its input.
func newClientsCommand() *cobra.Command {
	return &cobra.Command{Use: "clients", Hidden: true, RunE: func(command *cobra.Command, _ []string) error {
		var zones []zone
		for input := json.NewDecoder(os.Stdin); input.More(); {
			var assigned assignment
			if err := input.Decode(&assigned); err != nil {
				return err
			}
			if zones == nil {
				zones = make([]zone, len(assigned.ClientIndexes))
			}
			if err := json.NewEncoder(os.Stdout).Encode(runZones(command.Context(), &assigned, zones)); err != nil {
				return err
			}
		}
		return nil
	}}
}
