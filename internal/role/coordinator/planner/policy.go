package planner

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/index/ivf"
)

// Policy says how large seals and regions grow.
type Policy struct {
	// A seal begins once SealRows changes wait, or one has waited for SealAge, or at half of both.
	SealRows int
	SealAge  time.Duration
	// EraseWithin is how long a deleted row may stay in a file. Zero means for ever.
	EraseWithin time.Duration

	// leastBudget, unless zero, replaces leastBudgetPerCore times the cores, which would dwarf a tiny collection.
	leastBudget int
}

// DefaultPolicy keeps the growing side to a few seconds of writes, which bounds
// what a query must scan there, without publishing so often that views cost much.
var DefaultPolicy = Policy{SealRows: 100_000, SealAge: 2 * time.Second, EraseWithin: defaultEraseWithin}

// defaultEraseWithin costs a collection that is seldom written two rewrites a day
// at most. One under churn is rewritten more often than that in any case.
const defaultEraseWithin = 24 * time.Hour

// ParsePolicy reads "rows,age", such as "200,150ms". Empty means DefaultPolicy.
func ParsePolicy(text string) (Policy, error) {
	if text == "" {
		return DefaultPolicy, nil
	}
	rowsText, ageText, _ := strings.Cut(text, ",")
	rows, rowsErr := strconv.Atoi(rowsText)
	age, ageErr := time.ParseDuration(ageText)
	if rowsErr != nil || ageErr != nil || rows <= 0 || age <= 0 {
		return Policy{}, fmt.Errorf("%q is not a number of rows and an age, such as 200,150ms", text)
	}
	return Policy{SealRows: rows, SealAge: age, EraseWithin: defaultEraseWithin}, nil
}

// waitedEnough reports whether to seal so many changes, of which the oldest has waited so long. A large seal takes a
// second or more to cross the links, so under heavy writes it begins sooner. See journal/handoff/trips-to-the-store.md.
func (p Policy) waitedEnough(changes int, waited time.Duration) bool {
	return changes > 0 && waited >= p.SealAge || p.heavy(changes) && 2*waited >= p.SealAge
}

// heavy reports whether a seal of so many changes is a large one.
func (p Policy) heavy(changes int) bool { return 2*changes >= p.SealRows }

// sealBytes bounds one seal, which an index node must hold in memory. It is above
// the trigger, and by default too large for such deltas to be merged.
func (p Policy) sealBytes(dim int) int { return min(4*p.SealRows*(4*dim+10), 80<<20) }

// regionRows is the most that compaction puts in one region: 250 cells by default.
func (p Policy) regionRows() int { return max(16, p.SealRows*64/100) }

// maxRegionBytes is what the usual region weighs at 768 dimensions. One may double before
// it is compacted, and the job then takes most of a gigabyte, on each core of an index node.
const maxRegionBytes = 200 << 20

// minRegionBytes keeps a policy of tiny seals from giving each wide row a region of its own.
const minRegionBytes = 8 << 20

// regionBytes is the most that compaction puts in one region, counting keys, vectors and fields.
// Like regionRows, it shrinks with the seals.
func (p Policy) regionBytes() int {
	return min(max(minRegionBytes, maxRegionBytes*p.regionRows()/DefaultPolicy.regionRows()), maxRegionBytes)
}

// cellRows shrinks only when regions would otherwise have too few cells.
func (p Policy) cellRows() int { return min(max(4, p.regionRows()/minCellsPerRegion), ivf.RowsPerCell) }

const (
	// copies is how many query nodes hold each region, unless it is hot.
	copies = 2
	// retryPause follows a failure, so that a lasting one is not a busy loop.
	retryPause = 250 * time.Millisecond
	// storeTimeout is how long the planner's own work on the object store may make no progress.
	storeTimeout = 30 * time.Second
)

// allow returns a generous time for some bytes of work: base, and a second more
// for each 20 MB, which is several times slower than one busy core.
func allow(base time.Duration, bytes int) time.Duration {
	return base + time.Duration(bytes/20_000)*time.Millisecond
}
