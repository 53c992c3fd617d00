package vfs

import (
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/helmsgate/ringkv/internal/runtime/oserror"
)

// inode is the contents of one file of a Memory.
type inode struct {
	path   string
	number uint64
	// data is the current contents. The bytes from len(data) to size are zero.
	data        []byte
	size        int64
	durableSize int64
	unsynced    []unsyncedWrite
	// badBlocks holds the offsets of the blocks whose reads fail.
	badBlocks []int64
}

// unsyncedWrite holds what a crash needs to undo and redo a write. Both slices are immutable.
type unsyncedWrite struct {
	offset           int64
	oldData, newData []byte
}

func (n *inode) clone() *inode {
	clone := *n
	clone.data = slices.Clone(n.data)
	clone.unsynced, clone.badBlocks = slices.Clone(n.unsynced), slices.Clone(n.badBlocks)
	return &clone
}

// getRange returns length bytes of data from offset, and extends data to hold them.
func (n *inode) getRange(offset int64, length int) []byte {
	end := int(offset) + length
	if end > len(n.data) {
		n.data = append(n.data, make([]byte, end-len(n.data))...)
	}
	return n.data[offset:end]
}

func (n *inode) writeUnsynced(buffer []byte, offset int64) {
	target := n.getRange(offset, len(buffer))
	n.unsynced = append(n.unsynced, unsyncedWrite{offset, slices.Clone(target), slices.Clone(buffer)})
	copy(target, buffer)
}

// writeDurable makes only this write durable, as O_DSYNC does.
func (n *inode) writeDurable(buffer []byte, offset int64) {
	end := offset + int64(len(buffer))
	if slices.ContainsFunc(n.unsynced, func(write unsyncedWrite) bool {
		return write.offset < end && offset < write.offset+int64(len(write.newData))
	}) {
		n.unsynced = nil
		n.durableSize = n.size
	}
	copy(n.getRange(offset, len(buffer)), buffer)
	n.durableSize = max(n.durableSize, end)
}

func (n *inode) undoUnsynced() {
	for _, write := range slices.Backward(n.unsynced) {
		copy(n.data[write.offset:], write.oldData)
	}
}

// crash discards unsynced state: all of it if random is nil, otherwise a random part.
func (n *inode) crash(random *rand.Rand) {
	n.undoUnsynced()
	if random != nil {
		for _, write := range n.unsynced {
			switch random.IntN(3) {
			case 0:
				copy(n.data[write.offset:], write.newData)
			case 1:
				tearWrite(n.data[write.offset:], write.newData, random)
			}
		}
		if random.IntN(2) == 0 {
			n.durableSize = n.size
		}
	}
	n.unsynced = nil
	n.size = n.durableSize
	n.data = n.data[:min(int64(len(n.data)), n.size)]
}

func tearWrite(target, source []byte, random *rand.Rand) {
	for start := 0; start < len(source); start += memoryBlockBytes {
		block := target[start : start+memoryBlockBytes]
		switch choice := random.IntN(8); {
		case choice < 5:
			copy(block, source[start:])
		case choice == 5:
			for index := range block {
				block[index] = byte(random.Uint32())
			}
		}
	}
}

type memoryFile struct {
	memory    *Memory
	node      *inode
	processID int
	isClosed  bool
}

// checkOperation applies the rules of direct I/O, the injected fault and the capacity.
func (f *memoryFile) checkOperation(operation Operation, offset, length int64) error {
	var err error
	growth := offset + length - f.node.size
	switch {
	case f.isClosed || f.processID != f.memory.processID:
		err = fs.ErrClosed
	case offset < 0 || offset%memoryBlockBytes != 0 || length%memoryBlockBytes != 0:
		err = syscall.EINVAL
	case operation != OperationRead && growth > 0 && f.memory.sumSizes()+growth > f.memory.capacityBytes:
		err = oserror.NoSpace
	case operation == OperationRead && slices.ContainsFunc(f.node.badBlocks, matchOffsets(offset, length)):
		err = syscall.EIO
	default:
		return f.memory.checkFault(operation, f.node.path)
	}
	return &fs.PathError{Op: string(operation), Path: f.node.path, Err: err}
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.checkOperation(OperationRead, offset, int64(len(buffer))); err != nil {
		return err
	}
	count := copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):])
	clear(buffer[count:])
	return nil
}

func (f *memoryFile) WriteAt(buffer []byte, offset int64) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.extend(OperationWrite, offset, int64(len(buffer))); err != nil {
		return err
	}
	f.node.writeUnsynced(buffer, offset)
	return nil
}

func (f *memoryFile) WriteDurableAt(buffer []byte, offset int64) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.extend(OperationWrite, offset, int64(len(buffer))); err != nil {
		return err
	}
	if err := f.checkOperation(OperationSync, 0, 0); err != nil {
		f.node.writeUnsynced(buffer, offset)
		return err
	}
	f.node.writeDurable(buffer, offset)
	return nil
}

func (f *memoryFile) extend(operation Operation, offset, length int64) error {
	if err := f.checkOperation(operation, offset, length); err != nil {
		return err
	}
	f.node.size = max(f.node.size, offset+length)
	if operation == OperationWrite {
		f.node.badBlocks = slices.DeleteFunc(f.node.badBlocks, matchOffsets(offset, length))
	}
	return nil
}

// matchOffsets returns a predicate for the length offsets from start on.
func matchOffsets(start, length int64) func(int64) bool {
	return func(offset int64) bool { return offset >= start && offset < start+length }
}

func (f *memoryFile) Sync() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.checkOperation(OperationSync, 0, 0); err != nil {
		if IsNoSpace(err) {
			f.node.undoUnsynced()
			f.node.unsynced = nil
		}
		return err
	}
	f.node.unsynced = nil
	f.node.durableSize = f.node.size
	return nil
}

func (f *memoryFile) Allocate(size int64) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	return f.extend(OperationAllocate, 0, size)
}

func (f *memoryFile) GetSize() (int64, error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	return f.node.size, nil
}

func (f *memoryFile) Close() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	f.isClosed = true
	return nil
}
