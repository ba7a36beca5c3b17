package raftlog

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
)

// MemFS is an FS in memory that can lose power, age, rot and fill up. It is safe
// for concurrent use.
type MemFS struct {
	mu      sync.Mutex          // guards the fields below, and every memFile
	files   map[string]*memFile // the folder as the program sees it
	durable map[string]*memFile // the folder as of its last Sync
	budget  int                 // changes allowed before all fail; negative for no limit
}

// NewMemFS returns an empty folder.
func NewMemFS() *MemFS {
	return &MemFS{files: map[string]*memFile{}, durable: map[string]*memFile{}, budget: -1}
}

// FailAfter lets n more changes or syncs succeed, and fails the rest as a full
// disk would. A negative n mends the disk.
func (m *MemFS) FailAfter(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.budget = n
}

// Clone returns a copy of the files as they are now, to bring back as an old disk.
func (m *MemFS) Clone() *MemFS {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMemFS()
	for name, f := range m.files {
		c.restore(name, slices.Clone(f.data))
	}
	return c
}

// Crash cuts the power: each thing that was not synced is lost, kept or torn.
func (m *MemFS) Crash(r *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	files, durable := m.files, m.durable
	m.files, m.durable = map[string]*memFile{}, map[string]*memFile{}
	names := slices.AppendSeq(slices.Collect(maps.Keys(files)), maps.Keys(durable))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		f := durable[name]
		if r.IntN(2) == 0 {
			f = files[name]
		}
		if f != nil {
			m.restore(name, f.torn(r))
		}
	}
}

// Flip inverts one stored bit, if there is any.
func (m *MemFS) Flip(r *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.files)), func(name string) bool {
		return len(m.files[name].data) == 0
	})
	if len(names) > 0 {
		data := m.files[names[r.IntN(len(names))]].data
		data[r.IntN(len(data))] ^= 1 << r.IntN(8)
	}
}

func (m *MemFS) restore(name string, data []byte) {
	f := &memFile{fs: m, data: data, synced: len(data)}
	m.files[name], m.durable[name] = f, f
}

// change makes one change, unless the disk has failed.
func (m *MemFS) change(do func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.budget == 0 {
		return syscall.ENOSPC
	}
	if m.budget > 0 {
		m.budget--
	}
	do()
	return nil
}

// List implements FS.
func (m *MemFS) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// ReadFile implements FS.
func (m *MemFS) ReadFile(name string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f := m.files[name]; f != nil {
		return slices.Clone(f.data), nil
	}
	return nil, fs.ErrNotExist
}

// Open implements FS.
func (m *MemFS) Open(name string) (f File, err error) {
	err = m.change(func() {
		if m.files[name] == nil {
			m.files[name] = &memFile{fs: m}
		}
		f = m.files[name]
	})
	return f, err
}

// Remove implements FS.
func (m *MemFS) Remove(name string) error {
	return m.change(func() { delete(m.files, name) })
}

// Sync implements FS.
func (m *MemFS) Sync() error {
	return m.change(func() { m.durable = maps.Clone(m.files) })
}

type memFile struct {
	fs     *MemFS
	data   []byte
	synced int    // data[:synced] is durable
	cut    []byte // durable bytes after those, since truncated or overwritten
}

// unsync prepares for a change from offset on.
func (f *memFile) unsync(offset int) {
	if offset < f.synced {
		f.cut, f.synced = slices.Concat(f.data[offset:f.synced], f.cut), offset
	}
}

func (f *memFile) resize(size int) {
	f.data = append(f.data, make([]byte, max(0, size-len(f.data)))...)[:size]
}

func (f *memFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.fs.change(func() {
		f.unsync(int(offset))
		f.resize(max(len(f.data), int(offset)+len(p)))
		n = copy(f.data[offset:], p)
	})
	return n, err
}

func (f *memFile) Truncate(size int64) error {
	return f.fs.change(func() {
		f.unsync(int(size))
		f.resize(int(size))
	})
}

func (f *memFile) Sync() error {
	return f.fs.change(func() { f.synced, f.cut = len(f.data), nil })
}

func (f *memFile) Close() error { return nil }

// torn returns what a power cut might leave of the file.
func (f *memFile) torn(r *rand.Rand) []byte {
	tail := slices.Clone(f.data[f.synced:])
	switch at := r.IntN(len(tail) + 1); r.IntN(4) {
	case 0: // None of it reached the disk.
		tail = f.cut
	case 1: // The start did.
		tail = tail[:at]
	case 2: // Sectors arrived out of order.
		clear(tail[at : at+r.IntN(len(tail)-at+1)])
	}
	return slices.Concat(f.data[:f.synced], tail)
}
