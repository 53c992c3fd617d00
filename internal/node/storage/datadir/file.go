package datadir

import (
	"container/list"
	"errors"
	"sync"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// File is a file of a directory. It has a descriptor while it is in use or has unsynced
// writes, and otherwise as long as [Limits.MaxOpenFiles] allows. It counts its I/O.
type File struct {
	directory *Directory
	// name and expectedPath change only in Rename, which excludes all other use of the file.
	name         string
	expectedPath ExpectedPath

	// The mutex of descriptorCache guards the fields below. element is nil if opened is.
	opened   vfs.File
	element  *list.Element
	useCount int
	// isUnsynced keeps the descriptor: the kernel may report a lost write only to one that stayed open.
	isUnsynced bool
}

// descriptorCache lists the files that have a descriptor, least recently used first.
type descriptorCache struct {
	mutex    sync.Mutex
	files    list.List
	maxCount int
}

// acquire returns the descriptor of f, or nil if it has none and offered is nil. Otherwise it closes or adopts offered.
func (c *descriptorCache) acquire(f *File, offered vfs.File) vfs.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case f.opened == nil && offered == nil:
		return nil
	case f.opened == nil:
		f.opened, f.element = offered, c.files.PushBack(f)
	case offered != nil:
		_ = offered.Close() // nothing was written through it
	}
	c.files.MoveToBack(f.element)
	f.useCount++
	return f.opened
}

// closeIdle makes room for one more descriptor.
func (c *descriptorCache) closeIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for element := c.files.Front(); element != nil && c.files.Len() >= c.maxCount; {
		candidate, _ := element.Value.(*File)
		if element = element.Next(); candidate.useCount == 0 && !candidate.isUnsynced {
			_ = c.closeFile(candidate) // all its writes are synced
		}
	}
}

// closeFile needs the mutex.
func (c *descriptorCache) closeFile(f *File) error {
	closed := f.opened
	if closed == nil {
		return nil
	}
	c.files.Remove(f.element)
	f.opened, f.element = nil, nil
	return closed.Close()
}

func (c *descriptorCache) closeAll() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.files.Len() > 0 {
		first, _ := c.files.Front().Value.(*File)
		err = errors.Join(err, c.closeFile(first))
	}
	return err
}

// OpenFile returns the file with name, which it creates if it is absent, and its size.
func (d *Directory) OpenFile(name string) (*File, int64, error) {
	result, size := &File{directory: d, name: name, expectedPath: ExpectedPath{fs: d.fs, path: d.GetPath(name)}}, int64(0)
	err := result.useDescriptor(func(opened vfs.File) (err error) {
		if size, err = opened.GetSize(); err == nil {
			result.expectedPath.id, err = d.fs.GetFileID(result.expectedPath.path)
		}
		return err
	})
	return result, size, err
}

func (f *File) useDescriptor(use func(vfs.File) error) error {
	d := f.directory
	opened := d.descriptors.acquire(f, nil)
	if opened == nil {
		// Open would put an empty file in the place of a deleted one.
		if f.expectedPath.id != (vfs.FileID{}) {
			if err := f.expectedPath.Check(); err != nil {
				return err
			}
		}
		d.descriptors.closeIdle()
		offered, err := d.fs.Open(f.expectedPath.path)
		if err != nil {
			return err
		}
		opened = d.descriptors.acquire(f, offered)
	}
	defer f.release()
	return use(opened)
}

func (f *File) release() {
	f.directory.descriptors.mutex.Lock()
	defer f.directory.descriptors.mutex.Unlock()
	f.useCount--
}

// changeFile is useDescriptor for a call after which the file has unsynced writes, or has none.
func (f *File) changeFile(isUnsynced bool, change func(vfs.File) error) error {
	return f.useDescriptor(func(opened vfs.File) error {
		err := change(opened)
		f.directory.descriptors.mutex.Lock()
		defer f.directory.descriptors.mutex.Unlock()
		f.isUnsynced = isUnsynced
		return err
	})
}

// GetName returns the name of the file in its directory.
func (f *File) GetName() string { return f.name }

// ReadAt calls [vfs.File.ReadAt], and counts the bytes.
func (f *File) ReadAt(buffer []byte, offset int64) error {
	f.directory.readBytes.Add(int64(len(buffer)))
	return f.useDescriptor(func(opened vfs.File) error { return opened.ReadAt(buffer, offset) })
}

// WriteAt calls [vfs.File.WriteAt], and counts the bytes. It must not run concurrently with Sync.
func (f *File) WriteAt(buffer []byte, offset int64) error {
	f.directory.writtenBytes.Add(int64(len(buffer)))
	return f.changeFile(true, func(opened vfs.File) error { return opened.WriteAt(buffer, offset) })
}

// WriteDurableAt calls [vfs.File.WriteDurableAt], and counts the bytes.
func (f *File) WriteDurableAt(buffer []byte, offset int64) error {
	f.directory.writtenBytes.Add(int64(len(buffer)))
	return f.useDescriptor(func(opened vfs.File) error { return opened.WriteDurableAt(buffer, offset) })
}

// Sync calls [vfs.File.Sync].
func (f *File) Sync() error { return f.changeFile(false, vfs.File.Sync) }

// AllocateDurably extends the file to at least size bytes, and reserves their space.
func (f *File) AllocateDurably(size int64) error {
	return f.useDescriptor(func(opened vfs.File) error {
		if err := opened.Allocate(size); err != nil {
			return err
		}
		return opened.Sync()
	})
}

// Rename changes the name of the file. The change is not durable before [Directory.Sync].
func (f *File) Rename(name string) error {
	err := f.directory.fs.Rename(f.directory.GetPath(f.name), f.directory.GetPath(name))
	if err == nil {
		f.name, f.expectedPath.path = name, f.directory.GetPath(name)
	}
	return err
}

// RenameDurably is Rename followed by [Directory.Sync].
func (f *File) RenameDurably(name string) error {
	if err := f.Rename(name); err != nil {
		return err
	}
	return f.directory.Sync()
}

// Close frees the descriptor of a file that is not in use.
func (f *File) Close() error {
	f.directory.descriptors.mutex.Lock()
	defer f.directory.descriptors.mutex.Unlock()
	return f.directory.descriptors.closeFile(f)
}

// Remove closes and deletes the file.
func (f *File) Remove() error {
	return errors.Join(f.Close(), f.directory.fs.Remove(f.directory.GetPath(f.name)))
}
