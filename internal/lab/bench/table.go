package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// String lays the report out for a person, with the headline last.
func (r *Report) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	sections := []func(*tabwriter.Writer){r.writeSeries, r.writeRoles, r.writeSpells, r.writeLatencies, r.writeCosts}
	if len(r.Kinds) > 0 {
		sections = append(sections, r.writeKinds)
	}
	for _, section := range append(sections, r.writeConditions) {
		section(w)
		fmt.Fprintln(w)
	}
	w.Flush()
	return text.String() + r.Headline() + "\n"
}

// Headline returns the result in one line.
func (r *Report) Headline() string {
	var missed []string
	for _, c := range r.Conditions {
		if c.Verdict == Missed {
			missed = append(missed, c.Name)
		}
	}
	outcome := "PASS"
	if !r.Passed {
		outcome = "FAIL (" + strings.Join(missed, ", ") + ")"
	}
	if r.Filter.Kind != "" {
		outcome += fmt.Sprintf(" with the filter %s:%v", r.Filter.Kind, r.Filter.Share)
	}
	if r.Stopped {
		outcome += fmt.Sprintf(", stopped after %.0f s", r.Window.Seconds)
	}
	recall := "recall not measured"
	if r.Window.Recall.Samples > 0 {
		recall = fmt.Sprintf("recall@%d %.4f", r.K, r.Window.Recall.Mean)
		if len(r.Kinds) > 0 {
			recall = fmt.Sprintf("marketplace recall %.4f", r.Window.Recall.Mean)
		}
	}
	cost := ""
	if r.CoresGiven > 0 {
		cost = fmt.Sprintf(" on %d cores = %.1f queries/s a core (%.1f a busy core), %.0f B of memory and %.0f B of disk a row",
			r.CoresGiven, r.RatePerCore, r.RatePerBusyCore, r.Window.MemoryPerRow, r.Window.DiskPerRow)
	}
	if r.Machines > 1 {
		cost += fmt.Sprintf("; %d machines, %.1f visited a query", r.Machines, r.Window.VisitsPerQuery)
	}
	return fmt.Sprintf("%s: %.0f queries/s%s; %.0f rows × %d, %s, %s, seed %d", outcome, r.Window.Rate, cost,
		r.Window.LiveRows, r.Catalogue.Dim, r.Metric, recall, r.Catalogue.Seed)
}

// String returns the interval's figures in one line.
func (i *Interval) String() string {
	text := fmt.Sprintf("%.0f queries/s; %v, %d wrong; generator late %.1f ms, %.1f cores; server %.1f cores",
		i.Rate(), i.Latencies, i.WrongAnswers, i.Lateness, i.GeneratorCores, i.Usage().Cores)
	for _, role := range slices.Sorted(maps.Keys(i.Roles)) {
		u := i.Roles[role]
		text += fmt.Sprintf(", %s %.1f (%.0f, busiest %.2f, %.1f GB)", role, u.Cores, u.Processes, u.Busiest, u.Memory/1e9)
	}
	text += fmt.Sprintf("; %.1f visits", ratio(i.Usage().Visits, i.Rate()))
	if i.Upkeep != nil {
		text += fmt.Sprintf("; %d segments, %d retired, backlog %d", i.Upkeep.Segments, i.Upkeep.Retired, i.Upkeep.Backlog)
	}
	if i.Unread > 0 || i.Moved > 0 {
		text += fmt.Sprintf("; %d processes unread, %d calls moved", i.Unread, i.Moved)
	}
	if i.Failure != "" {
		text += fmt.Sprintf("; %.200s", i.Failure)
	}
	return text
}

// String returns the percentiles of each kind of call, and the failures.
func (l Latencies) String() string {
	return fmt.Sprintf("p50/p99/p99.9 ms strong %v, session %v, bounded %v, insert %v, delete %v; %d failed",
		l.Strong, l.Session, l.Bounded, l.Inserts, l.Deletes, l.failed())
}

// String returns p50, p99 and p99.9.
func (l Latency) String() string { return fmt.Sprintf("%.1f/%.1f/%.0f", l.P50, l.P99, l.P999) }

func (l Latencies) failed() int64 { return l.Queries.Failed + l.Inserts.Failed + l.Deletes.Failed }

const latencyColumns = "queries/s\tp50/p99/p99.9 ms: strong\tsession\tbounded\tinsert\tdelete\tfailed"

func (l Latencies) columns(rate float64) string {
	return fmt.Sprintf("%.0f\t%v\t%v\t%v\t%v\t%v\t%d", rate, l.Strong, l.Session, l.Bounded, l.Inserts, l.Deletes, l.failed())
}

func (r *Report) writeSeries(w *tabwriter.Writer) {
	fmt.Fprintln(w, "until\ttime\t"+latencyColumns+"\tlate p99\trecall\tdisk MB\tsegments\tbacklog")
	for _, i := range r.Series {
		upkeep := "-\t-"
		if i.Upkeep != nil {
			upkeep = fmt.Sprintf("%d\t%d", i.Upkeep.Segments, i.Upkeep.Backlog)
		}
		fmt.Fprintf(w, "%s\t%.0fs\t%s\t%.1f\t%.3f\t%d\t%s\n", i.At.Format(time.TimeOnly), i.End,
			i.Latencies.columns(i.Rate()), i.Lateness, i.Recall.Mean, i.DiskBytes/1e6, upkeep)
	}
}

func (r *Report) writeRoles(w *tabwriter.Writer) {
	roles := slices.Sorted(maps.Keys(r.Window.Roles))
	fmt.Fprintf(w, "until\tcores (busiest) and MB: %s\tunread\tvisits\n", strings.Join(slices.Concat(roles, []string{"all"}), "\t"))
	for _, i := range r.Series {
		fmt.Fprint(w, i.At.Format(time.TimeOnly))
		cell := func(u Usage) { fmt.Fprintf(w, "\t%.2f (%.2f) %.0f", u.Cores, u.Busiest, u.Memory/1e6) }
		for _, role := range roles {
			cell(i.Roles[role])
		}
		cell(i.Usage())
		fmt.Fprintf(w, "\t%d\t%.1f\n", i.Unread, ratio(i.Usage().Visits, i.Rate()))
	}
}

func (r *Report) writeSpells(w *tabwriter.Writer) {
	if len(r.Spells) == 0 {
		fmt.Fprintln(w, "Every interval was inside the limits, with no failure.")
		return
	}
	fmt.Fprintln(w, "over a limit, or failing\tseconds\t"+latencyColumns+"\tslow queries\tlongest query\twrite")
	line := func(name string, s Stretch) {
		l := s.Latencies
		fmt.Fprintf(w, "%s\t%.0f\t%s\t%d\t%.0f\t%.0f\n", name, s.Seconds, l.columns(s.Rate()), l.Queries.Slow, l.Queries.Max, max(l.Inserts.Max, l.Deletes.Max))
	}
	for _, s := range r.Spells {
		line("from "+s.From.Format(time.TimeOnly), s)
	}
	line("all other intervals", r.Calm)
}

func (r *Report) writeLatencies(w *tabwriter.Writer) {
	fmt.Fprintln(w, "milliseconds\tcount\tfailed\tp50\tp99\tp99.9\tmax")
	l := r.Window.Latencies
	type namedLatency struct {
		name string
		Latency
	}
	lines := []namedLatency{
		{"strong", l.Strong}, {"session", l.Session}, {"bounded", l.Bounded}, {"inserts", l.Inserts}, {"deletes", l.Deletes},
		{"acknowledged to visible", r.Visibility}, {"snapshot age", r.SnapshotAge}, {"generator lateness", r.Lateness},
	}
	if l.Edits.Count > 0 {
		lines = append(lines, namedLatency{"edits", l.Edits})
	}
	if full := r.FullReads; full != nil {
		lines = append(lines, namedLatency{"exact search", full.Exact}, namedLatency{fmt.Sprintf("query(limit=%d)", scanRows), full.Scan})
	}
	for _, line := range lines {
		fmt.Fprintf(w, "%s\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n", line.name, line.Count, line.Failed, line.P50, line.P99, line.P999, line.Max)
	}
}

func (r *Report) writeCosts(w *tabwriter.Writer) {
	p := r.Window
	fmt.Fprintln(w, "role\tcores busy\tby the busiest\tCPU ms a query\tmemory MB\tbytes a live row")
	line := func(name string, u Usage) {
		fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.3f\t%.0f\t%.0f\n", name, u.Cores, u.Busiest, 1000*ratio(u.Cores, p.Rate), u.Memory/1e6, ratio(u.Memory, p.LiveRows))
	}
	for _, role := range slices.Sorted(maps.Keys(p.Roles)) {
		line(role, p.Roles[role])
	}
	line("all roles", total(p.Roles))
	fmt.Fprintf(w, "all disks\t\t\t\t\t%.0f\n", p.DiskPerRow)
	fmt.Fprintf(w, "object store\t\t\t\t\t%.0f\n", p.ObjectsPerRow)
	fmt.Fprintf(w, "generator (not counted)\t%.2f\t\t%.3f\n", p.GeneratorCores, 1000*ratio(p.GeneratorCores, p.Rate))
	if p.VisitsPerQuery > 0 {
		fmt.Fprintf(w, "%.1f nodes visited for each query\n", p.VisitsPerQuery)
	}
	if r.Failover {
		var moved int64
		for _, i := range r.Series {
			moved += i.Moved
		}
		fmt.Fprintf(w, "%d calls moved to another gateway\n", moved)
	}
	if r.WriteAmplification > 0 {
		fmt.Fprintf(w, "%.2f rows rewritten by compaction for each row inserted; by thirds %.2f, %.2f and %.2f\n",
			p.RewrittenPerInsert, r.Thirds[0].RewrittenPerInsert, r.Thirds[1].RewrittenPerInsert, r.Thirds[2].RewrittenPerInsert)
		fmt.Fprintf(w, "%.1f bytes written to the object store for each byte inserted\n", r.WriteAmplification)
	}
}

func (r *Report) writeConditions(w *tabwriter.Writer) {
	for _, c := range r.Conditions {
		fmt.Fprintf(w, "%s\t%s\t%s\n", c.Name, c.Verdict, c.Detail)
	}
	for _, problem := range slices.Sorted(maps.Keys(r.Findings)) {
		fmt.Fprintf(w, "%d × %s; the first: %s\n", r.Findings[problem].Count, problem, r.Findings[problem].First)
	}
}
