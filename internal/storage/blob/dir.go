package blob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

const (
	// drafts is the folder in which an object is written before it has a name.
	drafts = ".drafts"
	// lostAndFound is at the root of many file systems, and only the superuser may read it.
	lostAndFound = "lost+found"
	// draftLifetime is far longer than any Put, and well within the shortest limit on erasure. Sweeping a draft whose writer
	// is only paused is still safe: that Put fails.
	draftLifetime = 2 * time.Minute
	// linkAttempts is far more races than a Put will lose in a row.
	linkAttempts = 100
	// readBackStep bounds the memory that checking a draft takes.
	readBackStep = 256 << 10
)

// dirStore keeps each object in a file.
//
// Put writes, syncs and reads back a draft, hard-links it to its name, syncs the folders
// and only then removes the draft. Unlike a rename, a link fails if the name
// is taken, which excludes other processes with no lock to be left behind.
type dirStore struct {
	root string
	sync func(*os.File) error // a test's, to see what a power cut would leave
}

func openDir(root string) (Store, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	d := dirStore{root, (*os.File).Sync}
	if err := os.MkdirAll(d.path(drafts), 0o755); err != nil {
		return nil, fmt.Errorf("open object store: %w", err)
	}
	d.sweepDrafts()
	return d, d.syncFolder(filepath.Dir(root))
}

func (d dirStore) path(name string) string { return filepath.Join(d.root, name) }

type reserveKey struct{}

// UsingReserve lets a Put to a folder use the space that is kept for deletes, whatever its size.
func UsingReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, reserveKey{}, true)
}

func (d dirStore) Put(ctx context.Context, name string, data []byte) error {
	if err := cmp.Or(checkName(name), ctx.Err()); err != nil {
		return err
	}
	if err := disk.CheckRoom(d.root, len(data)); err != nil && ctx.Value(reserveKey{}) == nil {
		return err
	}
	draft := d.path(path.Join(drafts, rand.Text()))
	err := cmp.Or(d.writeSynced(draft, data), failpoint.Hit("blob/link")) // From here on, no cancellation stops it.
	if err == nil {
		err = d.link(draft, name)
	}
	if err == nil {
		if err := d.syncName(name); err != nil {
			return err // The draft stays, to tell readers that the name is not yet safe.
		}
	}
	if os.Remove(draft); errors.Is(err, fs.ErrExist) {
		// A caller that retries takes this to mean that its object is safe.
		return cmp.Or(d.syncName(name), exists(name))
	}
	return err
}

// link gives a draft its name. It tries again if a Delete removes the folder,
// for being empty, just as it is needed.
func (d dirStore) link(draft, name string) (err error) {
	for range linkAttempts {
		if err = os.MkdirAll(d.path(path.Dir(name)), 0o755); err != nil {
			err = fmt.Errorf("make folder for %s: %v", name, err) // not to be taken for ErrExist
			continue
		}
		if err = os.Link(draft, d.path(name)); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// syncName syncs every folder above name, since any of them may have just been
// made, by this process or another.
func (d dirStore) syncName(name string) error {
	for name != "." {
		name = path.Dir(name)
		if err := d.syncFolder(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// open opens an object and returns its size. A second link means that the Put
// has not finished, and perhaps never will; open then syncs for it, so that
// nobody acts on an object that a power cut could take back.
func (d dirStore) open(ctx context.Context, name string) (*os.File, int64, error) {
	if err := cmp.Or(checkName(name), ctx.Err()); err != nil {
		return nil, 0, err
	}
	f, err := os.Open(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, notFound(name)
	} else if err != nil {
		return nil, 0, err
	}
	info, err := f.Stat()
	if err == nil && info.Sys().(*syscall.Stat_t).Nlink > 1 {
		err = d.syncName(name)
	}
	if err != nil {
		f.Close()
		return nil, 0, err
	}
	return f, info.Size(), nil
}

// abandonable runs a read on a goroutine of its own, and leaves it there if ctx ends. A file that hangs cannot be interrupted.
func abandonable(ctx context.Context, read func() error) error {
	done := make(chan error, 1)
	go func() { done <- read() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case abandoned <- struct{}{}:
		go func() {
			<-done
			<-abandoned
		}()
		return ctx.Err()
	}
}

// abandoned bounds the reads that have been left, each of which holds a thread and a buffer. Further callers wait for theirs.
var abandoned = make(chan struct{}, 64)

func (d dirStore) Get(ctx context.Context, name string) ([]byte, error) {
	var data []byte
	err := abandonable(ctx, func() (err error) {
		data, err = d.get(ctx, name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (d dirStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	buffer := disk.GetBuffer(len(p)) // A read that has been left must not write to p.
	own := buffer.Bytes[:len(p)]
	if err := abandonable(ctx, func() error { return d.readAt(ctx, name, own, offset) }); err != nil {
		return err
	}
	copy(p, own)
	buffer.Release()
	return nil
}

func (d dirStore) get(ctx context.Context, name string) ([]byte, error) {
	f, size, err := d.open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, size)
	if _, err := io.ReadFull(f, data); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}

func (d dirStore) readAt(ctx context.Context, name string, p []byte, offset int64) error {
	f, _, err := d.open(ctx, name)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		err = ErrShort
	}
	if err != nil {
		return fmt.Errorf("read %d bytes at %d of %s: %w", len(p), offset, name, err)
	}
	return nil
}

func (d dirStore) List(ctx context.Context, folder string) ([]Object, error) {
	if err := cmp.Or(checkFolder(folder), ctx.Err()); err != nil {
		return nil, err
	}
	d.sweepDrafts() // whoever lists is usually collecting garbage
	var objects []Object
	err := fs.WalkDir(os.DirFS(d.root), path.Clean(folder), func(name string, e fs.DirEntry, err error) error {
		if name == drafts || name == lostAndFound {
			return fs.SkipDir
		}
		if err == nil && !e.IsDir() {
			var info fs.FileInfo
			if info, err = e.Info(); err == nil {
				objects = append(objects, Object{name, info.Size()})
				wait.Progress(ctx, 0)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // deleted under our feet
		}
		return err
	})
	slices.SortFunc(objects, byName)
	return objects, err
}

func (d dirStore) Delete(ctx context.Context, name string) error {
	if err := cmp.Or(checkName(name), ctx.Err()); err != nil {
		return err
	}
	if err := os.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for folder := path.Dir(name); folder != "."; folder = path.Dir(folder) {
		if syscall.Rmdir(d.path(folder)) != nil {
			break // not empty
		}
	}
	return d.syncRemoval(name)
}

// syncRemoval syncs the nearest folder above name that still exists, so that a power cut cannot bring back an erased object.
func (d dirStore) syncRemoval(name string) error {
	for {
		name = path.Dir(name)
		if err := d.syncFolder(d.path(name)); name == "." || !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
}

// sweepDrafts removes what writers left behind when they died.
func (d dirStore) sweepDrafts() {
	entries, _ := os.ReadDir(d.path(drafts))
	for _, e := range entries {
		if info, err := e.Info(); err == nil && time.Since(info.ModTime()) > draftLifetime {
			os.Remove(d.path(path.Join(drafts, e.Name())))
		}
	}
}

func (d dirStore) writeSynced(file string, data []byte) error {
	f, err := os.OpenFile(file, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err == nil {
		// A sync alone would queue the whole object at once, ahead of any log on the same disk.
		err = disk.WriteBack(f, 0, int64(len(data)))
	}
	err = cmp.Or(err, d.sync(f))
	if err == nil {
		err = readBack(f, data)
	}
	return cmp.Or(err, f.Close())
}

// readBack fails unless the disk returns data for a file that has been synced. It takes the place of S3's check of a digest.
func readBack(f *os.File, data []byte) error {
	disk.DropCache(f)
	buffer := make([]byte, min(len(data), readBackStep))
	for offset := 0; offset < len(data); offset += readBackStep {
		written := data[offset:min(offset+readBackStep, len(data))]
		stored := buffer[:len(written)]
		if _, err := f.ReadAt(stored, int64(offset)); err != nil {
			return fmt.Errorf("read back %s: %w", f.Name(), err)
		}
		if !bytes.Equal(stored, written) {
			return fmt.Errorf("%s does not read back as it was written; check the disk and the memory", f.Name())
		}
	}
	return nil
}

func (d dirStore) syncFolder(folder string) error {
	f, err := os.Open(folder)
	if err != nil {
		return err
	}
	return cmp.Or(d.sync(f), f.Close())
}
