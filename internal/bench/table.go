package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String lays the report out for a person, with the headline last.
func (r *Report) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, section := range []func(*tabwriter.Writer){r.writeSeries, r.writeLatencies, r.writeCosts, r.writeConditions} {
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
	cost := ""
	if r.CoresGiven > 0 {
		cost = fmt.Sprintf(" on %d cores = %.1f queries/s a core (%.1f a busy core), %.0f B of memory and %.0f B of disk a row",
			r.CoresGiven, r.RatePerCore, r.RatePerBusyCore, r.Window.MemoryPerRow, r.Window.DiskPerRow)
	}
	return fmt.Sprintf("%s: %.0f queries/s%s; %.0f rows × %d, %s, recall@%d %.4f, seed %d", outcome, r.Window.Rate, cost,
		r.Window.LiveRows, r.Catalogue.Dim, r.Metric, r.K, r.Window.Recall.Mean, r.Catalogue.Seed)
}

// String returns the interval's figures in one line.
func (i *Interval) String() string {
	l := i.Latencies
	return fmt.Sprintf("%.0f queries/s; p99 ms strong %.1f, session %.1f, bounded %.1f, insert %.1f, delete %.1f; %d failed, %d wrong; %.1f cores",
		i.Rate(), l.Strong.P99, l.Session.P99, l.Bounded.P99, l.Inserts.P99, l.Deletes.P99, l.failed(), i.WrongAnswers, i.Usage().Cores)
}

func (l Latencies) failed() int64 { return l.Queries.Failed + l.Inserts.Failed + l.Deletes.Failed }

func (r *Report) writeSeries(w *tabwriter.Writer) {
	fmt.Fprintln(w, "time\tqueries/s\tp99 ms: strong\tsession\tbounded\tinsert\tdelete\tfailed\trecall\tcores\tmemory MB\tdisk MB\tsegments\tbacklog")
	for _, i := range r.Series {
		l, upkeep := i.Latencies, "-\t-"
		if i.Upkeep != nil {
			upkeep = fmt.Sprintf("%d\t%d", i.Upkeep.Segments, i.Upkeep.Backlog)
		}
		fmt.Fprintf(w, "%.0fs\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%.3f\t%.2f\t%.0f\t%d\t%s\n",
			i.End, i.Rate(), l.Strong.P99, l.Session.P99, l.Bounded.P99, l.Inserts.P99, l.Deletes.P99,
			l.failed(), i.Recall.Mean, i.Usage().Cores, i.Usage().Memory/1e6, i.DiskBytes/1e6, upkeep)
	}
}

func (r *Report) writeLatencies(w *tabwriter.Writer) {
	fmt.Fprintln(w, "milliseconds\tcount\tfailed\tp50\tp99\tp99.9\tmax")
	l := r.Window.Latencies
	for _, line := range []struct {
		name string
		Latency
	}{
		{"strong", l.Strong}, {"session", l.Session}, {"bounded", l.Bounded}, {"inserts", l.Inserts}, {"deletes", l.Deletes},
		{"acknowledged to visible", r.Visibility}, {"snapshot age", r.SnapshotAge}, {"generator lateness", r.Lateness},
	} {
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
	if r.WriteAmplification > 0 {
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
