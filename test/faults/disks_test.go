package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

var (
	emptyDisk = harm{"empty disk on %s", true, func(r *run, n *local.Node) {
		r.kill(n)
		r.current.BadDisk = true
		r.must(os.RemoveAll(n.Dir))
	}}
	oldDisk = harm{"old disk on %s", true, func(r *run, n *local.Node) {
		restore := r.backUp(n)
		time.Sleep(2 * time.Second)
		restore()
	}}
	flippedBits = harm{"flipped bits on %s", true, damage(func(r *run, file *os.File, used int64) {
		for range 3 {
			b, at := []byte{0}, r.rand.Int64N(used)
			_, err := file.ReadAt(b, at)
			r.must(err)
			_, err = file.WriteAt([]byte{b[0] ^ 1<<r.rand.IntN(8)}, at)
			r.must(err)
		}
	})}
	cutFiles = harm{"truncated files on %s", true, damage(func(r *run, file *os.File, used int64) {
		r.must(file.Truncate(r.rand.Int64N(used)))
	})}

	writesFail = harm{"log writes fail on %s", false, diskFails("log/write")}
	syncsFail  = harm{"log syncs fail on %s", false, diskFails("log/sync")}
	slowDisk   = harm{"log syncs take 2 s on %s", false, points("sleep 2s", "log/sync")}
)

// diskFails fails a step of the log. A node may rightly exit when that happens.
func diskFails(point string) func(*run, *local.Node) {
	return func(r *run, n *local.Node) {
		r.mayDie[n] = true
		r.set(n, point, "fail")
	}
}

// backUp copies a node's disk as it is at one instant. Restoring it kills the node.
func (r *run) backUp(n *local.Node) (restore func()) {
	backup := filepath.Join(r.dir, "backup-"+n.Name)
	r.pause(n)
	r.must(os.MkdirAll(n.Dir, 0o755))
	r.must(os.CopyFS(backup, os.DirFS(n.Dir)))
	r.resume(n)
	return func() {
		r.kill(n)
		r.current.BadDisk = true
		r.must(os.RemoveAll(n.Dir))
		r.must(os.Rename(backup, n.Dir))
	}
}

// damage kills a node and spoils about half of its files, in the part that is
// not mere padding.
func damage(spoil func(r *run, file *os.File, used int64)) func(*run, *local.Node) {
	return func(r *run, n *local.Node) {
		r.kill(n)
		r.current.BadDisk = true
		spoilt := 0
		r.must(filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || spoilt > 0 && r.rand.IntN(2) == 0 {
				return nil // a node need not have a folder
			}
			data, err := os.ReadFile(path)
			used := int64(len(bytes.TrimRight(data, "\x00")))
			if err != nil || used == 0 {
				return err
			}
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			r.must(err)
			spoil(r, file, used)
			spoilt++
			return file.Close()
		}))
	}
}

func badDiskFaults() []fault {
	return cross([]harm{oldDisk, emptyDisk, flippedBits, cutFiles}, leader, coordinator, queryNode)
}

func failingDiskFaults() []fault {
	return cross([]harm{writesFail, syncsFail, slowDisk}, leader, follower)
}

// smallDisks lists the folders that get a file system of their own, so that it can be filled.
var smallDisks = []string{"nodes/stream-1", "nodes/meta-1", "nodes/query-1", "store"}

func (r *run) volume(folder string) string {
	return filepath.Join(r.dir, "volumes", filepath.Base(folder))
}

func mountSmallDisks(r *run) {
	r.must(os.MkdirAll(filepath.Join(r.dir, "nodes"), 0o755))
	for _, folder := range smallDisks {
		volume := r.volume(folder)
		r.must(os.MkdirAll(volume, 0o755))
		if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", volume).CombinedOutput(); err != nil {
			r.Skipf("cannot mount a small disk: %v: %s", err, out)
		}
		r.Cleanup(func() { r.must(exec.Command("umount", "-l", volume).Run()) })
		r.must(os.Mkdir(filepath.Join(volume, "data"), 0o755))
		r.must(os.Symlink(filepath.Join(volume, "data"), filepath.Join(r.dir, folder)))
	}
}

// fullDisk fills a small disk, and keeps it full whatever is deleted from it.
func fullDisk(folder string) fault {
	return fault{"full disk under " + filepath.Base(folder), false, everyNode.victims, func(r *run, all nodes) {
		for _, n := range all {
			r.mayDie[n] = n.Name == filepath.Base(folder) && n.Name != "meta-1"
		}
		ballast, err := os.Create(filepath.Join(r.volume(folder), "ballast"))
		r.must(err)
		block := make([]byte, 1<<20)
		topUp := func() (err error) {
			for err == nil {
				_, err = ballast.Write(block)
			}
			return err
		}
		if err := topUp(); !errors.Is(err, syscall.ENOSPC) {
			r.Fatal(err)
		}
		stop := repeat(5*time.Millisecond, func() { _ = topUp() })
		r.undo = append(r.undo, func() {
			stop()
			r.must(errors.Join(ballast.Close(), os.Remove(ballast.Name())))
		})
	}}
}

// repeat calls step in the background, with a pause before each call, until stopped.
func repeat(pause time.Duration, step func()) (stop func()) {
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-quit:
				return
			case <-time.After(pause):
				step()
			}
		}
	}()
	return func() { close(quit); <-done }
}
