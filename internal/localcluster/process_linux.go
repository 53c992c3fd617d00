package localcluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// pauseTimeout allows for a thread that is in a long fsync.
const pauseTimeout = 30 * time.Second

// setChildAttributes keeps terminal signals from a child, and kills it if this process is killed.
func setChildAttributes(attributes *syscall.SysProcAttr) {
	attributes.Setpgid, attributes.Pdeathsig = true, syscall.SIGKILL
}

func signalChild(child *os.Process, signal syscall.Signal) {
	_ = syscall.Kill(-child.Pid, signal) // It fails only for a process that has just ended.
}

// Pause sends SIGSTOP and waits until every thread has stopped. SIGCONT ends the pause.
func (p *Process) Pause() error {
	p.SendSignal(syscall.SIGSTOP)
	for deadline := time.Now().Add(pauseTimeout); p.hasRunningThread(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("process %d has a running thread %v after SIGSTOP", p.GetID(), pauseTimeout)
		}
	}
	return nil
}

func (p *Process) hasRunningThread() bool {
	for _, member := range p.listMembers() {
		threads, _ := procfs.AllThreads(member.PID) // A process that has ended has no thread.
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State != "T" && stat.State != "Z" {
				return true
			}
		}
	}
	return false
}

// listMembers returns the process and the children of its main thread, or none once it has ended.
func (p *Process) listMembers() (members []procfs.Proc) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", p.GetID()))
	for _, field := range append(strings.Fields(string(children)), strconv.Itoa(p.GetID())) {
		id, _ := strconv.Atoi(field)
		if member, err := procfs.NewProc(id); err == nil {
			members = append(members, member)
		}
	}
	return members
}

// GetUsage returns the sum over the process and its children, or zeros once it has ended.
func (p *Process) GetUsage() Usage { return sumUsage(p.listMembers()...) }
