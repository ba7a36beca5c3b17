package faults

import (
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// logPowerCuts cuts the power of every log replica, while the logs have the only copy of the recent writes.
func logPowerCuts() scenario {
	all := powerCut.toAll(every("stream"))
	return scenario{name: "log-power-cuts", seal: rareSeals, before: ownDisks("stream-1", "stream-2", "stream-3"), play: inTurn(all, powerCut.to(leader), all, all)}
}

func (r *run) mustRun(name string, args ...string) {
	r.Helper()
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		r.Fatalf("%s %v: %v: %s", name, args, err, out)
	}
}

// ownDisks puts each node's folder on a file system of its own, in a file.
func ownDisks(names ...string) func(*run) {
	return func(r *run) {
		r.must(os.MkdirAll(filepath.Join(r.dir, "nodes"), 0o755))
		for _, name := range names {
			volume := r.volume(name)
			r.must(os.MkdirAll(volume, 0o755))
			for _, command := range [][]string{{"mkfs.ext4", "-q", volume + ".img", "512M"}, {"mount", "-o", "loop", volume + ".img", volume}} {
				if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
					r.Skipf("cannot mount a disk image: %v: %s", err, out)
				}
			}
			r.Cleanup(func() { r.mustRun("umount", "-l", volume) })
			r.must(os.Mkdir(filepath.Join(volume, "data"), 0o755))
			r.must(os.Symlink(filepath.Join(volume, "data"), filepath.Join(r.dir, "nodes", name)))
		}
	}
}

// These are Linux's EXT4_IOC_SHUTDOWN, and its flag for flushing neither the journal nor any data.
const shutDownFileSystem, withoutFlush = 0x8004587d, 2

// powerCut kills a node, and loses whatever its file system had not yet written.
var powerCut = harm{"power cut on %s", true, func(r *run, n *local.Node) {
	r.kill(n)
	r.current.BadDisk = true
	volume := r.volume(n.Name)
	// This folder exists only on the node's own file system, so no other can be shut down by mistake.
	dir, err := os.Open(filepath.Join(volume, "lost+found"))
	r.must(err)
	r.must(unix.IoctlSetPointerInt(int(dir.Fd()), shutDownFileSystem, withoutFlush))
	r.must(dir.Close())
	r.await("the disk to unmount", func() bool { return exec.Command("umount", volume).Run() == nil })
	// Another test's mount namespace may still hold the dead file system, and mounting the same file would bring that back.
	r.mustRun("cp", "--sparse=always", volume+".img", volume+".cut")
	r.must(os.Rename(volume+".cut", volume+".img"))
	r.mustRun("mount", "-o", "loop", volume+".img", volume)
}}
