package bench

import (
	"bufio"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// scrapeTimeout keeps a stopped node from holding up the time series.
const scrapeTimeout = 2 * time.Second

// The metrics of a node that the benchmark reads.
const (
	cpuMetric       = "process_cpu_seconds_total"
	memoryMetric    = "process_resident_memory_bytes"
	visitsMetric    = "tidewater_read_calls_total"
	writtenMetric   = "tidewater_blob_written_bytes_total"
	rewrittenMetric = "tidewater_index_rewritten_rows_total"
	debtMetric      = "tidewater_compaction_debt_rows"
	unsealedMetric  = "tidewater_coordinator_unsealed_changes"
)

var metricsRead = []string{cpuMetric, memoryMetric, visitsMetric, writtenMetric, rewrittenMetric, debtMetric, unsealedMetric}

// Usage is what some processes used over some time.
type Usage struct {
	// Cores is how many were busy, on average.
	Cores float64 `json:"cores"`
	// Memory is resident bytes, mapped files included.
	Memory float64 `json:"memory_bytes"`
	// Busiest is the Cores of the busiest one.
	Busiest float64 `json:"cores_of_busiest"`
	// Visits is how many calls a second they made to other nodes, to answer reads.
	Visits float64 `json:"visits_per_second,omitempty"`
	// Written is how many bytes a second they wrote to the object store.
	Written float64 `json:"written_bytes_per_second,omitempty"`
	// Rewritten is how many rows a second their compactions rewrote.
	Rewritten float64 `json:"rewritten_rows_per_second,omitempty"`
	// Debt is how many rows await compaction, and Unsealed how many changes await a seal. Only a coordinator tells them.
	Debt     float64 `json:"compaction_debt_rows,omitempty"`
	Unsealed float64 `json:"unsealed_changes,omitempty"`
	// Processes is how many of them could be read.
	Processes float64 `json:"processes"`
}

func (u Usage) plus(v Usage) Usage {
	return Usage{
		u.Cores + v.Cores, u.Memory + v.Memory, max(u.Busiest, v.Busiest),
		u.Visits + v.Visits, u.Written + v.Written, u.Rewritten + v.Rewritten, u.Debt + v.Debt, u.Unsealed + v.Unsealed, u.Processes + v.Processes,
	}
}

func (u Usage) times(x float64) Usage {
	return Usage{x * u.Cores, x * u.Memory, x * u.Busiest, x * u.Visits, x * u.Written, x * u.Rewritten, x * u.Debt, x * u.Unsealed, x * u.Processes}
}

func total(byRole map[string]Usage) (sum Usage) {
	for _, u := range byRole {
		sum = sum.plus(u)
	}
	return sum
}

// A reading is a process's counters at one moment. It is zero if the process
// could not be read.
type reading struct {
	at          time.Time
	cpu, memory float64 // seconds and bytes
	work
}

// work is what only a process's own metrics can tell. It is zero if it did not answer.
type work struct {
	told                       bool
	visits, written, rewritten float64
	debt, unsealed             float64
}

// since returns what a process used between two readings.
func (r reading) since(before reading) Usage {
	if r.at.IsZero() || before.at.IsZero() {
		return Usage{Memory: r.memory, Processes: 1}
	}
	if r.cpu < before.cpu { // it was restarted
		before = reading{at: before.at}
	}
	rate := func(now, then float64) float64 { return max(0, now-then) / r.at.Sub(before.at).Seconds() }
	cores := rate(r.cpu, before.cpu)
	return Usage{
		Cores: cores, Memory: r.memory, Busiest: cores, Debt: r.debt, Unsealed: r.unsealed, Processes: 1,
		Visits: rate(r.visits, before.visits), Written: rate(r.written, before.written), Rewritten: rate(r.rewritten, before.rewritten),
	}
}

// read prefers the system's word for a process on this machine to its own.
func (t Target) read(ctx context.Context, p Process) reading {
	told, _ := t.scrape(ctx, p.MetricsURL) // Interval.Unread counts the failures
	seen, err := readProcess(p.PID)
	if err != nil {
		return told
	}
	seen.work = told.work
	return seen
}

func readProcess(pid int) (reading, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return reading{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return reading{}, err
	}
	return reading{at: time.Now(), cpu: stat.CPUTime(), memory: float64(stat.ResidentMemory())}, nil
}

// allowedCores returns the cores that a process may use, if the system tells.
func allowedCores(pid int) (cores []int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	status, _ := process.NewStatus()
	for _, core := range status.CpusAllowedList {
		cores = append(cores, int(core))
	}
	return cores
}

// scrape reads the standard process metrics from a Prometheus endpoint.
func (t Target) scrape(ctx context.Context, url string) (reading, error) {
	series, err := t.readMetrics(ctx, url)
	if err != nil {
		return reading{}, err
	}
	metrics := map[string]float64{} // summed over their labels
	for labelled, value := range series {
		name, _, _ := strings.Cut(labelled, "{")
		metrics[name] += value
	}
	cpu, ok := metrics[cpuMetric]
	if !ok {
		return reading{}, fmt.Errorf("%s has no process metrics", url)
	}
	return reading{time.Now(), cpu, metrics[memoryMetric], work{
		told: true, visits: metrics[visitsMetric], written: metrics[writtenMetric], rewritten: metrics[rewrittenMetric],
		debt: metrics[debtMetric], unsealed: metrics[unsealedMetric],
	}}, nil
}

func (t Target) readMetrics(ctx context.Context, url string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	response, err := t.get(ctx, url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	metrics := make(map[string]float64)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, nil
}
