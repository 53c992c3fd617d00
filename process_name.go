package ringkv

import (
	"fmt"
	"os"
	"path/filepath"
)

// getProcessName returns the name under which operators see this process's views, as in "zone@host-7:4242".
func getProcessName() string {
	// A part that is unknown stays empty.
	program, _ := os.Executable()
	host, _ := os.Hostname()
	return fmt.Sprintf("%.40s@%.64s:%d", filepath.Base(program), host, os.Getpid())
}
