package server

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// All processes of a Linux machine share one wall clock, and Go programs do not
// read it through libc. So a program whose clock must jump is built with a time
// package that adds an offset, which it maps from the file that clockVariable names.
const (
	clockVariable = "RINGKV_BENCH_CLOCK_FILE"
	clockRead     = "sec, nsec, mono := runtimeNow()"
	clockSource   = `package time

import (
	"syscall"
	"unsafe"
)

var wallOffset = mapWallOffset()

func mapWallOffset() *int64 {
	path, isSet := syscall.Getenv("` + clockVariable + `")
	if !isSet {
		return nil
	}
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	data, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&data[0]))
}

func readShiftedClock() (int64, int32, int64) {
	seconds, nanoseconds, monotonic := runtimeNow()
	if wallOffset == nil {
		return seconds, nanoseconds, monotonic
	}
	wall := seconds*1e9 + int64(nanoseconds) + *wallOffset
	return wall / 1e9, int32(wall % 1e9), monotonic
}
`
)

// WriteClockOverlay writes, in directory, the file for "go build -overlay" that
// makes ShiftClock work, and returns its path.
func WriteClockOverlay(goRoot, directory string) (string, error) {
	originalPath := filepath.Join(goRoot, "src", "time", "time.go")
	original, err := os.ReadFile(originalPath)
	if err != nil {
		return "", err
	}
	if !bytes.Contains(original, []byte(clockRead)) {
		return "", fmt.Errorf("%s does not contain %q", originalPath, clockRead)
	}
	patchedPath, addedPath := filepath.Join(directory, "time.go"), filepath.Join(directory, "offset.go")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		originalPath: patchedPath, filepath.Join(filepath.Dir(originalPath), "offset.go"): addedPath,
	}})
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, errors.Join(err,
		os.WriteFile(patchedPath, bytes.ReplaceAll(original, []byte(clockRead), []byte("sec, nsec, mono := readShiftedClock()")), 0o600),
		os.WriteFile(addedPath, []byte(clockSource), 0o600),
		os.WriteFile(overlayPath, overlay, 0o600))
}

// CanShiftClock reports whether the executable of the process was built with WriteClockOverlay.
func (p *Process) CanShiftClock() bool {
	executable, err := os.ReadFile(p.Command[0])
	return err == nil && bytes.Contains(executable, []byte(clockVariable))
}

func (p *Process) getClockPath() string { return p.Directory + ".clock" }

// ShiftClock adds offset to the wall clock of the process, in this and later runs of it.
func (p *Process) ShiftClock(offset time.Duration) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	file, err := os.OpenFile(p.getClockPath(), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	p.clockOffset += offset
	return errors.Join(binary.Write(file, binary.NativeEndian, p.clockOffset), file.Close())
}
