package sim

import (
	"context"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// machineLogs lets a read replica use a Machine. The simulator cannot block, so each request brings its snapshot.
type machineLogs struct{ *shardclient.Machine }

func (machineLogs) Acquire(context.Context, shardclient.Freshness) (shardclient.Snapshot, error) {
	panic("sim: a read was finished without its snapshot")
}

// countEvery is how many answers there are for each that is checked against a count.
const countEvery = 8

// read lists every row through the production read replica. The model stands in for the query nodes.
func (g *gatewayNode) read(v *view.View, at shardclient.Snapshot) (answer, error) {
	replica, sealed := new(readreplica.Host).Attach(machineLogs{g.machine}), g.model.sealed[v.Number]
	reads := []readreplica.Read{g.list(v)}
	if g.counts["answers"]%countEvery == 0 {
		hidden := replica.Exclude(readreplica.NewMask(at, v.Frontier))
		defer hidden.Release()
		reads = append(reads, sealed.count(hidden, at.Shards, v.Frontier))
	}
	reply, err := replica.Finish(context.Background(), &readreplica.Request{
		At: at, View: readreplica.ViewID{Stamp: v.Stamp, Frontier: v.Frontier},
		Reads: reads,
	}, nil)
	if err != nil {
		return answer{}, err
	}
	listed := reply.Outcomes[0]
	if err := listed.Err; err != nil {
		trimmed := func(mirror *growing.Segment) bool {
			floor, _ := mirror.Bounds()
			return floor > v.Frontier
		}
		if !slices.ContainsFunc(at.Shards, trimmed) {
			g.fail("%s was given a snapshot that its mirror does not hold: %v", g.addr, err)
		}
		g.counts["views too old for a replication stream"]++
		return answer{}, err
	}
	for _, counted := range reply.Outcomes[1:] {
		if int(counted.Count) != len(listed.Hits) {
			g.fail("promise 7: at %v a count gives %d rows, and a query %d", reply.Time, counted.Count, len(listed.Hits))
		}
	}
	return g.answerOf(v, reply.Time, listed), g.machine.Check(g.elapsed(), at)
}

// answerOf returns the rows that a query for all of them has listed.
func (w *world) answerOf(v *view.View, at hlc.Timestamp, listed readreplica.Outcome) answer {
	if listed.Duplicates > 0 {
		w.fail("promise 4: the merge at %v found %d keys twice", at, listed.Duplicates)
	}
	a := answer{make(rows, len(listed.Hits)), at, listed.Token}
	for _, hit := range listed.Hits {
		a.rows[hit.Key] = w.model.sealed[v.Number][hit.Key]
		if hit.Vector != nil { // It is a growing row.
			a.rows[hit.Key] = w.model.writes[writerOf(hit.Row)].applied[hit.Key.Shard(w.shape.shards)]
		}
	}
	return a
}

// list returns a query for every row, with what the query nodes would say to it. Their hits have no vectors.
func (g *gatewayNode) list(v *view.View) readreplica.Read {
	request := read.Scan(nil, len(g.model.keys)+1)
	request.WantVector, request.WantAttrs = true, true
	if g.listedView != v {
		g.listedView, g.listed = v, g.listed[:0]
		for _, key := range slices.SortedFunc(maps.Keys(g.model.sealed[v.Number]), schema.Key.Compare) {
			g.listed = append(g.listed, read.Hit{Row: schema.Row{Key: key}})
		}
	}
	return readreplica.Read{Request: request, Asked: request.FirstAsk(), Sealed: []read.Result{{Hits: g.listed}}}
}

// count is like list, for a count of r under the whole mask.
func (r rows) count(hidden readreplica.Exclusion, mirrors []*growing.Segment, frontier hlc.Timestamp) readreplica.Read {
	request, visible := read.Count(nil), maps.Clone(r)
	hide := func(keys []schema.Key) {
		for _, key := range keys {
			delete(visible, key)
		}
	}
	hide(hidden.Exclude)
	// A large mask is only named, and a query node fetches its keys from the mirrors.
	for _, named := range hidden.Masked {
		i := slices.IndexFunc(mirrors, func(mirror *growing.Segment) bool { return mirror.ID() == named.Mirror })
		for _, c := range mirrors[i].Since(frontier) {
			if c.Time <= named.Through {
				hide(c.Deletes)
			}
			if c.Time <= min(named.Snapshot, named.Through) {
				hide(c.Rows.Keys)
			}
		}
	}
	return readreplica.Read{Request: request, Asked: request.FirstAsk(), Sealed: []read.Result{{Count: int64(len(visible))}}, Through: hidden.Through}
}

func (machineLogs) Peek(shardclient.Freshness) (shardclient.Snapshot, bool) {
	return shardclient.Snapshot{}, false
}
