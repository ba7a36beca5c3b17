//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/api/querylog"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/bench"
)

const (
	storeLog = "store.jsonl"
	// sampleEvery catches the frontier's age within a tenth of the time between two views. A sample costs a meta node about 2 ms.
	sampleEvery = 250 * time.Millisecond
	// refused is the kind of a note about an event that could not be carried out.
	refused = "refused"
)

// A record is all that was seen in a run. Its times count from the start of the window.
type record struct {
	began time.Time

	mu      sync.Mutex // guards the rest, while the run lasts
	calls   []bench.Outcome
	samples []sample
	notes   []note

	// These are read from the logs afterwards.
	requests []storeRequest
	lines    []logLine
	died     []string
}

// A sample is the state of the cluster at a moment.
type sample struct {
	At time.Duration `json:"ns"`
	// Processor has the seconds that each role has used so far.
	Processor map[string]float64 `json:"processor_s"`
	// Gauges are the coordinator's, or nil if none answered.
	Gauges map[string]float64 `json:"gauges"`
}

const (
	frontierAge = "tidewater_view_frontier_age_seconds"
	viewNumber  = "tidewater_view_number"
	regions     = "tidewater_view_regions"
	loneRegions = "tidewater_view_lone_regions"
	debtRows    = "tidewater_compaction_debt_rows"
	insertLimit = "tidewater_coordinator_insert_limit_bytes"
)

// A note marks an event whose effect on the calls is reported.
type note struct {
	at         time.Duration
	kind, text string
}

// A logLine holds the fields of a node's log that the report uses.
type logLine struct {
	Time  time.Time
	Msg   string
	Node  string
	Shard any
	Error any
	Query querylog.Query
}

func (r *record) now() time.Duration { return time.Since(r.began) }

func (r *record) observe(call bench.Outcome) {
	if call.Kind == "upsert" {
		call.Kind = "insert"
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls = append(r.calls, call)
}

func (r *record) note(at time.Duration, kind, text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notes = append(r.notes, note{at, kind, text})
}

// limited reports whether inserts were being slowed at the latest sample.
func (r *record) limited() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.samples) > 0 && r.samples[len(r.samples)-1].Gauges[insertLimit] > 0
}

// watch takes samples until a time.
func (r *record) watch(ctx context.Context, c *cluster, end time.Duration) error {
	metas := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.meta })
	path := "/metrics?only=" + strings.Join([]string{frontierAge, viewNumber, regions, loneRegions, debtRows, insertLimit}, ",")
	for r.now() < end {
		s := sample{At: r.now(), Processor: map[string]float64{"bench": processorSeconds(os.Getpid()), "store": c.store.processorSeconds()}}
		for _, n := range c.nodes {
			s.Processor[n.role] += n.processorSeconds()
		}
		// Only the coordinator has these gauges, so it is kept first and the others are seldom asked.
		for i, n := range metas {
			if !n.running() {
				continue
			}
			text, _ := n.get(ctx, askLimit, path)
			if gauges := parseGauges(text); gauges[viewNumber] > 0 {
				s.Gauges, metas[0], metas[i] = gauges, n, metas[0]
				break
			}
		}
		r.mu.Lock()
		r.samples = append(r.samples, s)
		r.mu.Unlock()
		if err := wait.Sleep(ctx, s.At+sampleEvery-r.now()); err != nil {
			return err
		}
	}
	return nil
}

// parseGauges reads Prometheus's text format. The rig has one collection, so it drops the labels.
func parseGauges(text []byte) map[string]float64 {
	gauges := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 2 {
			name, _, _ := strings.Cut(fields[0], "{")
			gauges[name], _ = strconv.ParseFloat(fields[1], 64)
		}
	}
	return gauges
}

// readLines decodes the lines of a file that are JSON objects, and skips the others.
func readLines[T any](path string) (all []T, _ error) {
	text, err := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		var one T
		if json.Unmarshal(line, &one) == nil {
			all = append(all, one)
		}
	}
	return all, err
}

func (r *record) readLogs(out string, c *cluster) (err error) {
	if r.requests, err = readLines[storeRequest](filepath.Join(out, storeLog)); err != nil {
		return err
	}
	for _, n := range c.nodes {
		lines, err := readLines[logLine](n.log)
		if err != nil {
			return err
		}
		for _, line := range lines {
			line.Node = n.name
			r.lines = append(r.lines, line)
		}
	}
	slices.SortStableFunc(r.lines, func(a, b logLine) int { return a.Time.Compare(b.Time) })
	slices.SortFunc(r.calls, func(a, b bench.Outcome) int { return cmp.Compare(a.Due, b.Due) })
	return nil
}

// save writes every call, sample and note, for questions that the report does not answer.
func (r *record) save(out string) error {
	return errors.Join(
		writeFile(filepath.Join(out, "calls.tsv"), func(w *bufio.Writer) {
			fmt.Fprintln(w, "due_s\tkind\tms\terror")
			for _, c := range r.calls {
				text := ""
				if c.Err != nil {
					text = strconv.Quote(c.Err.Error())
				}
				fmt.Fprintf(w, "%.4f\t%s\t%.1f\t%s\n", c.Due.Seconds(), c.Kind, milliseconds(c.Latency), text)
			}
		}),
		writeFile(filepath.Join(out, "events.tsv"), func(w *bufio.Writer) {
			fmt.Fprintln(w, "at_s\tevent")
			for _, n := range r.notes {
				fmt.Fprintf(w, "%.4f\t%s\n", n.at.Seconds(), n.text)
			}
		}),
		writeFile(filepath.Join(out, "samples.jsonl"), func(w *bufio.Writer) {
			for _, s := range r.samples {
				_ = json.NewEncoder(w).Encode(s) // Flush reports any error.
			}
		}))
}

func writeFile(path string, write func(*bufio.Writer)) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	write(w)
	return errors.Join(w.Flush(), file.Close())
}
