//go:build linux

package operations

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// inMountNamespace reports whether the test may mount file systems. If not, it has run
// the test again in a process that may, and the caller has only to return.
func inMountNamespace(t *testing.T) bool {
	const marker = "TIDEWATER_TEST_MOUNTS"
	if os.Getenv(marker) != "" {
		return true
	}
	if testing.Short() || exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).Run() != nil {
		t.Skip("it fills small file systems, which takes a while and needs unshare")
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), "unshare", "-rm", os.Args[0], "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), marker+"=1")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

func mountDisk(t *testing.T, dir, size string) {
	if err := errors.Join(os.MkdirAll(dir, 0o755), syscall.Mount("tmpfs", dir, "tmpfs", 0, "size="+size)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
}

// loader inserts a megabyte at a time into a collection of one shard.
type loader struct {
	*site
	c    *client.Collection[int64]
	rows int64 // acknowledged, with keys from 0
}

const loaderDim = 256

func startLoader(t *testing.T, dir string) *loader {
	l := &loader{site: start(t, local.Options{Dir: dir, Query: 2, Index: 1, Env: []string{"TIDEWATER_SEAL=10000,500ms"}})}
	l.createCollection()
	return l
}

func (l *loader) createCollection() {
	c, err := client.Create[int64](l.t.Context(), l.client, client.Spec{Name: "load", Dim: loaderDim, Shards: 1})
	l.check(err)
	l.c, l.rows = c, 0
}

func (l *loader) insert() error {
	batch := make([]client.Row[int64], 1000)
	for i := range batch {
		batch[i] = client.Row[int64]{Key: l.rows + int64(i), Vector: make([]float32, loaderDim)}
		for j := range loaderDim {
			batch[i].Vector[j] = rand.Float32()
		}
	}
	_, err := l.c.Insert(l.t.Context(), batch...)
	if err == nil {
		l.rows += int64(len(batch))
	}
	return err
}

func (l *loader) insertUntilRefused() {
	err := l.insert()
	for err == nil && l.rows < 500_000 {
		err = l.insert()
	}
	if !errors.Is(err, client.ErrRefused) || l.rows == 0 {
		l.t.Fatalf("after %d rows, inserts should have been refused: %v", l.rows, err)
	}
}

func (l *loader) eventually(step func() error) {
	l.t.Helper()
	l.until(patience, func() []string {
		if err := step(); err != nil {
			return []string{err.Error()}
		}
		return nil
	})
}

func (l *loader) awaitStatus(text string) {
	l.t.Helper()
	l.eventually(func() error {
		if out, _ := l.try("status"); !strings.Contains(out, text) {
			return errors.New("the status does not say " + text)
		}
		return nil
	})
}

func (l *loader) delete(keys ...int64) {
	l.t.Helper()
	_, err := l.c.Delete(l.t.Context(), keys...)
	l.check(err)
}

func (l *loader) expectCount(want int64) {
	l.t.Helper()
	got, err := l.c.Count(l.t.Context(), client.Options{Level: client.Strong})
	l.check(err)
	if got.Count != want {
		l.t.Fatalf("counted %d rows, want %d", got.Count, want)
	}
}

// pauseSealing stops the index node, and returns a function that lets it go on.
func (l *loader) pauseSealing() (resume func()) {
	indexer := l.WithRole(meta.IndexRole)[0]
	indexer.Signal(syscall.SIGSTOP)
	resume = func() { indexer.Signal(syscall.SIGCONT) }
	l.t.Cleanup(resume)
	return resume
}

func TestFullLogDisksTakeDeletesAndRecover(t *testing.T) {
	if !inMountNamespace(t) {
		return
	}
	dir := t.TempDir()
	for _, name := range []string{"stream-1", "stream-2", "stream-3"} {
		mountDisk(t, filepath.Join(dir, "nodes", name), "40m")
	}
	l := startLoader(t, dir)
	resume := l.pauseSealing()
	l.insertUntilRefused()
	l.awaitStatus("disk_nearly_full")
	l.delete(0)
	resume()
	l.eventually(l.insert)

	// Now another program takes every last byte. The deletes need new blocks.
	for _, n := range l.WithRole(meta.StreamRole) {
		if err := os.WriteFile(filepath.Join(n.Dir, "other"), make([]byte, 40<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	var keys []int64
	for key := range int64(5000) {
		keys = append(keys, key)
	}
	l.delete(keys...)
	for _, n := range l.WithRole(meta.StreamRole) {
		l.check(os.Remove(filepath.Join(n.Dir, "other")))
	}
	l.eventually(l.insert)
	l.expectCount(l.rows - int64(len(keys)))
}

// The other two replicas have room, so inserts go on, and this one's own log fills its disk.
func TestOneFullLogDiskStopsNothingAndRecovers(t *testing.T) {
	if !inMountNamespace(t) {
		return
	}
	dir := t.TempDir()
	mountDisk(t, filepath.Join(dir, "nodes", "stream-2"), "20m")
	l := startLoader(t, dir)
	resume := l.pauseSealing()
	for range 30 {
		l.eventually(l.insert)
	}
	l.awaitStatus("log_disk_failed")
	resume()
	l.eventually(func() error {
		_, err := l.try("status")
		return err
	})
	l.WithRole(meta.StreamRole)[0].Kill()
	l.eventually(l.insert)
	l.expectCount(l.rows)
}

func TestASharedDiskThatIsFullCanBeEmptied(t *testing.T) {
	if !inMountNamespace(t) {
		return
	}
	dir := t.TempDir()
	mountDisk(t, dir, "100m")
	mountDisk(t, filepath.Join(dir, "nodes", "meta-1"), "256m") // etcd allocates 128 MB as it starts.
	l := startLoader(t, dir)
	fill := func() {
		l.eventually(l.insert)
		l.insertUntilRefused()
		l.check(l.c.Flush(t.Context()))
	}
	fill()
	l.delete(0)
	l.expectCount(l.rows - 1)
	l.check(l.client.Drop(t.Context(), "load"))
	l.createCollection()
	fill()
	var keys []int64
	for key := range l.rows {
		keys = append(keys, key)
	}
	l.delete(keys...)
	l.eventually(func() error {
		if space := disk.Measure(dir); space.NearlyFull() {
			return fmt.Errorf("%d bytes are free", space.Free)
		}
		return l.insert()
	})
	l.expectCount(l.rows - int64(len(keys)))
}
