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
		note.began = time.Since(c.opened)
	}
	note.collection, note.level, note.vectors, note.filter, note.limit = of, q.Freshness.Level, len(q.Requests), first.Filter, first.Limit
	for i := range q.Requests { // A read that is forwarded, or fails early, would not say so.
		note.timing.Exact = note.timing.Exact || q.Requests[i].Exact
	}
}

func (c *call) endRead(answer *gateway.Answer) {
	if c != nil {
		c.read.ended = time.Since(c.opened)
		c.read.timing.Add(answer.Timing)
	}
}

// observe gives a call that has ended to the log of slow queries, if it was a read.
func (s *server) observe(c *call, method string, took time.Duration, err error) {
	note := &c.read
	if note.collection == nil {
		return
	}
	s.queries.Observe(c, took, func() querylog.Query {
		q := querylog.Query{
			Time: c.opened.UTC(), Method: method, Collection: note.collection.Name, Caller: s.caller(c), Ms: querylog.Milliseconds(took),
			Level: levelNames[note.level], Limit: note.limit, Filter: note.filter.Redacted(&note.collection.Schema),
			Rounds: note.timing.Rounds, Calls: note.timing.Calls, Stages: note.stages(took),
		}
		if method != "Query" {
			q.Vectors, q.Exact = note.vectors, note.timing.Exact
		}
		if err != nil && c.Err() != nil {
			q.Error = "the caller left, or its deadline passed"
		} else if err != nil {
			q.Error = failure.CodeOf(err).Error()
		}
		return q
	})
}

// stages divides a call's time, and leaves out the stages that took none.
func (n *readNote) stages(took time.Duration) (stages []querylog.Stage) {
	add := func(name string, d time.Duration) {
		if d >= time.Microsecond {
			stages = append(stages, querylog.Stage{Name: name, Ms: querylog.Milliseconds(d)})
		}
	}
	t := &n.timing
	add("request", n.began)
	add("queue", t.Queued)
	add("query nodes", t.Sealed)
	add("snapshot", t.Snapshot)
	add("read replica", t.Growing)
	add("forwarded", t.Forwarded)
	add("rest of the read", n.ended-n.began-t.Total())
	add("reply", took-n.ended)
	return stages
}
