package server

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	loopDeviceMajor = 7
	unmountTimeout  = 10 * time.Second
	// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH in linux/ext4.h.
	shutdownRequest      = 0x8004587d
	shutdownWithoutFlush = 2
)

// volume is an ext4 file system on a loop device, mounted in the private mount
// namespace of the run. Its page cache can be discarded without affecting other files.
type volume struct {
	imagePath, mountPath string
	byteCount            int64
	isDirect             bool
	// slowImage is nil if the loop device uses imagePath directly.
	slowImage *slowImage
}

func createVolume(mountPath string, config *GroupConfig) (v *volume, err error) {
	volumeBytes := cmp.Or(config.VolumeBytes, 64<<30)
	v = &volume{imagePath: mountPath + ".image", mountPath: mountPath, byteCount: volumeBytes, isDirect: config.HasDirectVolumes}
	if err := errors.Join(os.WriteFile(v.imagePath, nil, 0o600), os.Truncate(v.imagePath, volumeBytes)); err != nil {
		return nil, err
	}
	if err := runCommand("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", v.imagePath); err != nil {
		return nil, err
	}
	if v.isDirect {
		if err := runCommand("fallocate", "--length", fmt.Sprint(volumeBytes), v.imagePath); err != nil {
			return nil, err
		}
	}
	if config.HasSlowVolumes {
		if v.slowImage, err = mountSlowImage(v.imagePath, volumeBytes); err != nil {
			return nil, err
		}
	}
	return v, v.mount()
}

func (v *volume) mount() error {
	source := v.imagePath
	if v.slowImage != nil {
		source = v.slowImage.path
	}
	if err := runCommand("mount", "-t", "ext4", "-o", "loop,noinit_itable", source, v.mountPath); err != nil || !v.isDirect {
		return err
	}
	var mounted unix.Stat_t
	if err := unix.Stat(v.mountPath, &mounted); err != nil {
		return err
	}
	return runCommand("losetup", "--direct-io=on", fmt.Sprint("/dev/loop", unix.Minor(mounted.Dev)))
}

// discardUnsyncedWrites stops all I/O of the file system without writing back its data or journal.
func (v *volume) discardUnsyncedWrites() error {
	directory, err := os.Open(v.mountPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	// The request acts on whichever file system holds the directory, so require
	// that it is this volume and not the one that holds the image.
	var mounted, image unix.Stat_t
	if err := errors.Join(unix.Fstat(int(directory.Fd()), &mounted), unix.Stat(v.imagePath, &image)); err != nil {
		return err
	}
	if mounted.Dev == image.Dev || unix.Major(mounted.Dev) != loopDeviceMajor {
		return fmt.Errorf("%s is not a mount of %s", v.mountPath, v.imagePath)
	}
	return unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, shutdownWithoutFlush)
}

// unmount waits for the children of a killed server, which close their files after it has ended.
func (v *volume) unmount() error {
	deadline := time.Now().Add(unmountTimeout)
	for ; ; time.Sleep(10 * time.Millisecond) {
		if err := runCommand("umount", v.mountPath); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (v *volume) remount() error {
	if err := v.unmount(); err != nil {
		return err
	}
	return v.mount()
}

func (v *volume) destroy() error {
	err := v.unmount()
	if v.slowImage != nil {
		err = errors.Join(err, v.slowImage.unmount())
	}
	return errors.Join(err, os.Remove(v.imagePath))
}

// FreezeDisk blocks every write to the node's volume until thaw is called.
func (p *Process) FreezeDisk() (thaw func() error, err error) {
	return func() error { return runCommand("fsfreeze", "--unfreeze", p.volume.mountPath) }, runCommand("fsfreeze", "--freeze", p.volume.mountPath)
}

// FillDisk takes the free space of the node's volume until free is called. It writes no data to the image.
func (p *Process) FillDisk() (free func() error, err error) {
	file, err := os.Create(filepath.Join(p.volume.mountPath, "filler"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The file keeps the blocks that it got before the error.
	if err = unix.Fallocate(int(file.Fd()), 0, 0, p.volume.byteCount); errors.Is(err, unix.ENOSPC) {
		err = nil
	}
	return func() error { return os.Remove(file.Name()) }, err
}
