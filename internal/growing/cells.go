package growing

import (
	"sync"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
)

// Tagger knows the cells of one view.
type Tagger interface {
	// Retag returns hint if that cell is in the view, or else the cell for vec.
	Retag(hint schema.Tag, vec []float32) schema.Tag
}

// Cells files the rows that a segment holds above one view's frontier under that
// view's cells, so that a search reads only those in the cells it probes. Like
// a segment's history, it is brought up to date by its readers.
type Cells struct {
	segment  *Segment
	frontier hlc.Timestamp
	tagger   Tagger

	mu      sync.RWMutex // guards the fields below
	through hlc.Timestamp
	last    map[schema.Tag]int32 // each cell's newest entry in rows
	rows    []filed              // entry 0 ends every chain
}

// filed is one row, and a link to the cell's row before it.
type filed struct {
	change    *Change
	row, prev int32
}

// NewCells returns an index of the rows of s above frontier.
func NewCells(s *Segment, frontier hlc.Timestamp, tagger Tagger) *Cells {
	return &Cells{segment: s, frontier: frontier, tagger: tagger, through: frontier, last: map[schema.Tag]int32{}, rows: make([]filed, 1)}
}

// Segment returns the segment that x indexes.
func (x *Cells) Segment() *Segment { return x.segment }

// Nearest answers q from the rows in cells that are above the frontier and live
// at through.
func (x *Cells) Nearest(through hlc.Timestamp, cells []schema.Tag, q *read.Request) (read.Result, error) {
	if _, err := x.segment.Changes(x.frontier, through); err != nil {
		return read.Result{}, err
	}
	x.mu.RLock()
	if x.through < through {
		x.mu.RUnlock()
		x.catchUp(through)
		x.mu.RLock()
	}
	rows, chains := x.rows, make([]int32, 0, 256)
	for _, cell := range cells {
		if i := x.last[cell]; i != 0 {
			chains = append(chains, i)
		}
	}
	x.mu.RUnlock()

	r, dim := x.segment.newReading(through, q), int32(len(q.Vector))
	for _, i := range chains {
		for ; i != 0; i = rows[i].prev {
			c, row := rows[i].change, rows[i].row
			if c.Time > through {
				continue
			}
			if d := q.Metric.Distance(q.Vector, c.Rows.Vectors[row*dim:][:dim]); r.top.Admits(d) {
				r.offer(c, int(row), d)
			}
		}
	}
	return r.finish(x.frontier)
}

// catchUp files every row so far, which the caller knows to reach through.
func (x *Cells) catchUp(through hlc.Timestamp) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, c := range x.segment.since(x.through) {
		for i := range c.Rows.Len() {
			var hint schema.Tag
			if c.Tags != nil {
				hint = c.Tags[i]
			}
			cell := x.tagger.Retag(hint, c.Rows.Row(i).Vector)
			x.rows = append(x.rows, filed{c, int32(i), x.last[cell]})
			x.last[cell] = int32(len(x.rows) - 1)
		}
		x.through = c.Time
	}
	x.through = max(x.through, through)
}
