package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Nobody declares a bulk load. The planner infers one from cuts that queue, and until
// they stop it trades memory and the quality of cells for speed. See journal/handoff/bulk-load.md.
const (
	// maxRerouted bounds the bytes that regions gain while they are being compacted.
	// Seal jobs must hold them all, and route them a second time.
	maxRerouted = 320 << 20
	// maxOverfill bounds the bytes that a region gains while it waits to be compacted.
	maxOverfill = 256 << 20
	// floodCuts that wait for one wave, and were made for their size, show a bulk load.
	// It is taken to go on for floodSeals times the age of a seal.
	floodCuts, floodSeals = 4, 15
	// crowdPerIndexer compactions under way are a rush, as after a bulk load, in which
	// the object store is the limit. A trickle never gets there.
	crowdPerIndexer = 4
	// In a bulk load regions wait until they have gained this many times more, and split
	// three or four ways. That halves the rewriting, while nobody needs good cells.
	patienceWhenLoading = 2.5
)

// loading reports whether rows are arriving as fast as they can be taken.
func (p *Planner) loading() bool {
	return p.now.Sub(p.sealing.flooded) < floodSeals*p.policy.SealAge
}

// rushing reports whether handoff should be as fast as it can, at some cost in memory:
// in a bulk load, or the crowd of compactions that follows one.
func (p *Planner) rushing() bool {
	return p.loading() || len(p.compactions.all) > crowdPerIndexer*len(p.crew())
}

// overfull reports whether some region is getting too large for a job to hold. A bulk
// load then gets only the usual cuts, which slows it until compaction has caught up.
func (p *Planner) overfull() bool {
	for i := range p.view.Regions { // by index, since copying each region would take most of the time
		if p.view.Regions[i].AddedBytes > maxOverfill {
			return true
		}
	}
	return false
}

// outrunsCompaction reports whether the next wave should wait until it can commit
// a compaction. The shards' backlogs then fill, and slow the writers down.
func (p *Planner) outrunsCompaction() bool {
	gained := 0
	for _, c := range p.compactions.all {
		if !c.ready {
			gained += p.gained(c)
		} else if c.cut == nil {
			return false
		}
	}
	return gained > maxRerouted
}

// threatensSeals reports whether the seals will soon have to wait for c, among others.
func (p *Planner) threatensSeals(c *compaction) bool {
	gained := 0
	for _, other := range p.compactions.all {
		if !other.ready {
			gained += p.gained(other)
		}
	}
	return gained > maxRerouted/2 && p.gained(c) > 0
}

// patience returns by how much a bulk load stretches the share of added rows at which r
// is due. A region of wide rows must still come due well before it is overfull.
func (p *Planner) patience(r view.Region, share float64) float64 {
	most := maxOverfill / 2 / (share * float64(max(r.Bytes, 1)))
	return max(1, min(patienceWhenLoading, most))
}

// logWave says where a bulk load's time goes, as each of its views is published.
func (p *Planner) logWave() {
	if wave := p.sealing.wave(); len(wave) > 1 && wave[0].proposed {
		indexed := slices.MaxFunc(wave, func(a, b *cut) int { return a.indexed.Compare(b.indexed) }).indexed
		p.log.Info("published a wave", "cuts", len(wave), "waiting", len(p.sealing.waiting()),
			"commits", len(wave[0].commits), "compacting", len(p.compactions.all), "regions", len(p.view.Regions),
			"lag", p.view.Number-p.view.Oldest, "index_ms", indexed.Sub(wave[0].sent).Milliseconds(), "load_ms", p.now.Sub(indexed).Milliseconds())
	}
}
