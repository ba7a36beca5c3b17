package raftlog

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	basedisk "github.com/parcelbright/tidewater/internal/base/disk"
)

// FS is a flat folder of files. A file's creation or removal is durable only
// after the folder's Sync, and its contents only after its own.
type FS interface {
	// List returns the files' names in order. It is called before the rest.
	List() ([]string, error)
	// ReadFile returns a whole file, in memory that the caller may keep.
	ReadFile(name string) ([]byte, error)
	// Open opens a file for writing, and creates it if need be.
	Open(name string) (File, error)
	Remove(name string) error
	Sync() error
}

// File is an open file of an FS. A write may replace whatever follows it with zeros, and add more.
type File interface {
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
}

// Dir returns the folder at path, which is created if need be.
func Dir(path string) FS { return dir(path) }

type dir string

func (d dir) path(name string) string { return filepath.Join(string(d), name) }

func (d dir) List() ([]string, error) {
	if err := d.create(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

// create makes the folder and any missing parents, durably.
func (d dir) create() error {
	if _, err := os.Stat(string(d)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := dir(filepath.Dir(filepath.Clean(string(d))))
	if err := parent.create(); err != nil {
		return err
	}
	if err := os.Mkdir(string(d), 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return parent.Sync()
}

func (d dir) ReadFile(name string) ([]byte, error) { return os.ReadFile(d.path(name)) }

func (d dir) Open(name string) (File, error) {
	f, err := basedisk.OpenDurable(d.path(name), 0o640)
	if err != nil {
		return nil, err
	}
	return &directFile{device: f}, nil
}

// Remove takes the name away at once, and frees the file's space in the background. The kernel
// frees a file's pages and blocks when its last reference goes. That takes tens of milliseconds
// for a full segment, and all replicas trim at the same moment, so writes must not wait for it.
func (d dir) Remove(name string) error {
	last, err := os.Open(d.path(name))
	if err == nil {
		defer func() { go last.Close() }()
	}
	return os.Remove(d.path(name))
}

func (d dir) Sync() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
