package bench

import (
	"fmt"
	"slices"
	"time"
)

// Burst multiplies the rate of some calls for part of the window.
type Burst struct {
	// From and To count from the start of the window.
	From, To time.Duration
	// Calls is queries, inserts, deletes or all.
	Calls  string
	Factor float64
}

var burstKinds = map[string][]kind{
	"queries": {strongQuery, sessionQuery, boundedQuery},
	"inserts": {insertCall, replaceCall},
	"deletes": {deleteCall},
	"all":     {strongQuery, sessionQuery, boundedQuery, insertCall, replaceCall, deleteCall, editCall},
}

func (b Burst) validate() error {
	if burstKinds[b.Calls] == nil || b.Factor <= 0 || b.From < 0 || b.To <= b.From {
		return fmt.Errorf("a burst needs queries, inserts, deletes or all, a positive factor and a length: %+v", b)
	}
	return nil
}

// A stage is a stretch of a run in which the rates do not change. Its times count from the start of the warm-up.
type stage struct {
	from, to time.Duration
	rates    [kinds]float64 // calls a second
}

func (s *stage) total() (rate float64) {
	for _, r := range s.rates {
		rate += r
	}
	return rate
}

// rates returns the calls a second that one of so many parts sends, outside bursts.
func (l Load) rates(parts int) [kinds]float64 {
	puts := l.insertedRows() / rowsPerCall
	rates := [kinds]float64{
		strongQuery:  l.Rate * strongShare,
		sessionQuery: l.Rate * sessionShare,
		boundedQuery: l.Rate * (1 - strongShare - sessionShare),
		insertCall:   puts * (1 - replaceShare),
		replaceCall:  puts * replaceShare,
		deleteCall:   puts * deletesPerQuery / insertsPerQuery,
		editCall:     l.editedRows() / rowsPerCall,
	}
	if l.Soak {
		rates[deleteCall] = rates[insertCall]
	}
	for k := range rates {
		rates[k] /= float64(parts)
	}
	return rates
}

// stages divides the run wherever a burst begins or ends.
func (l Load) stages(parts int) (stages []stage) {
	edges := []time.Duration{0, l.WarmUp + l.Duration}
	for _, b := range l.Bursts {
		edges = append(edges, l.WarmUp+min(b.From, l.Duration), l.WarmUp+min(b.To, l.Duration))
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := range len(edges) - 1 {
		s := stage{from: edges[i], to: edges[i+1], rates: l.rates(parts)}
		for _, b := range l.Bursts {
			if l.WarmUp+b.From <= s.from && s.from < l.WarmUp+b.To {
				for _, k := range burstKinds[b.Calls] {
					s.rates[k] *= b.Factor
				}
			}
		}
		stages = append(stages, s)
	}
	return stages
}
