package fieldsearch

import (
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/index/postings"
)

// Narrow returns the words of a new bitmap like part.Visible(), without the rows whose terms fail a filter's plan.
// The rows that are left must still be matched. The result means nothing if the meter stops the read.
func Narrow(part Part, plan *filter.TextPlan, meter *filter.Meter) []uint64 {
	visible := part.Visible()
	if plan.Args != nil {
		return atLeast(plan.Least, len(plan.Args), visible.Words, meter, func(i int) []uint64 { return Narrow(part, plan.Args[i], meter) })
	}
	index := part.Postings(postings.Field{Attr: plan.Attr, Analyzer: plan.Analyzer})
	having := postings.RowSet{Base: visible.Base, Words: make([]uint64, len(visible.Words))}
	return atLeast(plan.Least, len(plan.Terms), visible.Words, meter, func(i int) []uint64 {
		meter.SpendOnRows(index.MayHave(postings.Word(plan.Terms[i]), having))
		return having.Words
	})
}

// atLeast returns those of some rows that may be in at least so many of n sets. It is exact for one set, and for all n.
func atLeast(least, n int, rows []uint64, meter *filter.Meter, set func(i int) []uint64) []uint64 {
	kept := make([]uint64, len(rows))
	if least == n {
		copy(kept, rows)
	}
	for i := 0; i < n && least <= n && meter.SpendOnRows(rowWork+2*len(rows)); i++ {
		for j, word := range set(i) {
			if least == n {
				kept[j] &= word
			} else {
				kept[j] |= word & rows[j]
			}
		}
	}
	return kept
}
