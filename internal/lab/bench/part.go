package bench

import (
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// Part says which share of a benchmark one process runs. Part i of n owns every
// n'th row, key and query from i on, so no two parts ever write one key, and
// each knows the whole truth about its own. The zero Part runs all of it.
type Part rendezvous.Seat

// first reports whether this part does what only one may: manage the
// collection, and watch the server's processes.
func (p Part) first() bool { return p.Index == 0 }

// share returns how many of the first n rows are this part's.
func (p Part) share(n int) int { return (n - p.Index + p.Count - 1) / p.Count }

// global turns one of the part's own numbers into the whole benchmark's.
func (p Part) global(n uint64) uint64 { return n*uint64(p.Count) + uint64(p.Index) }

// key returns what the server calls one of the ledger's IDs.
func (p Part) key(id uint32) int64 { return int64(p.global(uint64(id))) }

// id is the inverse of key. A negative key, which nobody wrote, is every part's
// to complain of.
func (p Part) id(key int64) (id int64, own bool) {
	if key < 0 {
		return key, true
	}
	return key / int64(p.Count), key%int64(p.Count) == int64(p.Index)
}

// partSource numbers a part's rows and queries from 0, as its ledger does.
type partSource struct {
	workload.Source
	Part
}

func (s partSource) AppendRow(dst []float32, n uint64) []float32 {
	return s.Source.AppendRow(dst, s.global(n))
}

func (s partSource) AppendQuery(dst []float32, n, newest uint64) []float32 {
	return s.Source.AppendQuery(dst, s.global(n), newest*uint64(s.Count))
}
