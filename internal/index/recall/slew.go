package recall

import (
	"math"
	"time"
)

// In a large collection, a few bad samples could multiply the cells of a class's searches by ten. If it is busy,
// that overloads the cluster before more samples can overrule them. So its effort may rise only slowly.
// See journal/bugs/bug-342-nprobe-runs-away.md.
const (
	// That applies above slewedCells, to a class with over slewedSearches recent searches.
	slewedCells, slewedSearches = 10_000, 500
	// Its factor may reach freeFactor at once, and from there double once in each maxFactorDoubling.
	freeFactor = unlikeKind * priorCorrection
)

// slewLimiter limits how fast a class's correction, times its penalty, may rise.
type slewLimiter struct {
	last float64
	at   time.Duration
}

// limit returns the factor to use now, in place of the one wanted.
func (l *slewLimiter) limit(wanted float64, busy bool, now time.Duration) float64 {
	if busy && wanted > freeFactor {
		wanted = min(wanted, max(l.last, freeFactor)*math.Exp2(float64(now-l.at)/float64(maxFactorDoubling)))
	}
	l.last, l.at = wanted, now
	return wanted
}
