package milvus

import (
	"time"

	"github.com/parcelbright/tidewater/internal/api/querylog"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

var levelNames = [...]string{shardclient.Strong: "Strong", shardclient.Session: "Session", shardclient.Bounded: "Bounded", shardclient.Eventually: "Eventually"}

var levelKinds = [...]querylog.Kind{
	shardclient.Strong: querylog.Strong, shardclient.Session: querylog.Session, shardclient.Bounded: querylog.Bounded, shardclient.Eventually: querylog.Eventually,
}

// readNote is what a call remembers of its last read, in case it turns out to be slow or sampled.
type readNote struct {
	collection     *collection // or nil if it has made none
	filter         *filter.Expr
	level          shardclient.Level
	vectors, limit int
	began, ended   time.Duration // since the call was opened
	timing         reader.Timing
}

// beginRead comes just before a read. The time of any earlier read by the same call counts towards this one.
func (c *call) beginRead(of *collection, q *gateway.Query) {
	if c == nil || len(q.Requests) == 0 {
		return
	}
	note, first := &c.read, &q.Requests[0]
	if note.collection == nil {
		note.began = time.Since(c.Opened)
	}
	note.collection, note.level, note.vectors, note.filter, note.limit = of, q.Freshness.Level, len(q.Requests), first.Filter, first.Limit
	for i := range q.Requests { // A read that is forwarded, or fails early, would not say so.
		note.timing.Exact = note.timing.Exact || q.Requests[i].Exact
	}
}

func (c *call) endRead(answer *gateway.Answer) {
	if c != nil {
		c.read.ended = time.Since(c.Opened)
		c.read.timing.Add(answer.Timing)
	}
}

// observe gives a call that has ended to the log of slow queries, if it read or wrote rows.
func (s *server) observe(c *call, method string, took time.Duration, err error) {
	note, times := &c.read, querylog.Times{Total: took}
	wroteAt, writes := c.writes.Read()
	switch {
	case !wroteAt.IsZero() && (method == "Insert" || method == "Upsert" || method == "Delete"):
		divideWrite(&times, method, wroteAt.Sub(c.Opened), &writes)
	case note.collection != nil:
		note.divide(&times)
	default:
		return
	}
	s.queries.Observe(c, &times, func() querylog.Query {
		q := querylog.Query{Time: c.Opened.UTC(), Method: method, Collection: c.Collection, Caller: c.Caller(), Attempts: writes.Attempts}
		if times.Kind.IsRead() {
			note.describe(&q)
		}
		if err != nil && c.Err() != nil {
			q.Error = "the caller left, or its deadline passed"
		} else if err != nil {
			q.Error = failure.CodeOf(err).Error()
		}
		return q
	})
}

func (n *readNote) describe(q *querylog.Query) {
	q.Collection, q.Level, q.Limit, q.Filter = n.collection.Name, levelNames[n.level], n.limit, n.filter.Redacted(&n.collection.Schema)
	q.Rounds, q.Calls, q.Hedged = n.timing.Rounds, n.timing.Calls, n.timing.Nodes.Slowest.Hedged
	if q.Method != "Query" {
		q.Vectors, q.Exact = n.vectors, n.timing.Exact
	}
}

// divide shares out the total time of a read.
func (n *readNote) divide(times *querylog.Times) {
	t, stages := &n.timing, &times.Stages
	times.Kind, times.QueryNode = levelKinds[n.level], string(t.Nodes.Slowest.Node)
	times.Leader, times.Shard = string(t.Barrier.Last.Node), t.Barrier.Last.Shard
	stages[querylog.Request] = n.began
	stages[querylog.Queue] = t.Queued
	stages[querylog.QueryNodes] = t.Sealed
	stages[querylog.Network] = t.Nodes.Network
	stages[querylog.NodeQueue] = t.Nodes.Queued
	stages[querylog.NodeWork] = t.Nodes.Working
	stages[querylog.Hedged] = t.Nodes.Hedged
	stages[querylog.Snapshot] = t.Snapshot
	stages[querylog.Probe] = t.Barrier.Probe
	stages[querylog.Grant] = t.Barrier.Grant
	stages[querylog.Replication] = t.Barrier.Replication
	stages[querylog.ReadReplica] = t.Growing
	stages[querylog.Forwarded] = t.Forwarded
	stages[querylog.RestOfRead] = n.ended - n.began - t.Total()
	stages[querylog.Reply] = times.Total - n.ended
}

// divideWrite shares out the total time of a call whose first write began some time after it was opened.
func divideWrite(times *querylog.Times, method string, began time.Duration, w *shardclient.WriteWait) {
	times.Kind, times.Leader, times.Shard = querylog.Insert, string(w.Last.Node), w.Last.Shard
	if method == "Delete" {
		times.Kind = querylog.Delete
	}
	stages := &times.Stages
	stages[querylog.Request] = began
	stages[querylog.Held] = w.Held
	stages[querylog.Commit] = w.Commit
	stages[querylog.OtherReplicas] = w.Replicas
	stages[querylog.Forwarded] = w.Forwarded
	stages[querylog.Reply] = times.Total - began - w.Total()
}
