package recall

import "math"

const (
	// UsualLimit is the limit of most searches. Its curve is learnt first, by rehearsal,
	// and the others lean on it until they have samples of their own.
	UsualLimit = 10
	// trusted is how many samples a curve needs before it speaks for itself.
	trusted = Rehearsals / 4
	// noiseFactor is how much harder than blindEffort an idle gateway searches data that
	// it knows nothing of, in case that is noise.
	noiseFactor = 8
)

// Need is what a search asks of a collection of so many cells.
type Need struct {
	Recall       float64
	Limit, Cells int
}

// Effort returns how many cells to probe, given the curves of the search's own limit and
// of UsualLimit. A curve with too few samples may raise the effort but never lower it:
// the next best evidence sets a floor. That is the usual curve, and after that the worst
// case, which is paid for only if idle says that nobody is kept waiting.
func (n Need) Effort(own, usual *Curve, idle func() bool) float64 {
	effort := own.Effort(n.Recall, n.Cells)
	if own.Knows(n.samples(), n.Cells) {
		return effort
	}
	// Effort grows as about the cube root of the limit.
	effort = max(effort, usual.Effort(n.Recall, n.Cells)*math.Cbrt(max(1, float64(n.Limit)/UsualLimit)))
	if own.Knows(trusted, n.Cells) || usual.Knows(trusted, n.Cells) || !idle() {
		return effort
	}
	return noiseFactor * effort
}

// samples returns how many are enough. A search for a few rows seldom misses any, so it
// takes many to be sure.
func (n Need) samples() int {
	if n.Limit < UsualLimit/2 {
		return settled
	}
	return trusted
}
