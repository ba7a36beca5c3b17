package faults

import (
	"time"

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
		{name: "query-power-cuts", options: pair, seal: seals, rows: rows, before: ownDisks("query-1", "query-2"), play: queryPowerCuts},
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
