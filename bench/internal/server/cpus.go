package server

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxCPUCount is the highest number of CPUs that Linux supports.
const maxCPUCount = 8192

// getNodeCPUList returns the CPUs of the storage node with index, in the syntax of taskset.
func (c *GroupConfig) getNodeCPUList(index int) (string, error) {
	if c.CPUsPerNode == 0 {
		return c.CPUList, nil
	}
	cpus, err := parseCPUList(c.CPUList)
	if err != nil {
		return "", err
	}
	if c.CPUsPerNode < 0 || len(cpus) < (index+1)*c.CPUsPerNode {
		return "", fmt.Errorf("CPU list %q has %d CPUs, expected %d for each of %d storage nodes", c.CPUList, len(cpus), c.CPUsPerNode, index+1)
	}
	return strings.Join(cpus[index*c.CPUsPerNode:][:c.CPUsPerNode], ","), nil
}

// parseCPUList returns the distinct CPU numbers of a list such as "0-3,8".
func parseCPUList(list string) (cpus []string, err error) {
	for part := range strings.SplitSeq(list, ",") {
		bounds := strings.SplitN(part, "-", 2)
		first, firstErr := strconv.Atoi(bounds[0])
		last, lastErr := strconv.Atoi(bounds[len(bounds)-1])
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUCount {
			return nil, fmt.Errorf("CPU list is %q, expected numbers and ranges such as 0-3,8", list)
		}
		for cpu := first; cpu <= last; cpu++ {
			if name := strconv.Itoa(cpu); !slices.Contains(cpus, name) {
				cpus = append(cpus, name)
			}
		}
	}
	return cpus, nil
}
