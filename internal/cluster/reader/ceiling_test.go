package reader

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestTheLikeliestNodeSetsACeilingForTheOthers(t *testing.T) {
	const limit, likeliest = 8, 1
	for _, rowsOfLikeliest := range []int{limit, limit - 1} {
		c, _ := newReader(t, nil)
		var parts []fanout.Part
		ceilings := make([]chan read.Bound, 3)
		for i := range ceilings {
			ceilings[i] = make(chan read.Bound, 1)
			node, rows, worth := listen(t), 1, float32(fanout.Required)
			if i == likeliest {
				rows, worth = rowsOfLikeliest, 2*fanout.Required
			}
			node.Handle(protocol.KindReadSealed, func(r transport.Request) {
				var m protocol.ReadSealed
				if err := codec.Unmarshal(r.Body, &m); err != nil {
					r.Fail(err)
					return
				}
				ceilings[i] <- m.Request.MaxDistance
				result := read.Result{Hits: make([]read.Hit, rows)}
				for n := range result.Hits {
					result.Hits[n].Distance = float32(n + 1)
				}
				r.Reply(codec.Marshal(&result))
			})
			owners := c.host.fanout.QueryNodes.Resolve([]transport.Addr{node.Self()})
			parts = append(parts, fanout.Part{ID: view.RegionID(i + 1), Owners: owners, Cells: []uint32{0}, Benefit: worth})
		}

		request := read.Nearest(vector.L2, make([]float32, 1024), limit)
		s := &search{Reader: c, view: &Routes{View: &view.View{}}, request: request, patience: fanout.Scan.Timeout}
		var q question
		s.prepare(&q, &request, fanout.Interactive)
		task.Run(t.Context(), task.Func(func(asking *task.Task) task.Status {
			if q.ctx == nil {
				q.start(t.Context(), asking, parts, true)
			}
			return q.Step(asking)
		}))
		must(t, q.err)
		results := q.results
		if !wantsCeiling(&request) || len(results) != len(parts) {
			t.Fatalf("%d results from %d nodes", len(results), len(parts))
		}
		for i := range ceilings {
			var want read.Bound
			if i != likeliest && rowsOfLikeliest == limit { // Too few rows rule nothing out.
				want = read.Bound{Set: true, Distance: (&read.Hit{Distance: limit}).Reach()}
			}
			if got := <-ceilings[i]; got != want {
				t.Errorf("node %d was sent the ceiling %v after %d rows, want %v", i, got, rowsOfLikeliest, want)
			}
		}
	}
}
