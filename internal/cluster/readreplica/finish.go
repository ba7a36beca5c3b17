package readreplica

import (
	"cmp"
	"context"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Request asks for some reads to be finished in one view, at one snapshot.
type Request struct {
	// At is a snapshot that this replica's logs gave after the reads arrived, as in an earlier Reply.
	// If it is the zero value, the replica obtains one that satisfies Freshness.
	At        shardclient.Snapshot
	Freshness shardclient.Freshness
	View      ViewID
	Reads     []Read
	// MayMove lets another replica answer if At's is slow, at a snapshot of its own that satisfies Freshness.
	// The caller must then use nothing that it has read at At.
	MayMove bool
}

// Read is a question, and what the sealed side has said to it.
type Read struct {
	// Request has the collector that the client wants. Its Visibility and its Meter are not used.
	Request read.Request
	// Sealed has results for parts of the view that do not overlap. Each was asked for Asked.
	Sealed []read.Result
	Asked  read.Collector
	// ByCell has an approximate search look only at the growing rows in Cells, where none means
	// all of them. Under a filter it may look further.
	ByCell bool
	Cells  []schema.Tag
	// Through is that of the Exclusion which the sealed side applied, or nil if it applied none.
	Through []hlc.Timestamp
	// Slow has the read take turns with other slow ones from its start.
	Slow bool
}

// Reply answers a Request.
type Reply struct {
	At shardclient.Snapshot
	// Time is when the answers are as of: At.Time, or the view's frontier if that has overtaken it.
	Time hlc.Timestamp
	// Epoch is the collection's, as of the snapshot or later.
	Epoch    catalog.Epoch
	Outcomes []Outcome // one for each read
}

// Outcome answers one Read. Its hits share memory with the read's, and with the mirrors, which never change it.
type Outcome struct {
	read.Merged
	// Token is what a session must remember: Reply.Time, or the latest delete after it that hid a row.
	Token hlc.Timestamp
	// Err is failure.NotServed if the replica no longer holds all that the view needs.
	Err error
}

// Finish answers a request, and appends the outcomes to buf. It fails as a whole only if there is no
// snapshot to be had. It waits for nothing else, unless a read is slow or has a costly filter.
func (r *Replica) Finish(ctx context.Context, request *Request, buf []Outcome) (Reply, error) {
	at := request.At
	if !at.Taken() {
		var err error
		at, err = r.logs.Acquire(ctx, request.Freshness)
		if err != nil {
			return Reply{}, err
		}
	}
	return r.finishAt(ctx, at, request, buf), nil
}

func (r *Replica) finishAt(ctx context.Context, at shardclient.Snapshot, request *Request, buf []Outcome) Reply {
	mask := NewMask(at, request.View.Frontier)
	for i := range request.Reads {
		buf = append(buf, r.finish(ctx, mask, request.View, &request.Reads[i]))
	}
	outcomes := buf[len(buf)-len(request.Reads):]
	if err := mask.Intact(); err != nil {
		for i := range outcomes {
			outcomes[i] = Outcome{Err: cmp.Or(outcomes[i].Err, err)}
		}
	}
	return Reply{At: at, Time: mask.snapshot, Epoch: r.logs.Epoch(), Outcomes: outcomes}
}

// finish merges both sides of one read through the mask.
func (r *Replica) finish(ctx context.Context, mask Mask, view ViewID, q *Read) Outcome {
	if q.ByCell && len(q.Sealed) > 0 {
		mask.expect(q.Sealed[0].Hits)
	}
	parts, err := r.appendGrowing(ctx, append(make([]read.Result, 0, 16), q.Sealed...), mask, view, q)
	if err != nil {
		return Outcome{Err: err}
	}
	token := mask.snapshot
	merged := q.Request.Merge(q.Asked, parts, func(part int, key schema.Key) bool {
		fate, sealed := mask.fate(key), part < len(q.Sealed)
		token = max(token, fate.Takedown)
		return fate.Takedown != 0 || sealed && fate.Changed
	})
	return Outcome{Merged: merged, Token: token}
}

// appendGrowing appends to parts the results of the mirrors.
func (r *Replica) appendGrowing(ctx context.Context, parts []read.Result, mask Mask, id ViewID, q *Read) ([]read.Result, error) {
	if mask.snapshot == mask.frontier {
		return parts, nil
	}
	view := r.view(id)
	if q.ByCell && view == nil {
		return nil, errNoView
	}
	request, reach := q.Request, q.Asked.Reach(q.Sealed)
	request.Collector, request.Visibility, request.Meter = q.Asked, read.Visibility{}, nil
	if request.MaxDistance.Set {
		reach = min(reach, request.MaxDistance.Distance)
	}
	if request.Field != nil {
		request.MaxDistance = read.Bound{Set: true, Distance: reach}
	}
	if q.Slow || request.Filter != nil || request.Field != nil {
		turn := &growingTurn{ctx: ctx, queue: r.host.slowReads, slow: q.Slow}
		turn.meter.Pause = turn.pause
		defer turn.release()
		request.Meter = &turn.meter
		if err := turn.meter.Check(); err != nil {
			return nil, err
		}
	}
	byCell := q.ByCell && request.Filter.TextPlan() == nil // Postings find the rows that match text, whatever their cells.
	// A search of every cell's codes gives the same answer as a scan, sooner.
	if byCell || request.Approximate() && request.Filter == nil && view.nearlyFiled(mask.shards, mask.snapshot) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		cells := view.filed(mask.shards)
		if err := cells.Prepare(ctx, mask.snapshot, &request); err != nil {
			return nil, err
		}
		r.keepNewerViewsFiled(view, mask.snapshot)
		result, err := cells.Nearest(mask.snapshot, q.Cells, reach, &request, q.Through...)
		return append(parts, result), err
	}
	for i, shard := range mask.shards {
		err := ctx.Err() // a long backlog is not worth reading for a caller that has left
		if err != nil {
			return nil, err
		}
		if q.Through != nil {
			request.DeletedThrough = q.Through[i]
		}
		result, err := shard.Read(mask.frontier, mask.snapshot, &request)
		if err != nil {
			return nil, err
		}
		parts = append(parts, result)
	}
	return parts, nil
}
