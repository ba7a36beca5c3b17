package faults

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

var (
	// -suite checks the promises on real processes under faults. It is off so that a plain go test does not start its
	// clusters, which need cores to themselves. Give it, through make faults, after any change to the log, views, deletes
	// or compaction. See journal/testing/fault-suite.md.
	suite  = flag.String("suite", "", `"full", "quick" (the part that CI runs) or "race" (the storms, with the race detector)`)
	binary = flag.String("binary", "", "the tidewater program (default: built from this tree)")
	seed   = flag.Uint64("seed", 0, "of every random choice (default: a fresh one)")
	// -tls runs each scenario on a secured cluster, and ends it by trying a gateway with no token. It is off as it is in a
	// node, and the journal gives no other reason. Turn it on for a closing check, or after a change to security or the
	// transport. journal/testing/fault-suite.md lists such runs.
	secure = flag.Bool("tls", false, "run with TLS and tokens")
	keep   = flag.String("keep", filepath.Join(os.TempDir(), "tidewater-faults"), "where clusters run, and failed ones stay")
	// -clusters shortens the run in proportion. It is 1 because a single cluster can saturate a slow disk, and each further one
	// then lengthens every node's syncs, which is a second fault beside the scenario's own. Raise it on a disk that is known
	// to be fast. See journal/testing/fault-suite-disk.md.
	clusters = flag.Int("clusters", 1, "how many run side by side; each needs four cores and syncs about 2,000 times a second")
)

const (
	// tinySeals brings every step of handoff and compaction round several times a second.
	tinySeals = "200,150ms"
	// rareSeals leaves writes with the log as their only home, so that a loss there shows.
	rareSeals = "100000,20s"
	// usualSeals is what a cluster does when it is not under test.
	usualSeals = "100000,2s"
)

// manyCalls is about half a minute's load, in which every variety of call comes up.
const manyCalls = 30_000

// scenario is a story told to one fresh cluster.
type scenario struct {
	name    string
	quick   bool // CI runs it
	alone   bool // it judges a 99th percentile or a rate, so no other cluster may run beside it
	options local.Options
	seal    string     // a value for TIDEWATER_SEAL; tinySeals if empty
	rows    int        // live in the collection; a few thousand if zero
	shards  int        // of the collection; three if zero
	before  func(*run) // the cluster starts
	play    func(*run)
	// noVectorCache has the query nodes treat the collection as a large one, whose vectors are only in the store.
	noVectorCache bool
	// s3 gives the cluster an S3 store with latency, dozens of quiet collections and a heavy one. See s3_test.go.
	s3 bool
	// slowdown makes the usual clients act so many times less often, to leave processor time for other load.
	slowdown int
	// tightBounds has bounded reads ask for snapshots that are a few milliseconds old at most.
	tightBounds bool
	// workloads run beside the usual clients.
	workloads []checker.Workload
}

func (s scenario) in(suite string) bool {
	if suite == "race" { // too slow for promise 9's times, which no storm is held to
		return strings.HasPrefix(s.name, "storm")
	}
	return s.quick || suite == "full"
}

func TestFaults(t *testing.T) {
	if !slices.Contains([]string{"full", "quick", "race"}, *suite) {
		t.Skip("run make faults, or pass -suite quick")
	}
	if *binary == "" {
		*binary = localtest.Build(t, fmt.Sprintf("-race=%t", *suite == "race"))
	}
	if *seed == 0 {
		*seed = rand.Uint64()
	}
	fmt.Printf("-seed %d\n", *seed)
	totals, slots := &totals{gaps: map[string]checker.Gaps{}, times: map[string]int{}}, make(chan struct{}, *clusters)
	var running sync.WaitGroup
	for _, s := range scenarios() {
		if s.in(*suite) && !s.alone {
			slots <- struct{}{}
			running.Go(func() {
				defer func() { <-slots }()
				t.Run(s.name, func(t *testing.T) { perform(t, s, totals) })
			})
		}
	}
	running.Wait()
	// A neighbouring cluster's load can break the limits on latency even with no fault. See journal/log/slow-nodes.md.
	for _, s := range scenarios() {
		if s.in(*suite) && s.alone {
			t.Run(s.name, func(t *testing.T) { perform(t, s, totals) })
		}
	}
	fmt.Print(totals)
	if totals.calls > manyCalls && slices.Contains(totals.varieties[:], 0) {
		t.Errorf("a variety of call never succeeded, so it went unchecked: %v", totals.varieties)
	}
}

// totals sums up the scenarios.
type totals struct {
	mu                            sync.Mutex // guards the rest
	faults, calls, sought, missed int
	varieties                     checker.Varieties
	gaps                          map[string]checker.Gaps // the longest, by kind of fault
	times                         map[string]int
}

func (t *totals) add(faults int, report *checker.Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.faults, t.sought, t.missed = t.faults+faults, t.sought+report.Sought, t.missed+report.Missed
	for _, n := range report.Outcomes {
		t.calls += n
	}
	for v, n := range report.Varieties {
		t.varieties[v] += n
	}
	for _, f := range report.Faults {
		if strings.Contains(f.Name, overlapMark) {
			f.Name = "several at once"
		}
		gaps := t.gaps[f.Name]
		gaps.Widen(f.Gaps)
		t.gaps[f.Name] = gaps
		t.times[f.Name]++
	}
}

func (t *totals) String() string {
	table := "\n" + checker.GapHeader("Fault (times)")
	for _, name := range slices.Sorted(maps.Keys(t.gaps)) {
		table += t.gaps[name].Line(fmt.Sprintf("%s (%d)", name, t.times[name]))
	}
	return table + fmt.Sprintf("\n%d faults and %d calls, with -seed %d. %d of %d searches for a just-written row found it.\nAmong the successes: %v.\n",
		t.faults, t.calls, *seed, t.sought-t.missed, t.sought, t.varieties)
}
