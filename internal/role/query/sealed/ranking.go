package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/filter"
)

// Any search can ask for an index, and its operand must then be evaluated on every row. That is done
// between views, so costly operands, such as paths into long JSON, get only so much work at a time.
// An index that needs more is made over several calls of Index. Searches meanwhile test the rows
// themselves, at their callers' expense. The limits are in the units of filter.Meter.
const (
	// freeRankWork is allowed for every row. It covers any plain field, and a path into 500 bytes of JSON.
	freeRankWork = 1 << 10
	// maxRankWork is what one call of Index or Advance may do beyond that, which is about 0.1 s.
	maxRankWork = 1 << 26
)

// ranker evaluates operands for one call of Index or Advance.
type ranker struct {
	pacer *pacer
	meter filter.Meter
	spent int64 // of maxRankWork
}

func newRanker(pacer *pacer) *ranker {
	return &ranker{pacer: pacer, meter: filter.Meter{Pause: func() error { return nil }}}
}

// rank takes the ranks of some rows from the first on, and appends those of the rest. It
// reports false if it has stopped short, for want of an allowance.
func (k *ranker) rank(test *filter.Test, c *columns, first uint32, ranks []filter.Rank) (_ []filter.Rank, done bool) {
	if !k.exhausted() { // Otherwise it may stop after one row.
		ranks = slices.Grow(ranks, int(c.rows-first)-len(ranks))
	}
	for row := first + uint32(len(ranks)); row < c.rows; row++ {
		key, attrs := c.row(row)
		k.meter.Reset()
		ranks = append(ranks, k.meter.Rank(test, key, attrs))
		k.pacer.step()
		if excess := k.meter.Work() - freeRankWork; excess > 0 {
			k.spent += excess
			if k.exhausted() {
				return ranks, row+1 == c.rows
			}
		}
	}
	return ranks, true
}

func (k *ranker) exhausted() bool { return k.spent > maxRankWork }

// withoutOperand returns specs less an operand's index, and less its marks in the others.
func withoutOperand(specs []indexSpec, operand string) (rest []indexSpec) {
	for _, spec := range specs {
		if spec.test.Operand != operand {
			spec.combined = slices.DeleteFunc(slices.Clone(spec.combined), func(other string) bool { return other == operand })
			rest = append(rest, spec)
		}
	}
	return rest
}
