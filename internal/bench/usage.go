package bench

import (
	"bufio"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// scrapeTimeout keeps a stopped node from holding up the time series.
const scrapeTimeout = time.Second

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
}

func (u Usage) plus(v Usage) Usage {
	return Usage{u.Cores + v.Cores, u.Memory + v.Memory, max(u.Busiest, v.Busiest), u.Visits + v.Visits}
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
	visits      float64
}

// since returns what a process used between two readings.
func (r reading) since(before reading) Usage {
	if r.at.IsZero() || before.at.IsZero() {
		return Usage{Memory: r.memory}
	}
	seconds := r.at.Sub(before.at).Seconds()
	cores := max(0, r.cpu-before.cpu) / seconds
	return Usage{Cores: cores, Memory: r.memory, Busiest: cores, Visits: max(0, r.visits-before.visits) / seconds}
}

// read returns a reading for each of the target's processes.
func (t Target) read(ctx context.Context) []reading {
	readings := make([]reading, len(t.Processes))
	var readers sync.WaitGroup
	for i, p := range t.Processes {
		readers.Go(func() {
			var err error
			if readings[i], err = readProcess(p.PID); err != nil {
				readings[i], _ = t.scrape(ctx, p.MetricsURL) // Interval.Unread counts the failures
			}
		})
	}
	readers.Wait()
	return readings
}

func (t Target) usage(before, after []reading) map[string]Usage {
	byRole := make(map[string]Usage)
	for i, p := range t.Processes {
		byRole[p.Role] = byRole[p.Role].plus(after[i].since(before[i]))
	}
	return byRole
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
	metrics, err := t.readMetrics(ctx, url)
	if err != nil {
		return reading{}, err
	}
	cpu, ok := metrics["process_cpu_seconds_total"]
	if !ok {
		return reading{}, fmt.Errorf("%s has no process metrics", url)
	}
	return reading{at: time.Now(), cpu: cpu, memory: metrics["process_resident_memory_bytes"], visits: metrics["tidewater_read_calls_total"]}, nil
}

// written returns the bytes that the target's processes say they have written
// to the object store, or 0 unless all of them answer.
func (t Target) written(ctx context.Context) (bytes float64) {
	for _, p := range t.Processes {
		metrics, err := t.readMetrics(ctx, p.MetricsURL)
		if err != nil {
			return 0
		}
		bytes += metrics["tidewater_blob_written_bytes_total"]
	}
	return bytes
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
