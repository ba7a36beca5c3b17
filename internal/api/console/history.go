package console

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// step is the width of one point of a chart.
	step = 5 * time.Second
	// historyLength is how far back the charts go. A node keeps its own part in memory.
	historyLength = time.Hour
)

// interval is what one node, or several, did in the step that ends at Time.
type interval struct {
	Time     int64   `json:"time"` // in Unix seconds, a multiple of step
	Searches float64 `json:"searches,omitempty"`
	Writes   float64 `json:"writes,omitempty"`
	Failures float64 `json:"failures,omitempty"`
	Unsealed float64 `json:"unsealed,omitempty"`
	Recall   float64 `json:"recall,omitempty"` // of the worst kind of search, or zero if none has been measured

	Search      histogram `json:"search,omitempty"`
	SnapshotAge histogram `json:"snapshot_age,omitempty"`
	DeleteWait  histogram `json:"delete_wait,omitempty"`
}

type askHistory struct {
	After int64 `json:"after"`
}

var historyMethod = protocol.Control[askHistory, []interval](protocol.KindHistory)

// between returns what a node did between two readings. The counts are for each second.
func between(before, now *Vitals, elapsed time.Duration) interval {
	gained := func(name string) histogram { return now.Histograms[name].since(before.Histograms[name]) }
	calls := func(method string) float64 { return gained("api_seconds:"+method).count() / elapsed.Seconds() }
	return interval{
		Searches:    calls("Search") + calls("HybridSearch"),
		Writes:      calls("Insert") + calls("Upsert") + calls("Delete"),
		Failures:    (now.Values["api_failures_total"] - before.Values["api_failures_total"]) / elapsed.Seconds(),
		Unsealed:    now.total("coordinator_unsealed_changes"),
		Recall:      now.Values["search_recall"],
		Search:      gained("api_seconds:Search"),
		SnapshotAge: gained("snapshot_age_seconds"),
		DeleteWait:  gained("stream_delete_wait_seconds"),
	}
}

// add takes in another node's part of the same step.
func (sum *interval) add(part interval) {
	sum.Searches += part.Searches
	sum.Writes += part.Writes
	sum.Failures += part.Failures
	sum.Unsealed = max(sum.Unsealed, part.Unsealed) // Two coordinators can overlap.
	if sum.Recall == 0 || part.Recall > 0 && part.Recall < sum.Recall {
		sum.Recall = part.Recall
	}
	sum.Search = sum.Search.plus(part.Search)
	sum.SnapshotAge = sum.SnapshotAge.plus(part.SnapshotAge)
	sum.DeleteWait = sum.DeleteWait.plus(part.DeleteWait)
}

// history is one node's intervals, oldest first.
type history struct {
	mu        sync.Mutex // guards intervals
	intervals []interval
}

func (h *history) record(next interval) {
	h.mu.Lock()
	defer h.mu.Unlock()
	oldest := next.Time - int64(historyLength.Seconds())
	// The second test drops what a clock that has been set back would record twice.
	h.intervals = append(slices.DeleteFunc(h.intervals, func(i interval) bool { return i.Time <= oldest || i.Time >= next.Time }), next)
}

func (h *history) serve(_ context.Context, ask askHistory) ([]interval, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	first := sort.Search(len(h.intervals), func(i int) bool { return h.intervals[i].Time > ask.After })
	return slices.Clone(h.intervals[first:]), nil
}

// Ready reports true, since no call waits for the console.
func (c *Console) Ready() bool { return true }

// Run records this node's history until ctx ends.
func (c *Console) Run(ctx context.Context) error {
	if !isCharted(c.node.Meta.Self()) {
		<-ctx.Done()
		return nil
	}
	var before Vitals
	for began := time.Now(); ; {
		end := time.Now().Truncate(step).Add(step)
		if wait.Sleep(ctx, time.Until(end)) != nil {
			return nil
		}
		now, _ := readMetrics(c.metrics) // A collector that fails leaves the others' figures.
		next := between(&before, &now, time.Since(began))
		next.Time = end.Unix()
		c.own.record(next)
		before, began = now, time.Now()
	}
}

// point is one step of every chart. It lacks the figures that nothing measured.
type point map[string]float64

// charts returns the whole cluster's history after a time. It leaves out the nodes that do not answer.
func (c *Console) charts(ctx context.Context, after int64) []point {
	members := c.node.Members(ctx)
	ctx, cancel := context.WithTimeout(ctx, crowdPatience)
	defer cancel()
	var mu sync.Mutex // guards sums
	sums := map[int64]*interval{}
	var asking errgroup.Group
	asking.SetLimit(32)
	for _, m := range members {
		if !m.Alive || !isCharted(m) {
			continue
		}
		asking.Go(func() error {
			parts, _ := historyMethod.Call(ctx, c.node.Net, m.Addr, askHistory{after})
			mu.Lock()
			defer mu.Unlock()
			for _, part := range parts {
				if sums[part.Time] == nil {
					sums[part.Time] = &interval{Time: part.Time}
				}
				sums[part.Time].add(part)
			}
			return nil
		})
	}
	_ = asking.Wait() // None returns an error.
	points := []point{}
	for _, at := range slices.Sorted(maps.Keys(sums)) {
		points = append(points, sums[at].point())
	}
	return points
}

func (sum *interval) point() point {
	p := point{"time": float64(sum.Time), "searches": sum.Searches, "writes": sum.Writes, "failures": sum.Failures, "unsealed": sum.Unsealed}
	if sum.Recall > 0 {
		p["recall"] = sum.Recall
	}
	for name, h := range map[string]histogram{"search": sum.Search, "snapshotAge": sum.SnapshotAge, "deleteWait": sum.DeleteWait} {
		if h.count() > 0 {
			p[name] = 1000 * h.quantile(0.99)
		}
	}
	return p
}
