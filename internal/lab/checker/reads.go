package checker

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// justWritten is how long after its acknowledgement a row counts toward promise 8.
const justWritten = 5 * time.Second

// judge checks the reads of one client, in the order that it made them.
type judge struct {
	*roster
	findings
	// seen holds, for a key, the writes of which this client's reads have shown one.
	seen    map[int64][]*write
	scratch []*write
}

func (j *judge) read(c *Call) {
	if c.Kind == Count {
		j.count(c)
		return
	}
	listed := make(map[int64]bool, len(c.Rows))
	for _, row := range c.Rows {
		if listed[row.Key] {
			j.report(NoDuplicates, c, "lists key %d twice", row.Key)
		}
		listed[row.Key] = true
		j.row(c, row)
	}
	if c.Form != "" {
		j.form(c, listed)
	}
	switch c.Kind {
	case Get:
		for key := range j.asked(c) {
			if !listed[key] {
				j.explain(c, key, "lacks", func(w *write) bool { return c.omits(w) || c.passesOver(w) })
			}
		}
	case Exact, Search:
		j.ranking(c)
		j.leftOut(c, listed)
		j.freshness(c, listed)
	}
}

// row checks a row that a read returned.
func (j *judge) row(c *Call, row Row) {
	if row.Garbled {
		j.report(RightRows, c, "returns key %d v%d with another vector", row.Key, row.Version)
	}
	if c.Keys != nil && !slices.Contains(c.Keys, row.Key) || c.To != 0 && (row.Key < c.From || row.Key >= c.To) {
		j.report(RightRows, c, "returns key %d, which it did not ask for", row.Key)
	}
	target := vectorOf(c.Near.Key, c.Near.Version)
	scored := func(w *write) bool {
		truth := target.distance(&w.vector)
		return c.Kind == Get || math.Abs(float64(row.Score)-truth) <= c.tolerance()*truth+1e-9
	}
	made := func(w *write) bool { return c.selects(w) && w.Version == row.Version }
	if row.Version == 0 { // the score alone tells which version this is
		made = func(w *write) bool { return c.selects(w) && scored(w) }
	} else if w := j.insert(row.Key, row.Version); w != nil && !scored(w) {
		j.report(RightRows, c, "scores key %d v%d as %g, not %g", row.Key, row.Version, row.Score, target.distance(&w.vector))
	}
	j.explain(c, row.Key, fmt.Sprintf("returns v%d (score %g) of", row.Version, row.Score), made)
}

// tolerance is the relative error allowed in a search's scores.
func (c *Call) tolerance() float64 {
	if c.Kind == Exact {
		return 0.001
	}
	return 0.01
}

// explain looks for a write that fits what a read showed of a key, and that the
// read was allowed to show. If there is none, it blames the likeliest.
func (j *judge) explain(c *Call, key int64, showed string, fits func(*write) bool) {
	writes, broken := j.writes(key), RightRows
	var allowed []*write
	for _, w := range writes {
		switch {
		case !fits(w) || w.Sent > c.Returned:
		case w.Outcome == Refused:
			if isInsert(w) {
				broken = Refusals
			}
		default:
			by := c.hides(w, writes)
			if w.postdates(c) {
				by |= Snapshots
			}
			if c.Level == Session && j.goesBack(key, w) {
				by |= BoundsAndSessions
			}
			if by == 0 {
				allowed = append(allowed, w)
			} else if broken = by; w.repeated {
				broken |= Retries
			}
		}
	}
	if allowed == nil {
		j.report(broken, c, "%s key %d, whose writes were:%s", showed, key, describe(writes))
	} else if c.Level == Session || c.Level == Strong {
		j.seen[key] = allowed
	}
}

// goesBack reports whether w is older than what the client has seen of the key.
func (j *judge) goesBack(key int64, w *write) bool {
	for _, earlier := range j.seen[key] {
		if earlier == w || !w.precedes(earlier) {
			return false
		}
	}
	return j.seen[key] != nil
}

func describe(writes []*write) string {
	var b strings.Builder
	for _, w := range writes[1:] {
		fmt.Fprintf(&b, "\n\t%v", w.Call)
	}
	return b.String()
}

func (j *judge) ranking(c *Call) {
	if len(c.Rows) > c.K {
		j.report(RightRows, c, "returns %d rows for k = %d", len(c.Rows), c.K)
	}
	for _, row := range c.Rows {
		if row.Score < c.Band.From || c.Band.To != 0 && row.Score >= c.Band.To {
			j.report(RightRows, c, "returns key %d, which scores %g", row.Key, row.Score)
		}
	}
	for i := 1; i < len(c.Rows); i++ {
		if c.Rows[i].Score < c.Rows[i-1].Score {
			j.report(RightRows, c, "is not sorted at rank %d", i)
		}
	}
}

// leftOut looks for a live row that a search had to return: any at all if it
// came back short, and in exact mode any nearer than its last. An ordinary search
// with a radius may come back short, since the rows that it found may lie beyond.
func (j *judge) leftOut(c *Call, listed map[int64]bool) {
	reach := math.Inf(1)
	switch full := len(c.Rows) >= c.K; {
	case c.Kind != Exact && (full || c.Band.To != 0):
		return
	case full:
		reach = float64(c.Rows[len(c.Rows)-1].Score) * (1 - 2*c.tolerance())
	case c.Band.To != 0:
		reach = float64(c.Band.To) * (1 - 2*c.tolerance())
	}
	floor := float64(c.Band.From) * (1 + 2*c.tolerance())
	target := vectorOf(c.Near.Key, c.Near.Version)
	within := func(w *write) bool {
		if c.omits(w) || c.passesOver(w) {
			return false
		}
		distance := target.distance(&w.vector)
		return distance >= floor && distance < reach
	}
	excuses := func(w *write) bool { return !within(w) }
	for key := range j.asked(c) {
		writes := j.writes(key)
		if !slices.ContainsFunc(writes, within) || listed[key] {
			continue
		}
		if j.scratch = c.states(j.scratch[:0], writes); slices.ContainsFunc(j.scratch, excuses) {
			continue
		}
		broken := c.hides(unwritten, writes)
		if c.Kind == Search {
			broken = KRows
		}
		j.report(broken, c, "returns %d of %d rows and leaves out key %d, whose writes were:%s", len(c.Rows), c.K, key, describe(writes))
		return
	}
}

// freshness counts an ordinary search for a row that it surely had to see.
func (j *judge) freshness(c *Call, listed map[int64]bool) {
	w := j.insert(c.Near.Key, c.Near.Version)
	if c.Kind != Search || c.Form != "" || c.To != 0 || c.Band.From != 0 || w == nil || c.omits(w) || w.Returned < c.Sent-justWritten {
		return
	}
	if j.scratch = c.states(j.scratch[:0], j.writes(c.Near.Key)); len(j.scratch) == 1 && j.scratch[0] == w {
		j.sought++
		if !listed[c.Near.Key] {
			j.missed = append(j.missed, c)
		}
	}
}

// count checks that a count lies between the keys that must be live and those that may be.
func (j *judge) count(c *Call) {
	var least, most int64
	for key := range j.asked(c) {
		j.scratch = c.states(j.scratch[:0], j.writes(key))
		if !slices.ContainsFunc(j.scratch, c.omits) {
			least++
		}
		if slices.ContainsFunc(j.scratch, c.selects) {
			most++
		}
	}
	if c.Count >= least && c.Count <= most {
		return
	}
	broken := Snapshots | c.Level.promise()
	if c.Count > most { // a count cannot tell a row counted twice from one taken down
		broken |= NoDuplicates
		if c.seesTakedowns() {
			broken |= Takedowns
		}
	}
	j.report(broken, c, "counts %d rows in keys [%d, %d), where there are %d to %d", c.Count, c.From, c.To, least, most)
}

// promise returns the promise that defines a level.
func (l Level) promise() Promises {
	return map[Level]Promises{Strong: StrongReads, Session: BoundsAndSessions, Bounded: BoundsAndSessions}[l]
}
