package gateway

import (
	"hash/maphash"
	"math/rand/v2"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/filter"
)

const (
	// A habit gains one for each search that needs a survey and loses habitLoss for each
	// that does not, so it forms only where over four in five do.
	habitLoss, habitFormed, habitMost = 4, 16, 24
	// One search in habitChecks begins with the nearest cells regardless.
	habitChecks = 16
	// Under leastHabitEffort a first round is cheap, and has cells that a burst of
	// near-duplicates needs and so small a ring could lack.
	leastHabitEffort = 64
)

// habit says whether filters on some operands have lately needed a survey. If so the
// next begins with one, and saves a first round that would find next to nothing. A
// wrong guess costs time and no recall, so unrelated filters may share a habit.
type habit struct{ strength atomic.Int32 }

var habitSeed = maphash.MakeSeed()

func (c *collection) habitOf(e *filter.Expr) *habit {
	var sum uint64
	for _, test := range e.Sieve().Tests {
		sum += maphash.String(habitSeed, test.Operand)
	}
	return &c.habits[sum%uint64(len(c.habits))]
}

func (h *habit) surveys() bool {
	return h.strength.Load() >= habitFormed && rand.IntN(habitChecks) != 0
}

// note may lose one of two notes that race.
func (h *habit) note(surveyed bool) {
	old := h.strength.Load()
	next := max(old-habitLoss, 0)
	if surveyed {
		next = min(old+1, habitMost)
	}
	if next != old {
		h.strength.Store(next)
	}
}
