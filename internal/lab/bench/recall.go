package bench

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// A sample is an exchange in the form that every part can judge.
type sample struct {
	Level                      kind
	Query, Scores              []float32
	Keys                       []int64
	Sent, AckedBefore, Replied time.Duration
	Snapshot                   hlc.Timestamp
	Filter                     workload.Predicate
	Grouping                   workload.Grouping
	K                          int
	Use                        use
}

func (e *exchange) sample() sample {
	h := e.horizon
	return sample{e.level, e.query, e.scores, e.ids, e.sent, h.ackedBefore, h.replied, h.snapshot, e.filter, e.grouping, e.k, e.use}
}

// exchange returns the sample as a part sees it whose run began up to skew
// sooner or later than the sender's.
func (s sample) exchange(skew time.Duration) *exchange {
	return &exchange{
		answer: answer{ids: s.Keys, scores: s.Scores, snapshot: s.Snapshot},
		level:  s.Level, query: s.Query, filter: s.Filter, grouping: s.Grouping, k: s.K, sent: s.Sent - skew, use: s.Use,
		horizon: horizon{ackedBefore: s.AckedBefore - skew, snapshot: s.Snapshot, replied: s.Replied + skew},
	}
}

// A use says which of the report's figures a query's recall counts towards.
type use struct {
	// Overall is set for evenly spaced queries of the window.
	Overall bool
	// InWindow and InFirst choose the figures of a marketplace's Kind.
	InWindow, InFirst bool
	Kind              int
	// Exact is set for an exact search, which counts towards none but must miss nothing.
	Exact bool
}

// sampleEvery returns the spacing of the samples of a share of the window's queries.
func (r *run) sampleEvery(share float64) uint64 {
	return max(1, uint64(share*r.load.Rate*r.load.Duration.Seconds())/uint64(max(1, r.load.RecallSamples)))
}

// keep sets a query aside for the brute force after the run, if a figure needs its
// recall. It also keeps up to RecallSamples short answers, to see if they were complete.
func (r *run) keep(e *exchange) {
	scored := e.use.Overall || e.use.InWindow || e.use.InFirst || e.use.Exact
	if r.load.RecallSamples == 0 || !scored && !r.mayBeShort(e) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !scored {
		if r.keptShort >= r.part.share(r.load.RecallSamples) {
			return
		}
		r.keptShort++
	}
	r.kept = append(r.kept, e.sample())
}

// A score is a sample's recall, and when it was sent.
type score struct {
	use
	sent   time.Duration
	recall float64
}

// evidence is what one part's rows say about a sample, in true distances.
type evidence struct {
	Nearest  nearest
	Returned []float32
	// A grouped search has these too.
	Groups         nearestGroups
	ReturnedGroups []int64 // of each of Returned
}

// scoreRecall compares every part's samples with the rows that were live for
// them. Each part scans its own rows. It runs after the window so as to take no
// processor time from the server.
func (r *run) scoreRecall(ctx context.Context) error {
	if r.load.RecallSamples == 0 {
		return nil
	}
	kept, err := rendezvous.Pool(ctx, r.meeting, r.kept)
	if err != nil {
		return err
	}
	var samples []*exchange
	for part := range kept {
		for _, s := range kept[part] {
			r.scores = append(r.scores, score{use: s.Use, sent: s.Sent})
			if part == r.part.Index {
				samples = append(samples, s.exchange(0))
				continue
			}
			samples = append(samples, s.exchange(r.skew))
			r.checkRows(samples[len(samples)-1], true)
		}
	}
	r.report(Scoring, nil, "%d queries against %d rows", len(samples), r.ledger.rowCount.Load())
	parts, err := rendezvous.Pool(ctx, r.meeting, r.bruteForce(ctx, samples))
	if err != nil {
		return err
	}
	for i, e := range samples {
		var all evidence
		for _, part := range parts {
			all.Nearest.merge(part[i].Nearest, e.k)
			all.Returned = append(all.Returned, part[i].Returned...)
			all.Groups.merge(part[i].Groups, e.k)
			all.ReturnedGroups = append(all.ReturnedGroups, part[i].ReturnedGroups...)
		}
		distinct := true
		if e.grouping.Set {
			all, distinct = all.byGroup()
		}
		if r.part.first() && !distinct {
			r.found(duplicateID, e, "IDs %v repeat a group", e.ids)
		}
		r.scores[i].recall = all.recall()
		if r.part.first() && e.use.Exact && r.scores[i].recall < 1 {
			r.found(omittedRow, e, "an exact search has a recall of %.2f", r.scores[i].recall)
		}
		if r.part.first() && r.mayBeShort(e) && len(all.Nearest) > len(e.ids) {
			r.found(wrongCount, e, "%d rows, but at least %d pass %s", len(e.ids), len(all.Nearest), r.config.Catalogue.expression(e.filter))
		}
	}
	return nil
}

// returned measures the part's rows in an answer. The scans cover the rows that
// were surely live. A row whose write raced with the query joins them only if
// it was returned, since either choice was right.
func (r *run) returned(e *exchange) (found evidence) {
	distances := make(map[uint32]float32)
	for i := range e.ids {
		if n, distance, ok := r.identify(e, i); ok {
			distances[n] = distance
		}
	}
	for n, distance := range distances {
		found.Returned = append(found.Returned, distance)
		if !r.ledger.surelyLive(e.horizon, n) {
			found.Nearest.offer(distance, e.k)
		}
		if e.grouping.Set {
			group := r.attrs.fields(n, r.source.AppendRow(nil, uint64(n)))[e.grouping.Field]
			found.ReturnedGroups = append(found.ReturnedGroups, group)
			found.Groups.offer(group, distance, e.k)
		}
	}
	return found
}

// recall returns the share of the true nearest rows that were returned.
func (e evidence) recall() float64 {
	if len(e.Nearest) == 0 {
		return 1
	}
	// A tie with the last true neighbour, up to rounding, is as good as that neighbour.
	last := float64(e.Nearest[len(e.Nearest)-1])
	hits := 0
	for _, distance := range e.Returned {
		if float64(distance) <= last+1e-5*math.Abs(last) {
			hits++
		}
	}
	return min(1, float64(hits)/float64(len(e.Nearest)))
}

// nearest holds the smallest distances so far, in order.
type nearest []float32

func (n nearest) admits(distance float32, k int) bool { return len(n) < k || distance < n[k-1] }

func (n *nearest) offer(distance float32, k int) {
	if n.admits(distance, k) {
		i, _ := slices.BinarySearchFunc(*n, distance, cmp.Compare)
		*n = slices.Insert((*n)[:min(len(*n), k-1)], i, distance)
	}
}

func (n *nearest) merge(others nearest, k int) {
	for _, distance := range others {
		n.offer(distance, k)
	}
}
