package growing

import (
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Read answers q from the rows written in (after, through] and live at through.
// The hits point into the segment's changes.
func (s *Segment) Read(after, through hlc.Timestamp, q *read.Request) (read.Result, error) {
	changes, err := s.Changes(after, through)
	if err != nil {
		return read.Result{}, err
	}
	if q.Field != nil || q.Filter.TextPlan() != nil {
		return s.readFields(s.liveRows(changes, after, through), after, through, *q)
	}
	r := s.newReading(through, q)
	if keys, limited, _ := q.Filter.Keys(); limited {
		r.lookUp(keys, after)
	} else {
		r.scan(s.liveRows(changes, after, through))
	}
	return r.finish(after)
}

// reading gathers the answer to one request.
type reading struct {
	segment  *Segment
	snapshot hlc.Timestamp
	q        *read.Request
	partial  read.Partial
}

func (s *Segment) newReading(snapshot hlc.Timestamp, q *read.Request) reading {
	r := reading{segment: s, snapshot: snapshot, q: q}
	r.partial.Reset(q.Collector)
	return r
}

// version returns the key's version at the snapshot, or none if the request hides a later delete of it.
func (r *reading) version(key schema.Key) version {
	v, takedown := r.segment.versionAt(key, r.snapshot)
	if takedown != 0 && takedown <= r.q.DeletedThrough {
		return version{}
	}
	return v
}

func (r *reading) lookUp(keys []schema.Key, after hlc.Timestamp) {
	for _, key := range keys {
		v := r.version(key)
		if !v.after(after) || v.row < 0 {
			continue
		}
		var distance float32
		if r.q.Ranked() {
			distance = r.q.Metric.Distance(r.q.Vector, v.change.Rows.Row(v.row).Vector)
		}
		r.offer(v.change, v.row, distance)
	}
}

// checkRows is how many rows a scan reads before it lets its meter interrupt it.
const checkRows = 4096

func (r *reading) scan(rows liveRows) {
	r.hideTakedowns(&rows)
	if !r.partial.NeedsRows() && r.q.Filter == nil {
		r.partial.Add(rows.count())
		return
	}
	distances, unchecked := make([]float32, 64), 0
	for first, n := range rows.runs() {
		unchecked += n
		if unchecked >= checkRows {
			if r.q.Meter.Check() != nil {
				return
			}
			unchecked = 0
		}
		all := &first.change.Rows
		if r.q.Ranked() {
			dim := all.Dim()
			r.q.Metric.Distances(distances[:n], r.q.Vector, all.Vectors[first.row*dim:][:n*dim])
		}
		for i, distance := range distances[:n] {
			if !r.partial.Admits(distance) || !r.partial.Keeps(distance, all.Keys[first.row+i]) {
				continue
			}
			if row := all.Row(first.row + i); r.wants(row, distance) {
				r.take(row, distance)
			}
		}
	}
}

// hideTakedowns removes the rows whose later deletes the request honours.
func (r *reading) hideTakedowns(rows *liveRows) {
	if r.q.DeletedThrough <= r.snapshot {
		return
	}
	for n, i := range rows.replaced {
		if n%checkRows == checkRows-1 && r.q.Meter.Check() != nil {
			return
		}
		if v := rows.version(i); r.version(v.key()) != v {
			rows.remove(i)
		}
	}
}

// offer takes row i of c if it is wanted, and live at the snapshot.
func (r *reading) offer(c *Change, i int, distance float32) {
	row := c.Rows.Row(i)
	if r.partial.Keeps(distance, row.Key) && r.wants(row, distance) && r.version(row.Key) == (version{c, i}) {
		r.take(row, distance)
	}
}

func (r *reading) wants(row schema.Row, distance float32) bool {
	return r.q.Floor.Admits(distance) && r.q.Meter.Match(r.q.Filter, row.Key, row.Attrs)
}

// take adds a row to the answer.
func (r *reading) take(row schema.Row, distance float32) {
	if !r.partial.NeedsRows() {
		r.partial.Add(1)
		return
	}
	var fingerprint vector.Fingerprint
	if r.q.Ranked() {
		fingerprint = vector.FingerprintOf(row.Vector)
	}
	if !r.q.WantVector {
		row.Vector = nil
	}
	attrs := row.Attrs
	if !r.q.WantAttrs {
		row.Attrs = nil
	}
	if r.partial.NeedsAttrs() {
		r.partial.OfferWithAttrs(read.Hit{Row: row}, attrs)
		return
	}
	r.partial.Offer(read.Hit{Row: row, Distance: distance, Fingerprint: fingerprint})
}

// finish returns the answer, unless the meter stopped the read, or a trim took part of
// the interval meanwhile.
func (r *reading) finish(after hlc.Timestamp) (read.Result, error) {
	if err := r.q.Meter.Err(); err != nil {
		return read.Result{}, err
	}
	if _, err := r.segment.Changes(after, r.snapshot); err != nil {
		return read.Result{}, err
	}
	return r.partial.Result(), r.partial.Err()
}
