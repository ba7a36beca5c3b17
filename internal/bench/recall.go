package bench

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/meeting"
)

// A sample is an exchange in the form that every part can judge.
type sample struct {
	Level                      kind
	Query, Scores              []float32
	Keys                       []int64
	Sent, AckedBefore, Replied time.Duration
	Snapshot                   hlc.Timestamp
	Filter                     band
}

// exchange returns the sample as a part sees it whose run began up to skew
// sooner or later than the sender's.
func (s sample) exchange(skew time.Duration) *exchange {
	return &exchange{
		answer: answer{ids: s.Keys, scores: s.Scores, snapshot: s.Snapshot},
		level:  s.Level, query: s.Query, filter: s.Filter, sent: s.Sent - skew,
		horizon: horizon{ackedBefore: s.AckedBefore - skew, snapshot: s.Snapshot, replied: s.Replied + skew},
	}
}

// keep sets aside evenly spaced queries for scoring after the run.
func (r *run) keep(e *exchange, number uint64) {
	if r.load.RecallSamples == 0 {
		return
	}
	every := max(1, uint64(r.load.Rate*r.load.Duration.Seconds())/uint64(r.load.RecallSamples))
	if number%every == 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		h := e.horizon
		r.kept = append(r.kept, sample{e.level, e.query, e.scores, e.ids, e.sent, h.ackedBefore, h.replied, h.snapshot, e.filter})
	}
}

// A score is a sample's recall, and when it was sent.
type score struct {
	sent   time.Duration
	recall float64
}

// evidence is what one part's rows say about a sample, in true distances.
type evidence struct {
	Nearest  nearest
	Returned []float32
}

// scoreRecall compares every part's samples with the rows that were live for
// them. Each part scans its own rows. It runs after the window so as to take no
// processor time from the server.
func (r *run) scoreRecall(ctx context.Context) error {
	if r.load.RecallSamples == 0 {
		return nil
	}
	kept, err := meeting.Pool(ctx, r.meeting, r.kept)
	if err != nil {
		return err
	}
	var samples []*exchange
	for part := range kept {
		for _, s := range kept[part] {
			r.scores = append(r.scores, score{sent: s.Sent})
			if part == r.part.Index {
				samples = append(samples, s.exchange(0))
				continue
			}
			samples = append(samples, s.exchange(r.skew))
			r.checkRows(samples[len(samples)-1], true)
		}
	}
	r.report(Scoring, nil, "%d queries against %d rows", len(samples), r.ledger.rowCount.Load())
	parts, err := meeting.Pool(ctx, r.meeting, r.bruteForce(ctx, samples))
	if err != nil {
		return err
	}
	for i := range samples {
		var all evidence
		for _, part := range parts {
			all.Nearest.merge(part[i].Nearest, r.load.K)
			all.Returned = append(all.Returned, part[i].Returned...)
		}
		r.scores[i].recall = all.recall()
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
			found.Nearest.offer(distance, r.load.K)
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
