// Command ringkv-mutate builds the simulator once for each deliberate protocol bug,
// and runs seeds until one fails, or else the directed tests. It exits 1 if a bug is
// not caught.
//
// Run it from the repository root. It changes no file there: each bug is a source
// replacement that is applied with go build -overlay.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

type runner struct {
	directory              string
	seedCount, workerCount int
}

func main() {
	var r runner
	flag.IntVar(&r.seedCount, "seeds", 50_000, "seeds to try for each bug")
	flag.IntVar(&r.workerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run at once")
	pattern := flag.String("run", "", "run only the bugs whose name matches this regular expression")
	flag.Parse()
	if err := r.runMutations(*pattern); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (r *runner) runMutations(pattern string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	filter, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	if r.directory, err = os.MkdirTemp("", "ringkv-mutate-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.directory)) }()

	caughtCount, totalCount := 0, 0
	for _, bug := range slices.Concat(mutations, commitMutations, ownershipMutations, archiveMutations, standbyMutations, deltaMutations, relayMutations, routerMutations, messageMutations) {
		if !filter.MatchString(bug.name) || ctx.Err() != nil {
			continue
		}
		totalCount++
		if failure, err := r.findFailure(ctx, bug); err != nil {
			fmt.Printf("NOT CAUGHT %s: %v\n", bug.name, err)
		} else {
			caughtCount++
			fmt.Printf("caught     %-38s %.110s\n", bug.name, failure)
		}
	}
	fmt.Printf("%d of %d bugs caught\n", caughtCount, totalCount)
	if caughtCount < totalCount || totalCount == 0 {
		return errors.New("expected at least one bug, and every bug to be caught")
	}
	return ctx.Err()
}

// findFailure returns the first failure of a seed that passes without bug.
func (r *runner) findFailure(ctx context.Context, bug mutation) (string, error) {
	mutant, err := r.buildSimulator(ctx, "mutant", bug.replacements)
	if err != nil {
		return "", err
	}
	if bug.testPattern != "" {
		return r.findFailingTest(ctx, "-run="+bug.testPattern)
	}
	isBug := func(listed mutation) bool { return listed.name == bug.name }
	deltasFlag, relaysFlag := fmt.Sprint("-deltas=", slices.ContainsFunc(deltaMutations, isBug)), fmt.Sprint("-relays=", slices.ContainsFunc(relayMutations, isBug))
	standbyFlag := fmt.Sprint("-standby=", slices.ContainsFunc(standbyMutations, isBug))
	output, err := runCommand(ctx, mutant, deltasFlag, relaysFlag, standbyFlag, "-max-failures=1", fmt.Sprint("-seeds=", r.seedCount), fmt.Sprint("-workers=", r.workerCount))
	match := regexp.MustCompile(`(?m)^FAIL (seed (\d+): .*)$`).FindStringSubmatch(output)
	if match == nil {
		if err != nil {
			return "", err
		}
		return r.findFailingTest(ctx, "-skip=^TestSeed")
	}
	original, err := r.buildSimulator(ctx, "original", nil)
	if err != nil {
		return "", err
	}
	if _, err := runCommand(ctx, original, deltasFlag, relaysFlag, standbyFlag, "-seeds=1", "-first="+match[2]); err != nil {
		return "", fmt.Errorf("seed %s fails without the bug too", match[2])
	}
	return match[1], nil
}

// findFailingTest runs the directed tests that selectionFlag selects, with the overlay of the last build.
func (r *runner) findFailingTest(ctx context.Context, selectionFlag string) (string, error) {
	output, err := runDirectedTests(ctx, "-overlay", r.getOverlayPath(), selectionFlag)
	match := regexp.MustCompile(`(?m)^--- FAIL: (\w+)`).FindStringSubmatch(output)
	if match == nil {
		if err != nil {
			return "", err
		}
		return "", fmt.Errorf("the directed tests passed with %s", selectionFlag)
	}
	if _, err := runDirectedTests(ctx, "-run=^"+match[1]+"$"); err != nil {
		return "", fmt.Errorf("%s fails without the bug too: %w", match[1], err)
	}
	return match[1], nil
}

func runDirectedTests(ctx context.Context, flags ...string) (string, error) {
	packages := []string{"./internal/testing/sim", "./internal/runtime/clock", "./internal/protocol/record", "./internal/client/conditional", "./internal/client/router", "./internal/client/view/...", "./internal/client/writer/...", "./internal/controller/...", "./internal/node/replica/...", "./internal/node/storage"}
	return runCommand(ctx, "go", slices.Concat([]string{"test"}, flags, packages)...)
}

func (r *runner) getOverlayPath() string { return filepath.Join(r.directory, "overlay.json") }

func (r *runner) buildSimulator(ctx context.Context, name string, replacements []replacement) (path string, err error) {
	overlay := map[string]string{}
	for index, change := range replacements {
		sourcePath := filepath.Join("internal", change.file)
		currentPath, isChanged := overlay[sourcePath]
		if !isChanged {
			currentPath = sourcePath
		}
		source, err := os.ReadFile(currentPath)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), change.original); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q, expected 1; update mutations.go", sourcePath, count, change.original)
		}
		overlay[sourcePath] = filepath.Join(r.directory, fmt.Sprint(index, ".go"))
		if err := os.WriteFile(overlay[sourcePath], []byte(strings.Replace(string(source), change.original, change.mutated, 1)), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	if err != nil {
		return "", err
	}
	path, overlayPath := filepath.Join(r.directory, name), r.getOverlayPath()
	if err := os.WriteFile(overlayPath, encoded, 0o600); err != nil {
		return "", err
	}
	_, err = runCommand(ctx, "go", "build", "-overlay", overlayPath, "-o", path, "./internal/testing/sim/cmd/ringkv-sim")
	return path, err
}

func runCommand(ctx context.Context, name string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %.600s", filepath.Base(name), err, output)
	}
	return string(output), err
}
