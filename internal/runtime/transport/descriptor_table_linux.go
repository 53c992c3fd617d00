package transport

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
)

// descriptorTableLength covers the connections that a node accepts, and as many files. It costs 256 KiB of kernel memory.
const descriptorTableLength = 1 << 15

// growDescriptorTable enlarges the process's table of descriptors in one step. Linux otherwise doubles it at the 64th, 128th and
// 256th descriptor, and so on, and each time blocks the caller for an RCU grace period. That stopped a loop for 20 to 40 ms.
// See journal/decisions/stalls.md.
var growDescriptorTable = sync.OnceFunc(func() {
	// After an error, the table grows on demand.
	source, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return
	}
	defer closeDescriptors(source)
	if duplicate, err := unix.FcntlInt(uintptr(source), unix.F_DUPFD_CLOEXEC, min(descriptorTableLength, connlimit.GetDescriptorLimit())-1); err == nil {
		closeDescriptors(duplicate)
	}
})
