package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/bench/internal/tick"
)

func newTickCommand() *cobra.Command {
	var (
		config tick.Config
		output benchmark
	)
	command := &cobra.Command{Use: "tick", Short: "Time a tick of reads from Go, from C, through the agent and from a local Valkey", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.BoolVar(&output.isJSON, "json", false, "print the result as one line of JSON, not indented")
	flags.IntVar(&config.KeyCount, "keys", 2000, "reads in each tick")
	flags.IntVar(&config.ValueBytes, "value-bytes", 3000, "size of each value")
	flags.IntVar(&config.UpdatesPerSecond, "updates", 2000, "updates of those keys in each second")
	flags.IntVar(&config.TickCount, "ticks", 400, "ticks of each interface")
	flags.DurationVar(&config.TickInterval, "interval", 5*time.Millisecond, "pause between two ticks")
	flags.IntVar(&config.ProbeCount, "probes", 1000, "writes that are timed until each interface can read them")
	flags.StringVar(&config.Binary, "binary", "", "ringkv executable `FILE` (default: build it)")
	flags.StringVar(&config.Driver, "driver", "", "compiled internal/tick/driver/driver.c `FILE` (default: build it and the C library)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.ValkeyBinary, err = exec.LookPath("valkey-server"); err != nil {
			fmt.Fprintln(os.Stderr, "valkey-server is not on PATH, so the result has no valkey_ fields")
		}
		if config.Binary != "" {
			if config.Binary, err = filepath.Abs(config.Binary); err != nil {
				return err
			}
		}
		result, err := tick.Run(command.Context(), config)
		if err != nil {
			return err
		}
		return output.printJSON(result)
	}
	return command
}
