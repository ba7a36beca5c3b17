package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// imageScenarios restart query nodes on the images that they left. With larger seals than
// usual, regions outlast a fault, so that the images are used and are out of date.
func imageScenarios() []scenario {
	const seals, rows = "4000,150ms", 30_000
	pair := local.Options{Query: 2}
	return []scenario{
		{name: "query-images", options: pair, seal: seals, rows: rows, play: queryImages},
		{name: "query-images-without-vectors", options: pair, seal: seals, rows: rows, noVectorCache: true, play: queryImages},
		{name: "query-power-cuts", options: pair, seal: seals, rows: rows, before: mountQueryDisks, play: queryPowerCuts},
	}
}

// staleDisk gives nodes back the disks that they had two checkpoints ago, so that no delta has the deletes that they missed.
func staleDisk(who target) fault {
	return fault{"stale disk on " + who.name, false, who.victims, func(r *run, victims nodes) {
		var restores []func()
		for _, n := range victims {
			restores = append(restores, r.backUp(n))
		}
		checkpoints := func() float64 {
			return r.metric(`tidewater_index_job_seconds_count{job="checkpoint",outcome="done"}`, r.WithRole("index")...)
		}
		for range 2 {
			before := checkpoints()
			r.await("a checkpoint", func() bool { return checkpoints() > before })
		}
		for _, restore := range restores {
			restore()
		}
	}}
}

// sufferWithImages suffers each fault in turn, and fails unless some led to rows being restored from images.
func (r *run) sufferWithImages(faults ...fault) {
	restored := 0.0
	for _, f := range faults {
		r.suffer(0, f)
		rows := r.metric("tidewater_query_restored_rows_total", r.WithRole("query")...)
		r.note("the running query nodes restored %.0f rows from images", rows)
		restored += rows
	}
	if restored == 0 {
		r.Error("no image was used, so this proves nothing")
	}
}

func queryImages(r *run) {
	all := every("query")
	r.sufferWithImages(staleDisk(all), staleDisk(queryNode))
	r.sufferWithImages(kill.to(queryNode), kill.toAll(all), flippedBits.toAll(all), cutFiles.toAll(all))
}

func (r *run) mustRun(name string, args ...string) {
	r.Helper()
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		r.Fatalf("%s %v: %v: %s", name, args, err, out)
	}
}

// mountQueryDisks puts each query node's folder on a file system of its own, in a file.
func mountQueryDisks(r *run) {
	r.must(os.MkdirAll(filepath.Join(r.dir, "nodes"), 0o755))
	for _, name := range []string{"query-1", "query-2"} {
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
	r.mustRun("mount", "-o", "loop", volume+".img", volume)
}}

func queryPowerCuts(r *run) {
	for _, f := range []fault{powerCut.to(queryNode), powerCut.toAll(every("query")), powerCut.toAll(every("query"))} {
		// The first cut of each pair finds whole images with unwritten ends. The second finds them just cut and extended.
		for _, n := range r.WithRole("query") {
			r.mustRun("sync", "--file-system", r.volume(n.Name))
		}
		time.Sleep(time.Duration(r.rand.Int64N(int64(6 * time.Second))))
		r.sufferWithImages(f, f)
	}
}
