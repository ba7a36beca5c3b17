package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector"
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
	// While writes go on, a dead row that a new one has replaced counts for replacedWeight. Steady churn then
	// rewrites about two rows for each one written, and not three. See journal/performance/cheaper-writes.md.
	replacedWeight = 0.5
	// Rows added for each in the base. Growth is geometric, so however large a
	// collection gets, each row is rewritten about twice on the way.
	addedLow, addedHigh = 0.6, 1.2
	// The same shares apply to bytes, since a few wide rows can outweigh a base of narrow ones.
	// They count once the added bytes are minAddedShare of a full region.
	minAddedShare = 0.125
	// addedWhenQuiet is the share at which cells are redrawn once writes have
	// stopped for quietSeals, or a load has given way to ordinary writes.
	addedWhenQuiet, quietSeals = 0.3, 3
	// Until settleSeals, that goes for rows that the redrawing itself evicts, too.
	settleSeals = 15
	// A cell that has gained crowdedCell times the usual size, from near-duplicates
	// or a new category, has its region redrawn at addedWhenCrowded.
	crowdedCell, addedWhenCrowded = 4, 0.15
)

// pickerInput is all that the choice of compactions depends on.
type pickerInput struct {
	regions []view.Region
	stats   []*region // of each region
	metric  vector.Metric
	// needsLengths has the regions rewritten whose lengths are unknown, since every search must ask those for long rows.
	needsLengths bool

	cellRows, regionBytes int // the usual size of a cell, and the greatest of a region

	// A region whose base is older than one of these must be rewritten, however little it has changed: to let old
	// deltas go or because a client asked, to erase deleted rows in time, or to replace a damaged delta.
	oldestBase, erasureBase, repairBase hlc.Timestamp

	newestWrite hlc.Timestamp
	quietSeals  float64 // how long nothing has been written, in units of the seal age
}

// candidate is a region with a score, which is 1 or more if the region is due for compaction.
type candidate struct {
	region *view.Region
	stats  *region
	score  float64

	urgent  bool // answers may be wrong, or every search scans the whole region, so it waits for no budget
	repairs bool // it replaces a damaged file
	erases  bool // it may hold deleted rows whose deadline is approaching
}

// rank orders candidates before their scores do. Lower goes first.
func (c candidate) rank() int {
	switch {
	case c.urgent:
		return 0
	case c.repairs:
		return 1
	}
	return 2
}

// pickCompactions scores the regions that are eligible. It returns those that are due, most pressing
// first, and the best of the others that could begin early, whose region is nil if there is none. It changes nothing.
func pickCompactions(in *pickerInput, eligible func(*view.Region, *region) bool, couldBeginEarly func(*view.Region) bool) (due []candidate, next candidate) {
	for i, stats := range in.stats {
		r := &in.regions[i]
		if !eligible(r, stats) {
			continue
		}
		c := in.assess(r, stats)
		if c.score >= 1 {
			due = append(due, c)
		} else if c.score > max(next.score, earlyScore) && couldBeginEarly(r) {
			next = c
		}
	}
	slices.SortStableFunc(due, func(a, b candidate) int { return cmp.Or(a.rank()-b.rank(), cmp.Compare(b.score, a.score)) })
	return due, next
}

// assess scores a region by how far it has gone toward the nearest of its thresholds.
func (in *pickerInput) assess(r *view.Region, stats *region) candidate {
	limits := usualThresholds(r)
	c := candidate{
		region: r, stats: stats,
		score:   max(in.deadShare(r, stats)/limits.dead, in.addedScore(r, in.addedThreshold(r, stats, limits.added))),
		urgent:  stats.disputed || !r.Suits(in.metric),
		repairs: stats.damaged || r.Base < in.repairBase,
		erases:  r.Base < in.erasureBase,
	}
	if c.urgent || c.repairs || c.erases || r.Base < in.oldestBase || r.PredatesLineage() || in.needsLengths && !r.Lengths.Known() {
		c.score = max(c.score, 1)
	}
	return c
}

// deadShare returns a region's dead rows for each live one, less the allowance for churn.
func (in *pickerInput) deadShare(r *view.Region, stats *region) float64 {
	if in.quietSeals > quietSeals {
		return stats.deadShare()
	}
	return stats.deadShare() - (1-replacedWeight)*float64(min(stats.dead, r.Added))/float64(max(stats.live, 1))
}

// thresholds are the shares of dead and of added rows at which a region is due.
type thresholds struct{ dead, added float64 }

func usualThresholds(r *view.Region) thresholds {
	jitter := float64(xxhash.Sum64String(r.File)) / math.MaxUint64
	return thresholds{dead: deadLow + jitter*(deadHigh-deadLow), added: addedLow + jitter*(addedHigh-addedLow)}
}

// addedScore returns what a region has gained, as a multiple of the share at which it is due.
func (in *pickerInput) addedScore(r *view.Region, share float64) float64 {
	return max(
		float64(r.Added)/max(share*float64(r.Rows), float64(in.cellRows)),
		float64(r.AddedBytes)/max(share*float64(r.Bytes), minAddedShare*float64(in.regionBytes)),
	)
}

// addedThreshold adjusts the usual share of added rows at which a region is due.
func (in *pickerInput) addedThreshold(r *view.Region, stats *region, usual float64) float64 {
	switch {
	case r.Base >= in.newestWrite && in.quietSeals > settleSeals:
		return usual // It has gained only evicted rows. Hurrying could pass them round for ever.
	case stats.crowd >= crowdedCell*in.cellRows:
		return addedWhenCrowded
	case in.quietSeals > quietSeals || stats.filledByLoad:
		return addedWhenQuiet
	}
	return usual
}
