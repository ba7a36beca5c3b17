package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// What makes a region worth rewriting. A rewrite at share s writes 1/s rows for
// each one changed, so these trade bytes written against disk and cell quality.
// Where there is a range each region draws its own figure, or else regions that
// fill at the same rate would all come due together.
const (
	// Dead rows for each live one. The mean of 0.35 costs about three rows written
	// a delete, and leaves half that share dead on average. Query nodes free most
	// of a dead row's memory without waiting for this.
	deadLow, deadHigh = 0.15, 0.55
	// Rows added for each in the base. Growth is geometric, so however large a
	// collection gets, each row is rewritten about twice on the way.
	addedLow, addedHigh = 0.6, 1.2
	// The same shares apply to bytes, since a few wide rows can outweigh a base of narrow ones.
	// They count once the added bytes are minAddedShare of a full region.
	minAddedShare = 0.125
	// addedWhenQuiet is the share at which cells are redrawn once writes have
	// stopped for quietSeals, as after a bulk load.
	addedWhenQuiet, quietSeals = 0.3, 3
	// Until settleSeals, that goes for rows that the redrawing itself evicts, too.
	settleSeals = 15
	// A cell that has gained crowdedCell times the usual size, from near-duplicates
	// or a new category, has its region redrawn at addedWhenCrowded.
	crowdedCell, addedWhenCrowded = 4, 0.15
	// disputedUrgency puts a region that may be giving wrong answers ahead of those merely overdue.
	disputedUrgency = 10
)

// dueRegions returns the regions that should be rewritten, most urgent first, and
// the urgency of the first. If none is due, it may return one to be rewritten early.
func (p *Planner) dueRegions() (due []view.Region, most float64) {
	busy, oldest := p.compactions.inputs(), max(p.oldestBase(), p.erasureBase(), p.mendingBase())
	quiet := p.now.Sub(p.sealing.written)
	urgency := map[view.RegionID]float64{} // of those that are due
	var next view.Region                   // the most urgent
	var nextUrgency float64
	for i, known := range p.knownOfView() {
		r := &p.view.Regions[i]
		if busy[r.ID] || !p.due(known.notBefore) {
			continue
		}
		u := p.urgency(r, known, oldest, quiet)
		if u > nextUrgency {
			next, nextUrgency = *r, u
		}
		known.due = u >= 1
		if known.due {
			due, most, urgency[r.ID] = append(due, *r), max(most, u), u
		}
	}
	// When writes have stopped there is no wave to prevent, and the index should come to rest.
	writing := quiet <= quietSeals*p.policy.SealAge && !p.loading()
	if len(due) == 0 && writing && p.affordsEarly(next, nextUrgency) {
		return []view.Region{next}, 1
	}
	slices.SortStableFunc(due, func(a, b view.Region) int { return cmp.Compare(urgency[b.ID], urgency[a.ID]) })
	if p.rushing() && !p.loading() {
		// A load's deltas can go as its oldest bases do, which makes room in the store for the new ones.
		slices.SortStableFunc(due, func(a, b view.Region) int { return cmp.Compare(a.Base, b.Base) })
	}
	return due, most
}

// pendingRows counts the rows of the regions that are being compacted, are due, or will be due
// once writes have paused. Without the last, a load would look finished just before its splits began.
func (p *Planner) pendingRows() (rows int) {
	busy, oldest := p.compactions.inputs(), max(p.oldestBase(), p.erasureBase(), p.mendingBase())
	quiet := max(p.now.Sub(p.sealing.written), (quietSeals+1)*p.policy.SealAge)
	for i, known := range p.knownOfView() {
		r := &p.view.Regions[i]
		if busy[r.ID] || p.urgency(r, known, oldest, quiet) >= 1 {
			rows += r.Rows + r.Added
		}
	}
	return rows
}

// urgency is 1 or more if a region is due, given that nothing has been written for the quiet time.
func (p *Planner) urgency(r *view.Region, known *region, oldestBase hlc.Timestamp, quiet time.Duration) float64 {
	if !r.Suits(p.collection.Metric) {
		return math.Inf(1) // every query scans it whole
	}
	draw := float64(xxhash.Sum64String(r.File)) / math.MaxUint64
	if known.disputed {
		return disputedUrgency
	}
	added := addedLow + draw*(addedHigh-addedLow)
	switch {
	case r.Base >= p.sealing.newest && quiet > settleSeals*p.policy.SealAge:
		// It has gained only evicted rows. Hurrying could pass them round for ever.
	case p.loading() && quiet <= quietSeals*p.policy.SealAge:
		added *= p.patience(*r, added)
	case known.crowd >= crowdedCell*p.policy.cellRows():
		added = addedWhenCrowded
	case quiet > quietSeals*p.policy.SealAge:
		added = addedWhenQuiet
	}
	urgency := max(
		known.deadShare()/(deadLow+draw*(deadHigh-deadLow)),
		float64(r.Added)/max(added*float64(r.Rows), float64(p.policy.cellRows())),
		float64(r.AddedBytes)/max(added*float64(r.Bytes), minAddedShare*float64(p.regionBytes())),
	)
	if r.Base < oldestBase || known.damaged || r.PredatesLineage() {
		return max(urgency, 1)
	}
	return urgency
}

// oldestBase returns the time before which no region's base should lie. Every
// region keeps all the deltas since its base, so one that nobody writes to would
// keep them for ever. They may weigh as much as the base files, and no more.
func (p *Planner) oldestBase() (oldest hlc.Timestamp) {
	if wanted := p.compactions.wanted; wanted <= p.view.Frontier {
		oldest = wanted
	}
	allowance := p.sealBytes()
	for _, r := range p.view.Regions {
		allowance += r.Bytes
	}
	if p.loading() { // Most of what they hold is then in no base yet.
		allowance *= 2
	}
	for _, d := range slices.Backward(p.view.Deltas) {
		if d.Earliest == 0 {
			continue // Compaction made it. To count it could chase its rows round for ever.
		}
		if allowance -= d.Bytes; allowance < 0 {
			return max(oldest, d.After+1)
		}
	}
	return oldest
}
