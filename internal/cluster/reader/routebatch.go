package reader

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/task"
)

// routeBatch has the searches of a worker's batch that are waiting to be routed.
type routeBatch struct{ waiting, together []*machine }

// batchOf returns nil if the task is in no batch.
func batchOf(t *task.Task) *routeBatch {
	shared := t.Shared()
	if shared == nil {
		return nil
	}
	if *shared == nil {
		*shared = new(routeBatch)
	}
	return (*shared).(*routeBatch)
}

// route lets the rest of the batch catch up, so that they are all routed together.
func (m *machine) route(t *task.Task) task.Status {
	if batch := batchOf(t); batch != nil {
		batch.waiting = append(batch.waiting, m)
	}
	m.routed, m.stage = false, (*machine).awaitRoute
	return task.Yielded
}

// awaitRoute has the first search of each view route all the others.
func (m *machine) awaitRoute(t *task.Task) task.Status {
	batch := batchOf(t)
	switch {
	case m.routed:
	case batch == nil:
		routeTogether([]*machine{m})
	default:
		batch.together = append(batch.together[:0], m)
		batch.waiting = slices.DeleteFunc(batch.waiting, func(other *machine) bool {
			if other != m && other.view == m.view {
				batch.together = append(batch.together, other)
			}
			return other.view == m.view
		})
		routeTogether(batch.together)
	}
	return m.then((*machine).sendRound)
}

// routeTogether plans the first rounds of up to task.BatchSize searches of one view.
func routeTogether(searches []*machine) {
	table := searches[0].view.Atlas.Table
	for _, m := range searches {
		m.prober.first(table.Route(m.request.Vector, m.nprobe, m.buffer.first.probes[:0]), &m.buffer)
		m.guessCeiling()
		m.routed = true
	}
}
