package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

// Full reads are those whose answer depends on every row: an exact search, and a query for the
// lowest keys. Part 0 sends them at Strong, on top of the load. They count in no other figure.

const (
	exactLimit          = 10 * time.Second // for each call
	exactScoreTolerance = 0.001
	scanLimit           = time.Second // for each call
	scanRows            = 10
)

// FullReads reports on the full reads of a window.
type FullReads struct {
	Exact Latency `json:"exact_search"`
	// Compared counts the exact searches that were compared with brute force, which
	// runs only if recall is sampled.
	Compared int     `json:"exact_searches_compared"`
	Scan     Latency `json:"query_with_limit"`
}

// sendFullReads sends each kind once in every period of the window, half a period apart, and
// waits for the replies.
func (r *run) sendFullReads(ctx context.Context) {
	period := r.load.FullReads
	if period == 0 || !r.part.first() {
		return
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for n := uint64(0); ; n++ {
		due := r.load.WarmUp + period/4 + time.Duration(n)*period/2
		for r.now() < due && due < r.end() && ctx.Err() == nil { // The window may be cut short meanwhile.
			_ = wait.Sleep(ctx, min(due-r.now(), r.load.Interval))
		}
		if due >= r.end() || ctx.Err() != nil {
			return
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, longestLatency)
			defer cancel()
			if n%2 == 0 {
				r.searchExactly(ctx, r.queries+n/2, due)
			} else {
				r.scanLowestKeys(ctx, due)
			}
		})
	}
}

func (r *run) searchExactly(ctx context.Context, query uint64, due time.Duration) {
	e := &exchange{level: strongQuery, k: r.load.K, use: use{Exact: true}}
	e.query = r.source.AppendQuery(nil, query, uint64(r.ledger.rowCount.Load()))
	r.expect(e, 0)
	var err error
	e.answer, err = r.driver.exactSearch(ctx, e.query, e.k)
	r.recordFullRead("exact search", r.tally.exact, e, due, err)
	if err == nil {
		r.check(e, true)
		r.keep(e)
	}
}

func (r *run) scanLowestKeys(ctx context.Context, due time.Duration) {
	e := &exchange{level: strongQuery, k: scanRows}
	r.expect(e, 0)
	var err error
	e.answer, err = r.driver.lowestKeys(ctx, e.k)
	r.recordFullRead("query with a limit", r.tally.scans, e, due, err)
	if err != nil {
		return
	}
	r.checkList(e)
	if !slices.IsSorted(e.ids) {
		r.found(unsorted, e, "a query with a limit gave the IDs %v", e.ids)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.scanned = append(r.scanned, e.sample())
}

func (r *run) recordFullRead(name string, latencies *histogram, e *exchange, due time.Duration, err error) {
	e.horizon.snapshot, e.horizon.replied = e.snapshot, r.now()
	latencies.recordCall(e.horizon.replied-due, err != nil)
	if err != nil {
		r.findings.add(failedCall, "%s at %.1fs: %v", name, due.Seconds(), err)
	}
}

// checkScans has every part check the queries with a limit against its own keys. Those
// listed must have been live, and none that was surely live may have been passed over.
func (r *run) checkScans(ctx context.Context) error {
	if r.load.FullReads == 0 {
		return nil
	}
	parts, err := rendezvous.Pool(ctx, r.meeting, r.scanned)
	for _, s := range slices.Concat(parts...) {
		e := s.exchange(r.skew)
		r.checkRows(e, false)
		for id := uint32(0); id < r.ledger.rowCount.Load() && len(e.ids) > 0 && r.part.key(id) < e.ids[len(e.ids)-1]; id++ {
			if r.ledger.surelyListed(e.horizon, id) && !slices.Contains(e.ids, r.part.key(id)) {
				r.found(omittedRow, e, "a query with a limit gave the IDs %v, without %d", e.ids, r.part.key(id))
				break
			}
		}
	}
	return err
}

func (r *run) fullReads(all totals) *FullReads {
	if r.load.FullReads == 0 {
		return nil
	}
	compared := r.recallOf(func(s score) bool { return s.Exact }).Samples
	return &FullReads{Exact: latencyOf(all.Exact), Compared: compared, Scan: latencyOf(all.Scans)}
}

func (t trial) exact() (Verdict, string) {
	if t.FullReads == nil {
		return "", ""
	}
	verdict, detail := allWithin(t.FullReads.Exact, exactLimit)
	return verdict, fmt.Sprintf("%s; %d compared with brute force", detail, t.FullReads.Compared)
}

func (t trial) scans() (Verdict, string) {
	if t.FullReads == nil {
		return "", ""
	}
	return allWithin(t.FullReads.Scan, scanLimit)
}

func allWithin(l Latency, limit time.Duration) (Verdict, string) {
	if l.Count == 0 {
		return Unknown, "no calls"
	}
	return metIf(l.Failed == 0 && l.Max <= milliseconds(limit)),
		fmt.Sprintf("%d calls, %d failed, longest %.0f ms, limit %.0f", l.Count, l.Failed, l.Max, milliseconds(limit))
}
