package bench

import (
	"math"
	"time"
)

// Report is the outcome of one run.
type Report struct {
	Catalogue Catalogue `json:"catalogue"`
	Metric    string    `json:"metric"`
	K         int       `json:"k"`
	Filter    Filter    `json:"filter,omitzero"`
	// OfferedRate is the queries a second asked for. Arrivals are random, so the
	// number sent differs a little.
	OfferedRate float64 `json:"offered_rate"`
	// Failover says that calls could move between gateways.
	Failover bool `json:"failover,omitempty"`
	// Stopped says that the run was asked to stop, so its window may be short.
	Stopped bool `json:"stopped,omitempty"`
	// Passed is true if no condition was missed.
	Passed     bool        `json:"passed"`
	Conditions []Condition `json:"conditions"`

	// Machines run the server. The object store's and the generators' are not among them.
	Machines   int `json:"machines"`
	CoresGiven int `json:"cores_given"`
	// RatePerCore is the number that matters: queries a second per core given.
	RatePerCore     float64 `json:"queries_per_second_per_core"`
	RatePerBusyCore float64 `json:"queries_per_second_per_busy_core"`
	// WriteAmplification is the bytes written to the object store for each byte
	// inserted, warm-up included. It is 0 if the server does not tell.
	WriteAmplification float64 `json:"write_amplification"`

	Window Period    `json:"window"`
	Thirds [3]Period `json:"thirds"`
	// Kinds has a line for each kind of search in the marketplace workload.
	Kinds []KindReport `json:"kinds,omitempty"`
	// Spells are the runs of intervals in which a call failed or a p99 was over its
	// limit, and Calm is the rest. The conditions are judged on the whole window.
	Spells []Stretch `json:"spells"`
	Calm   Stretch   `json:"calm"`
	Audit  *Audit    `json:"audit,omitempty"`
	// FullReads is nil unless the load had any.
	FullReads *FullReads `json:"full_reads,omitempty"`
	// Visibility runs from an insert's acknowledgement to the first Bounded reply that has it.
	Visibility Latency `json:"visibility"`
	// SnapshotAge is how far a query's snapshot lay behind its sending, by the two clocks.
	SnapshotAge Latency `json:"snapshot_age"`
	// Lateness is how long calls waited in the generator. It is part of their latency.
	Lateness Latency `json:"generator_lateness"`
	// FreshSought counts searches for a just-written row that they were owed.
	FreshSought int64              `json:"fresh_rows_sought"`
	Findings    map[string]Finding `json:"findings,omitempty"`
	Series      []Interval         `json:"series"`
}

// Period summarises part of the window. Amounts are averages over its intervals.
type Period struct {
	Seconds   float64   `json:"seconds"`
	Rate      float64   `json:"queries_per_second"`
	Latencies Latencies `json:"latency"`
	Recall    Recall    `json:"recall"`

	Roles          map[string]Usage `json:"roles"`
	CoresBusy      float64          `json:"cores_busy"`
	GeneratorCores float64          `json:"generator_cores"`
	// CPUPerQuery includes the writes and upkeep that come with a query.
	CPUPerQuery float64 `json:"cpu_ms_per_query"`
	// VisitsPerQuery is how many calls a query makes to other nodes, if their metrics tell.
	VisitsPerQuery float64 `json:"visits_per_query"`
	// RewrittenPerInsert is how many rows compaction rewrote for each row inserted, if the metrics
	// tell. A run shows compaction at its long-run rate when this is near a soak's in every third.
	RewrittenPerInsert float64 `json:"rows_rewritten_per_row_inserted"`

	LiveRows      float64 `json:"live_rows"`
	MemoryPerRow  float64 `json:"memory_bytes_per_row"`
	DiskPerRow    float64 `json:"disk_bytes_per_row"`
	ObjectsPerRow float64 `json:"object_store_bytes_per_row"`

	// The rest is known only if HasUpkeep.
	HasUpkeep bool    `json:"has_upkeep"`
	Segments  float64 `json:"segments"`
	Backlog   float64 `json:"backlog"`
	Retired   int     `json:"segments_retired"`
}

// Recall is the mean recall of some sampled queries.
type Recall struct {
	Samples       int     `json:"samples"`
	Mean          float64 `json:"mean"`
	StandardError float64 `json:"standard_error"`
}

func (r *run) summarise(series []Interval, all totals, audit *Audit, byKind []KindReport) *Report {
	for i := range series {
		series[i].Recall = r.recallBetween(series[i].End-series[i].Seconds, series[i].End)
	}
	length := r.load.Duration.Seconds()
	report := &Report{
		Catalogue: r.config.Catalogue, Metric: r.config.Catalogue.Metric.String(), K: r.load.K,
		Filter: r.load.Filter, OfferedRate: r.load.Rate,
		Failover: r.config.Failover, Stopped: r.stopped, Audit: audit, Kinds: byKind, FullReads: r.fullReads(all),
		Machines:           r.watcher.target.machines(),
		CoresGiven:         r.config.Target.cores() + series[len(series)-1].CoresJoined,
		WriteAmplification: r.written / r.insertedBytes(),
		Window:             r.period(series, 0, length, Stretch{Seconds: length, Latencies: latenciesOf(all.Calls)}),
		Visibility:         latencyOf(all.Visibility),
		SnapshotAge:        latencyOf(all.SnapshotAge),
		Lateness:           latencyOf(all.Lateness),
		FreshSought:        all.FreshSought,
		Findings:           r.findings.byProblem,
		Series:             series,
	}
	report.Spells, report.Calm = spells(series)
	for i := range report.Thirds {
		intervals := series[len(series)*i/3 : (len(series)*(i+1)+2)/3]
		report.Thirds[i] = r.period(series, length*float64(i)/3, length*float64(i+1)/3, stretchOf(intervals))
	}
	report.RatePerCore = ratio(report.Window.Rate, float64(report.CoresGiven))
	report.RatePerBusyCore = ratio(report.Window.Rate, report.Window.CoresBusy)
	report.judge(r.load, r.config.Target)
	return report
}

// period summarises the window between two times, given in seconds.
func (r *run) period(series []Interval, start, end float64, calls Stretch) Period {
	p := Period{
		Seconds: end - start, Rate: calls.Rate(), Latencies: calls.Latencies,
		Recall: r.recallBetween(start, end), Roles: make(map[string]Usage),
	}
	var withUpkeep float64
	previousEnd := 0.0
	for _, i := range series {
		weight := max(0, min(i.End, end)-max(previousEnd, start)) / p.Seconds
		previousEnd = i.End
		p.add(i, weight)
		if i.Upkeep != nil && weight > 0 {
			withUpkeep += weight
			p.Segments += weight * float64(i.Upkeep.Segments)
			p.Backlog += weight * float64(i.Upkeep.Backlog)
			p.Retired += i.Upkeep.Retired
		}
	}
	p.HasUpkeep, p.Segments, p.Backlog = withUpkeep > 0, ratio(p.Segments, withUpkeep), ratio(p.Backlog, withUpkeep)
	p.CPUPerQuery = 1000 * ratio(p.CoresBusy, p.Rate)
	p.VisitsPerQuery = ratio(total(p.Roles).Visits, p.Rate)
	inserts := calls.Latencies.Inserts
	p.RewrittenPerInsert = ratio(total(p.Roles).Rewritten, ratio(float64(rowsPerCall*(inserts.Count-inserts.Failed)), calls.Seconds))
	return p
}

// add folds in an interval that makes up the given share of the period.
func (p *Period) add(i Interval, weight float64) {
	for role, u := range i.Roles {
		u = u.times(weight)
		sum := p.Roles[role].plus(u)
		sum.Busiest = p.Roles[role].Busiest + u.Busiest
		p.Roles[role] = sum
	}
	rows := float64(i.LiveRows)
	p.CoresBusy += weight * i.Usage().Cores
	p.GeneratorCores += weight * i.GeneratorCores
	p.LiveRows += weight * rows
	p.MemoryPerRow += weight * ratio(i.Usage().Memory, rows)
	p.DiskPerRow += weight * ratio(float64(i.DiskBytes), rows)
	p.ObjectsPerRow += weight * ratio(float64(i.ObjectBytes), rows)
}

func (r *run) recallBetween(start, end float64) Recall {
	return r.recallOf(func(s score) bool {
		at := (s.sent - r.load.WarmUp).Seconds()
		return s.Overall && start <= at && at < end
	})
}

func (r *run) recallOf(chosen func(score) bool) Recall {
	var n, sum, squares float64
	for _, e := range r.scores {
		if chosen(e) {
			n, sum, squares = n+1, sum+e.recall, squares+e.recall*e.recall
		}
	}
	mean := ratio(sum, n)
	variance := max(0, ratio(squares, n)-mean*mean)
	return Recall{Samples: int(n), Mean: mean, StandardError: math.Sqrt(ratio(variance, n))}
}

// ratio returns a/b, or 0 for a figure that could not be measured.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }
