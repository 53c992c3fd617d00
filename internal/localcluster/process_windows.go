package localcluster

import (
	"errors"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// getJob returns a job object whose only handle closes when this process ends, which terminates the job's processes.
var getJob = sync.OnceValues(func() (windows.Handle, error) {
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return 0, os.NewSyscallError("CreateJobObject", err)
	}
	var limits windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION
	limits.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE
	_, err = windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation, uintptr(unsafe.Pointer(&limits)), uint32(unsafe.Sizeof(limits)))
	return job, os.NewSyscallError("SetInformationJobObject", err)
})

// setChildAttributes keeps Ctrl+C from a child, and lets signalChild address it.
func setChildAttributes(attributes *syscall.SysProcAttr) {
	attributes.CreationFlags |= windows.CREATE_NEW_PROCESS_GROUP
}

func startChild(command *exec.Cmd) error {
	job, err := getJob()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	var assignError error
	err = command.Process.WithHandle(func(handle uintptr) { assignError = windows.AssignProcessToJobObject(job, windows.Handle(handle)) })
	if err = errors.Join(err, os.NewSyscallError("AssignProcessToJobObject", assignError)); err != nil {
		return errors.Join(err, command.Process.Kill(), command.Wait())
	}
	return nil
}

// signalChild sends Ctrl+Break, which Go delivers as SIGINT. It terminates child for SIGKILL, or if this process has no console.
func signalChild(child *os.Process, signal syscall.Signal) {
	if signal == syscall.SIGKILL || windows.GenerateConsoleCtrlEvent(windows.CTRL_BREAK_EVENT, uint32(child.Pid)) != nil {
		_ = child.Kill() // It fails only for a process that has just ended.
	}
}

// resume does nothing, because a Process cannot be paused on Windows.
func (*Process) resume() {}
