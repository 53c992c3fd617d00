package runner

import (
	"context"
	"fmt"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

const (
	machineColumns = " busy_cores steal_cores client_cores client_gc_ms read_MiB write_MiB discard_MiB write_ms flush_ms read_ms"
	sectorsPerMiB  = 2048
)

// machineSample is the cumulative use of the CPUs on which the run may execute, and of the disk of its directory.
type machineSample struct {
	busySeconds, stealSeconds float64
	clientCPUTime             time.Duration
	// collectorSeconds is the CPU time of this process's garbage collections, which counts once each has ended.
	collectorSeconds float64
	disk             blockdevice.IOStats
}

// sampleMachine leaves at zero what it cannot read, such as the disk of a tmpfs.
func sampleMachine(directory string) (sample machineSample) {
	sample.clientCPUTime = getProcessCPUTime()
	collector := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(collector)
	sample.collectorSeconds = collector[0].Value.Float64()
	var allowedCPUs unix.CPUSet
	if files, err := procfs.NewDefaultFS(); err == nil && unix.SchedGetaffinity(0, &allowedCPUs) == nil {
		stat, _ := files.Stat()
		for index, cpu := range stat.CPU {
			if allowedCPUs.IsSet(int(index)) {
				sample.busySeconds += sumBusySeconds(cpu)
				sample.stealSeconds += cpu.Steal
			}
		}
	}
	var status unix.Stat_t
	if files, err := blockdevice.NewDefaultFS(); err == nil && unix.Stat(directory, &status) == nil {
		disks, _ := files.ProcDiskstats()
		for _, disk := range disks {
			if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == status.Dev {
				sample.disk = disk.IOStats
			}
		}
	}
	return sample
}

// recordMachineSamples takes one sample at the start of each second of the run, and one at its end.
func (r *runner) recordMachineSamples(ctx context.Context) {
	for at := time.Duration(0); at <= r.Workload.GetDuration() && r.clock.sleepUntil(ctx, at); at += time.Second {
		r.machineSamples = append(r.machineSamples, sampleMachine(r.servers.GetDirectory()))
	}
}

// formatMachineCells returns the cells of machineColumns for second, which are zero without a sample at its end.
func (r *runner) formatMachineCells(second int) string {
	var before, after machineSample
	if second+1 < len(r.machineSamples) {
		before, after = r.machineSamples[second], r.machineSamples[second+1]
	}
	return fmt.Sprintf(" %10.1f %11.1f %12.1f %12.0f %8d %9d %11d %8.2f %8.2f %7.2f",
		after.busySeconds-before.busySeconds, after.stealSeconds-before.stealSeconds, (after.clientCPUTime - before.clientCPUTime).Seconds(),
		1000*(after.collectorSeconds-before.collectorSeconds),
		(after.disk.ReadSectors-before.disk.ReadSectors)/sectorsPerMiB, (after.disk.WriteSectors-before.disk.WriteSectors)/sectorsPerMiB,
		(after.disk.DiscardSectors-before.disk.DiscardSectors)/sectorsPerMiB,
		divideRounded(float64(after.disk.WriteTicks-before.disk.WriteTicks), float64(after.disk.WriteIOs-before.disk.WriteIOs)),
		divideRounded(float64(after.disk.TimeSpentFlushing-before.disk.TimeSpentFlushing), float64(after.disk.FlushRequestsCompleted-before.disk.FlushRequestsCompleted)),
		divideRounded(float64(after.disk.ReadTicks-before.disk.ReadTicks), float64(after.disk.ReadIOs-before.disk.ReadIOs)))
}
