package planner

import "time"

// Among hundreds of nodes each holds one small neighbourhood, and equal shares of the rows leave some with several
// times the searches of the rest. So in a large cluster placement weighs a region by its searches as well as its rows.
// Nodes in popular neighbourhoods then hold fewer rows, and the others more, as far as their memory allows.
// See journal/cluster/levelling-heat.md.
const (
	// maxHeatShare is the most that searches count for. The coolest node then holds 1/(1-maxHeatShare) times the mean rows.
	maxHeatShare = 0.6
	// minProbesPerRegion, each second on average, makes a node's reading more than noise. With less traffic the last
	// weights stand, so that the regions do not move back every night.
	minProbesPerRegion = 5
	// popularityReadings is about how many readings a region's popularity is averaged over.
	popularityReadings = 6
	// firstReadingWithin is how long a new planner may need for a reading of every node.
	firstReadingWithin = 2*heatEvery + reviewEvery
	// A move takes a third of a core at each end. While searches run and the nodes stay the same, one is
	// under way for each nodesPerMove at most, so that few searches meet any.
	nodesPerMove = 16
)

// popularity is a region's probes for each row, as a multiple of the collection's.
type popularity struct {
	mean     float64
	readings int // up to popularityReadings; with none, the mean is unknown
}

func (p *popularity) add(reading float64) {
	p.readings = min(p.readings+1, popularityReadings)
	p.mean += (reading - p.mean) / float64(p.readings)
}

// heatWeights turns the regions' heat into weights for placement.
type heatWeights struct {
	share  float64 // of a weight that comes from searches
	readAt time.Time
}

// weigh returns the weight of one copy of a region, in rows.
func (w *heatWeights) weigh(rows, regionCopies int, p popularity) int {
	if p.readings == 0 {
		return rows
	}
	return int(float64(rows) * (1 - w.share + w.share*p.mean*copies/float64(regionCopies)))
}

// readHeat brings the weights up to date, if a reading is due and there is enough traffic for one.
func (p *placer) readHeat() {
	if !p.nodes.large() {
		p.weights.share = 0
		return
	}
	if p.now.Sub(p.weights.readAt) < heatEvery || !p.busy(p.stats.heat) {
		return
	}
	var heat, rows float64 // of the regions that have been measured
	for _, r := range p.view.Regions {
		if reading, measured := p.stats.heatOf(r); measured {
			heat, rows = heat+reading, rows+float64(p.rowsOf(r))
		}
	}
	if !p.busy(heat) {
		return
	}
	for _, r := range p.view.Regions {
		if reading, measured := p.stats.heatOf(r); measured {
			p.stats.of(r).popularity.add(reading / float64(max(p.rowsOf(r), 1)) * rows / heat)
		}
	}
	p.weights = heatWeights{share: p.affordableHeatShare(), readAt: p.now}
}

func (p *placer) busy(probes float64) bool {
	return probes > minProbesPerRegion*float64(len(p.view.Regions))
}

// mayLevel reports whether a move that repairs nothing may join so many others.
func (p *placer) mayLevel(moves int) bool {
	return p.nodesChanged || !p.nodes.large() || !p.busy(p.stats.heat) || moves < len(p.nodes.all)/nodesPerMove
}

// affordableHeatShare returns the share at which the coolest node would fill the memory that an average node has
// spare. It takes a row to need as much memory as it has bytes in the store, which errs on the safe side.
func (p *placer) affordableHeatShare() float64 {
	stored, spare := 1.0, 0.0
	for i := range p.view.Regions {
		stored += float64(copies * p.view.Regions[i].Size())
	}
	for _, h := range p.nodes.all {
		spare += float64(h.spareMemory)
	}
	return min(spare/(stored+spare), maxHeatShare)
}

// awaitsHeat reports whether the layout may follow weights that this planner has yet to learn. Levelling it
// by rows would then undo the last planner's work, only for this one to do it again.
func (p *placer) awaitsHeat() bool {
	return p.nodes.large() && p.weights.readAt.IsZero() && p.stats.probedBefore && !p.reachedOrWake(p.started.Add(firstReadingWithin))
}
