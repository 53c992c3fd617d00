package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// RunCommand runs program until it exits, and returns its standard output, also after a failure.
// An error names the program and its first argument, and has its standard error and the start of that output.
func RunCommand(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	var standardError bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%s %s: %w: %s %.20000s", filepath.Base(program), arguments[0], err, bytes.TrimSpace(standardError.Bytes()), output)
	}
	return output, nil
}
