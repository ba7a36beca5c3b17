package reader

import (
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// Query nodes score narrow rows from byte codes, which put a result's last row and the next in the wrong order in
// one search in twenty. No node can tell, since it does not know where the merged result is cut. The calibrator
// makes up for that loss with more cells. So where cells are costly, a search whose cut is a close call has
// those two rows scored again from disk. journal/search/close-calls.md has the measurements.

const (
	// A call is close if the gap is under closeSigmas of its standard error. One in eight is, and those have three
	// quarters of the loss. Twice the gap would cure another fifth, and add a round trip to twice as many searches.
	closeSigmas = 1
	// From closeCallCells for each row of the result, a close call saves about twice the processor time that it takes.
	closeCallCells = 30
	// A search that has taken closeCallBy has no round trip to spare. Another as long, and a hedge, would reach 80 ms.
	closeCallBy = 30 * time.Millisecond
)

// closeCall returns the last row of the result and the next, if they are worth scoring again, and otherwise nil.
func (m *machine) closeCall() []read.Hit {
	hits, limit := m.prober.hits, m.request.Limit
	if m.asks > 1 || m.request.Filter != nil || m.nprobe < float64(closeCallCells*limit) || limit == 0 || len(hits) <= limit {
		return nil
	}
	if m.blend != nil { // Its reference is scored from codes too, and would take the right order for a miss.
		return nil
	}
	last, next := &hits[limit-1], &hits[limit]
	doubt := closeSigmas * math.Hypot(float64(last.Error), float64(next.Error)) / rabitq.ErrorSigmas
	// Copies of a vector must keep one score, and their keys order them.
	if float64(next.Distance-last.Distance) >= doubt || read.HasCopies(hits) {
		return nil
	}
	return hits[limit-1 : limit+1]
}

// planCloseCall returns the calls that would settle a close call after a search's only round. It returns none if the
// search has been slow already, or a row came from a node's backups.
func (m *machine) planCloseCall() (calls []fanout.Assignment, keys []schema.Key) {
	q, pair := &m.question, m.closeCall()
	if pair == nil || m.timing.Queued+time.Duration(wait.Elapsed()-m.lapped) > m.host.closeCallBy {
		return nil, nil
	}
	for _, hit := range pair {
		if hit.Error == 0 {
			continue
		}
		from := q.sourceOf(hit.Key)
		if from.Peer == nil {
			return nil, nil
		}
		if len(calls) == 0 || calls[0].Peer != from.Peer {
			calls = append(calls, from)
		}
		keys = append(keys, hit.Key)
	}
	return calls, keys
}

// startCloseCall has the nodes that found a close call's rows look them up by key. It reports whether there is one.
func (m *machine) startCloseCall(t *task.Task) bool {
	calls, keys := m.planCloseCall()
	if len(calls) == 0 {
		return false
	}
	request := read.Nearest(m.request.Metric, m.request.Vector, len(keys))
	request.Filter = request.Filter.Among(m.view.Schema, keys)
	m.prepare(&m.question, &request, m.class()).Keyed = nil // The client did not read by key.
	m.question.startAssigned(m.ctx, t, calls)
	m.host.metrics.closeCalls.Inc()
	m.timing.Rounds++
	m.timing.Calls += len(calls)
	return true
}

// settleCloseCall orders the rows by their new scores. If the nodes fail, the estimates are still a right answer.
func (m *machine) settleCloseCall(t *task.Task) task.Status {
	q, hits := &m.question, m.prober.hits
	if status := m.stepQuestion(t); status != task.Done {
		return status
	}
	if q.err != nil {
		return m.leaveSealed()
	}
	for _, result := range q.results {
		for _, scored := range result.Hits {
			if i := indexOfKey(hits, scored.Key); i >= 0 {
				hits[i].Distance, hits[i].Error = scored.Distance, scored.Error
			}
		}
	}
	slices.SortFunc(hits, read.Compare)
	return m.leaveSealed()
}

func indexOfKey(hits []read.Hit, key schema.Key) int {
	return slices.IndexFunc(hits, func(hit read.Hit) bool { return hit.Key == key })
}
