package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Verdict says how a condition fared.
type Verdict string

// The verdicts. Only Missed fails a run.
const (
	Met     Verdict = "met"
	Missed  Verdict = "MISSED"
	Waived  Verdict = "waived" // missed, but not required
	Unknown Verdict = "unknown"
)

// Condition is one of the things that a run must meet, judged.
type Condition struct {
	Name    string  `json:"name"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
}

const (
	// growthAllowed from the first third to the last still counts as flat.
	growthAllowed = 1.2
	// Segments and backlog rise and fall with each seal, so flat also allows a
	// few segments, and a few seconds of inserts.
	segmentSlack, backlogSlackSeconds = 4, 10
	// Debt comes a region at a time, so flat allows as many rows as debtSlackSegments hold.
	debtSlackSegments = 2
	// minRewriteRate is under the rows rewritten for each inserted by any workload in the long run.
	// Growth alone takes 1.5, and a soak about 3.
	minRewriteRate = 1.0
	// rewriteRateTolerance is how far a third of the window may be from Load.RewriteRate.
	rewriteRateTolerance = 0.2
)

// A trial is a report and what it is judged against.
type trial struct {
	*Report
	load   Load
	target Target
}

var conditions = []struct {
	name  string
	judge func(trial) (Verdict, string)
}{
	{"strong", func(t trial) (Verdict, string) { return within(t.Window.Latencies.Strong, milliseconds(queryLimit)) }},
	{"session", func(t trial) (Verdict, string) { return within(t.Window.Latencies.Session, milliseconds(queryLimit)) }},
	{"bounded", func(t trial) (Verdict, string) { return within(t.Window.Latencies.Bounded, milliseconds(queryLimit)) }},
	{"inserts", func(t trial) (Verdict, string) { return within(t.Window.Latencies.Inserts, milliseconds(writeLimit)) }},
	{"deletes", func(t trial) (Verdict, string) { return within(t.Window.Latencies.Deletes, milliseconds(writeLimit)) }},
	{"edits", trial.edits},
	{"exact", trial.exact},
	{"scans", trial.scans},
	{"recall", trial.recall},
	{"kinds", trial.kindRecall},
	{"promises", func(t trial) (Verdict, string) {
		return t.none(duplicateID, unknownID, deletedRow, staleSnapshot, wrongEdit)
	}},
	{"takedowns", func(t trial) (Verdict, string) { return t.none(deletedRow, lateTakedown) }},
	{"durability", trial.durability},
	{"answers", func(t trial) (Verdict, string) {
		return t.none(wrongCount, unsorted, wrongScore, filteredRow, omittedRow)
	}},
	{"freshness", trial.freshness},
	{"steady", trial.steady},
	{"compaction", trial.compaction},
	{"replicas", trial.replicas},
	{"measured", trial.measured},
	{"soak", trial.soak},
}

func checkWaivers(waived []string) error {
	var names []string
	for _, c := range conditions {
		names = append(names, c.name)
	}
	for _, name := range waived {
		if !slices.Contains(names, name) {
			return fmt.Errorf("cannot waive %q: the conditions are %s", name, strings.Join(names, ", "))
		}
	}
	return nil
}

func (r *Report) judge(load Load, target Target) {
	r.Passed = true
	for _, c := range conditions {
		verdict, detail := c.judge(trial{r, load, target})
		if verdict == Missed && slices.Contains(load.Waive, c.name) {
			verdict = Waived
		}
		if verdict != "" {
			r.Conditions = append(r.Conditions, Condition{c.name, verdict, detail})
		}
		r.Passed = r.Passed && verdict != Missed
	}
}

func metIf(ok bool) Verdict {
	if ok {
		return Met
	}
	return Missed
}

func within(l Latency, limit float64) (Verdict, string) {
	if l.Count == 0 {
		return Unknown, "no calls"
	}
	return metIf(l.P99 <= limit), fmt.Sprintf("p99 %.1f ms, limit %.0f", l.P99, limit)
}

func (t trial) recall() (Verdict, string) {
	r := t.Window.Recall
	if t.load.RecallSamples == 0 {
		return Unknown, "no samples were asked for"
	}
	return metIf(r.Mean >= recallTarget), fmt.Sprintf("%.4f ± %.4f over %d queries, target %v", r.Mean, r.StandardError, r.Samples, recallTarget)
}

func (t trial) none(problems ...string) (Verdict, string) {
	var seen []string
	for _, problem := range problems {
		if count := t.Findings[problem].Count; count > 0 {
			seen = append(seen, fmt.Sprintf("%d × %s", count, problem))
		}
	}
	if seen != nil {
		return Missed, strings.Join(seen, ", ")
	}
	return Met, "none of: " + strings.Join(problems, ", ")
}

func (t trial) freshness() (Verdict, string) {
	if t.FreshSought == 0 {
		return Unknown, "no just-written row was sought"
	}
	found := t.FreshSought - int64(t.Findings[missedRow].Count)
	return metIf(float64(found) >= freshTarget*float64(t.FreshSought)), fmt.Sprintf("%d of %d just-written rows found", found, t.FreshSought)
}

// trends compares figures of the first third with the last.
type trends struct {
	rose    bool
	details []string
}

func (t *trends) add(name string, first, last, slack float64) {
	t.rose = t.rose || last > growthAllowed*first+slack
	t.details = append(t.details, fmt.Sprintf("%s %.2f to %.2f", name, first, last))
}

func (t *trends) verdict() (Verdict, string) { return metIf(!t.rose), strings.Join(t.details, ", ") }

func (t trial) steady() (Verdict, string) {
	first, last := t.Thirds[0], t.Thirds[2]
	var flat trends
	if first.MemoryPerRow > 0 {
		flat.add("memory a row", first.MemoryPerRow, last.MemoryPerRow, 0)
	}
	if first.HasUpkeep && last.HasUpkeep {
		// A larger catalogue may have more segments in proportion.
		flat.add("segments", first.Segments, last.Segments, segmentSlack+first.Segments*max(0, ratio(last.LiveRows, first.LiveRows)-1))
		before, after := total(first.Roles), total(last.Roles)
		flat.add("backlog", max(first.Backlog, before.Unsealed), max(last.Backlog, after.Unsealed), backlogSlackSeconds*t.load.insertedRows())
		if t.tellsRewrites() {
			flat.add("compaction debt", before.Debt, after.Debt, debtSlackSegments*ratio(last.LiveRows, last.Segments))
		}
	}
	verdict, detail := flat.verdict()
	if verdict == Met && (first.MemoryPerRow == 0 || !first.HasUpkeep || !last.HasUpkeep) {
		return Unknown, "not all of memory, segments and backlog could be read; " + detail
	}
	return verdict, detail
}

// tellsRewrites reports whether the server has Tidewater's metrics of sealing and compaction.
func (t trial) tellsRewrites() bool { return total(t.Window.Roles).Written > 0 }

// compaction requires that the window bears its share of the rewriting, which a young collection does not.
func (t trial) compaction() (Verdict, string) {
	switch wanted := t.load.RewriteRate; {
	case wanted > 0:
		near := func(p Period) bool { return math.Abs(p.RewrittenPerInsert-wanted) <= rewriteRateTolerance*wanted }
		return metIf(near(t.Thirds[0]) && near(t.Thirds[1]) && near(t.Thirds[2])), fmt.Sprintf(
			"%.2f, %.2f and %.2f rows rewritten for each inserted, by thirds; each must be within a fifth of %.2f",
			t.Thirds[0].RewrittenPerInsert, t.Thirds[1].RewrittenPerInsert, t.Thirds[2].RewrittenPerInsert, wanted)
	case t.tellsRewrites():
		rate := t.Window.RewrittenPerInsert
		return metIf(rate >= minRewriteRate), fmt.Sprintf("%.2f rows rewritten for each inserted, least %.2f", rate, minRewriteRate)
	case t.Window.HasUpkeep:
		return metIf(t.Window.Retired > 0), fmt.Sprintf("%d segments replaced inside the window", t.Window.Retired)
	}
	return Unknown, "the server does not list its segments"
}

func (t trial) replicas() (Verdict, string) {
	stream, query := t.target.nodesWith("stream"), t.target.nodesWith("query")
	if stream == 0 {
		return Unknown, "the API does not tell"
	}
	return metIf(stream >= 3 && query >= 2), fmt.Sprintf("%d stream nodes for three logs, %d query nodes for two copies", stream, query)
}

// measured keeps a process that died or hid from making the server look cheap.
func (t trial) measured() (Verdict, string) {
	if len(t.target.Processes) == 0 {
		return Unknown, "no process was named"
	}
	unread, intervals := 0, 0
	for _, i := range t.Series {
		unread, intervals = max(unread, i.Unread), intervals+min(i.Unread, 1)
	}
	if unread == 0 {
		return Met, fmt.Sprintf("%d processes read throughout", len(t.target.Processes))
	}
	return Missed, fmt.Sprintf("up to %d of %d processes unread, in %d of %d intervals", unread, len(t.target.Processes), intervals, len(t.Series))
}

func (t trial) soak() (Verdict, string) {
	if !t.load.Soak {
		return "", ""
	}
	first, last := t.Thirds[0], t.Thirds[2]
	var flat trends
	flat.add("p99", first.Latencies.Queries.P99, last.Latencies.Queries.P99, 0)
	flat.add("CPU a query", first.CPUPerQuery, last.CPUPerQuery, 0)
	flat.add("memory a row", first.MemoryPerRow, last.MemoryPerRow, 0)
	flat.add("disk a row", first.DiskPerRow, last.DiskPerRow, 0)
	_, detail := flat.verdict()
	recall := min(first.Recall.Mean, t.Thirds[1].Recall.Mean, last.Recall.Mean)
	return metIf(!flat.rose && recall >= recallTarget), fmt.Sprintf("%s, lowest recall of a third %.4f", detail, recall)
}
