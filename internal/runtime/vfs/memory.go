package vfs

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

const (
	memoryBlockBytes     = 64
	defaultCapacityBytes = 1 << 40
)

// Operation names a call that [Memory.SetFault] can fail. WriteDurableAt is an
// OperationWrite followed by an OperationSync.
type Operation string

// The operations of [Memory].
const (
	OperationOpen          Operation = "open"
	OperationList          Operation = "list"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationSyncDirectory Operation = "sync directory"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationAllocate      Operation = "allocate"
)

// Memory is a deterministic in-memory [FS] with 64-byte blocks. Directories are implicit.
type Memory struct {
	mutex        sync.Mutex
	files        map[string]*inode
	statError    error
	durableFiles map[string]*inode
	// unsyncedLinks lists the changes that lead from durableFiles to files.
	unsyncedLinks []linkChange
	locks         map[string]bool
	capacityBytes int64
	inodeCount    uint64
	// processID invalidates the files and locks of a process that has ended.
	processID int
	fault     func(Operation, string) error
}

// linkChange is a creation (no oldPath), a removal (no newPath) or a rename.
type linkChange struct {
	oldPath, newPath string
	node             *inode
}

func (c linkChange) applyTo(files map[string]*inode) {
	if c.oldPath != "" && files[c.oldPath] != c.node {
		return
	}
	delete(files, c.oldPath)
	if c.newPath != "" {
		files[c.newPath] = c.node
	}
}

// NewMemory returns an empty file system of 1 TiB.
func NewMemory() *Memory {
	return &Memory{
		files: map[string]*inode{}, durableFiles: map[string]*inode{}, locks: map[string]bool{},
		capacityBytes: defaultCapacityBytes,
	}
}

// SetFault makes every later operation call fault first. If fault returns an
// error, the operation fails with it and has no effect, except that a Sync that
// fails with ENOSPC loses the file's unsynced writes. fault must not call m. A nil
// fault ends the injection.
func (m *Memory) SetFault(fault func(operation Operation, path string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

// SetCapacity makes files fail to grow, with ENOSPC, past capacityBytes in total.
// Zero restores the default.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if capacityBytes == 0 {
		capacityBytes = defaultCapacityBytes
	}
	m.capacityBytes = capacityBytes
}

// GetUsedBytes returns the total size of all files.
func (m *Memory) GetUsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumSizes()
}

func (m *Memory) sumSizes() (total int64) {
	for _, node := range m.files {
		total += node.size
	}
	return total
}

// KillProcess closes all files, releases all locks and removes the fault.
// Unsynced data stays readable and unsynced.
func (m *Memory) KillProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.processID++
	m.fault = nil
	clear(m.locks)
}

// Crash is [Memory.KillProcess] with a power loss. Seed 0 drops all unsynced
// changes. Any other seed keeps, drops or tears each unsynced write, and keeps
// or drops each unsynced directory change. A torn write leaves each of its
// blocks old, new or random.
func (m *Memory) Crash(seed uint64) {
	m.KillProcess()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var random *rand.Rand
	if seed != 0 {
		random = rand.New(rand.NewPCG(seed, 0))
	}
	for _, change := range m.unsyncedLinks {
		if random != nil && random.IntN(2) == 0 {
			change.applyTo(m.durableFiles)
		}
	}
	m.unsyncedLinks = nil
	m.files = maps.Clone(m.durableFiles)
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		m.files[path].crash(random)
	}
}

// Clone returns an independent copy, unsynced state included, with no locks and no fault.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory()
	clone.capacityBytes, clone.inodeCount = m.capacityBytes, m.inodeCount
	copies := map[*inode]*inode{}
	copyNode := func(node *inode) *inode {
		if copies[node] == nil {
			copies[node] = node.clone()
		}
		return copies[node]
	}
	for path, node := range m.files {
		clone.files[path] = copyNode(node)
	}
	for path, node := range m.durableFiles {
		clone.durableFiles[path] = copyNode(node)
	}
	for _, change := range m.unsyncedLinks {
		change.node = copyNode(change.node)
		clone.unsyncedLinks = append(clone.unsyncedLinks, change)
	}
	return clone
}

// CorruptByte inverts one written byte, chosen by seed, and returns its file and
// offset. The path is empty if no byte was ever written.
func (m *Memory) CorruptByte(seed uint64) (path string, offset int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var total int64
	for _, node := range m.files {
		total += int64(len(node.data))
	}
	if total == 0 {
		return "", 0
	}
	offset = rand.New(rand.NewPCG(seed, 0)).Int64N(total)
	for _, path = range slices.Sorted(maps.Keys(m.files)) {
		data := m.files[path].data
		if offset < int64(len(data)) {
			data[offset] ^= 0xff
			break
		}
		offset -= int64(len(data))
	}
	return path, offset
}

// AddBadBlock makes reads of the block at offset in the file at path fail with EIO, until it is written.
func (m *Memory) AddBadBlock(path string, offset int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[path].badBlocks = append(m.files[path].badBlocks, offset)
}

func (m *Memory) checkFault(operation Operation, path string) error {
	if m.fault == nil {
		return nil
	}
	if err := m.fault(operation, path); err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

func (m *Memory) changeLink(change linkChange) {
	change.applyTo(m.files)
	m.unsyncedLinks = append(m.unsyncedLinks, change)
}

// GetBlockBytes implements [FS].
func (*Memory) GetBlockBytes() int { return memoryBlockBytes }

// MakeDirectory implements [FS].
func (*Memory) MakeDirectory(string) error { return nil }

// Lock implements [FS].
func (m *Memory) Lock(path string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.locks[path] {
		return nil, fmt.Errorf("lock %s: %w", path, ErrLocked)
	}
	m.locks[path] = true
	return &memoryLock{memory: m, path: path, processID: m.processID}, nil
}

type memoryLock struct {
	memory    *Memory
	path      string
	processID int
}

func (l *memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	if l.processID == l.memory.processID {
		delete(l.memory.locks, l.path)
	}
	return nil
}

// List implements [FS].
func (m *Memory) List(directory string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkFault(OperationList, directory); err != nil {
		return nil, err
	}
	directory = filepath.Clean(directory)
	var names []string
	for path := range m.files {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

// Open implements [FS].
func (m *Memory) Open(path string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkFault(OperationOpen, path); err != nil {
		return nil, err
	}
	if m.files[path] == nil {
		m.inodeCount++
		m.changeLink(linkChange{newPath: path, node: &inode{path: path, number: m.inodeCount}})
	}
	m.files[path].path = path
	return &memoryFile{memory: m, node: m.files[path], processID: m.processID}, nil
}

// Rename implements [FS].
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.moveLink(OperationRename, oldPath, newPath)
}

// Remove implements [FS].
func (m *Memory) Remove(path string) error { return m.moveLink(OperationRemove, path, "") }

func (m *Memory) moveLink(operation Operation, oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkFault(operation, oldPath); err != nil {
		return err
	}
	node := m.files[oldPath]
	if node == nil {
		return &fs.PathError{Op: string(operation), Path: oldPath, Err: syscall.ENOENT}
	}
	node.path = newPath
	m.changeLink(linkChange{oldPath: oldPath, newPath: newPath, node: node})
	return nil
}

// SetStatError makes GetFileID fail with err, unless that is nil.
func (m *Memory) SetStatError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.statError = err
}

// GetFileID implements [FS].
func (m *Memory) GetFileID(path string) (FileID, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.statError != nil {
		return FileID{}, &fs.PathError{Op: "stat", Path: path, Err: m.statError}
	}
	if m.files[path] == nil {
		return FileID{}, &fs.PathError{Op: "stat", Path: path, Err: syscall.ENOENT}
	}
	return FileID{inode: m.files[path].number}, nil
}

// SyncDirectory implements [FS].
func (m *Memory) SyncDirectory(directory string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkFault(OperationSyncDirectory, directory); err != nil {
		return err
	}
	directory = filepath.Clean(directory)
	m.unsyncedLinks = slices.DeleteFunc(m.unsyncedLinks, func(change linkChange) bool {
		if filepath.Dir(max(change.oldPath, change.newPath)) != directory {
			return false
		}
		change.applyTo(m.durableFiles)
		return true
	})
	return nil
}

// GetFreeBytes implements [FS].
func (m *Memory) GetFreeBytes(string) (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(0, m.capacityBytes-m.sumSizes()), nil
}
