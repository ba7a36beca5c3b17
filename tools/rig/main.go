//go:build linux

// Rig runs a cluster of many machines' shape on a few cores, under the benchmark, and plays timed events: a slow
// object store, capped links, delay, stolen time, faults and bursts. docs/rig.md is its manual.
//
// Invariant: the program under test is an ordinary build, and is told nothing about the rig. Each node has a network
// namespace and an address of its own, and nothing that the rig does reaches beyond the namespaces that it has made.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
)

// options describe a run.
type options struct {
	Binary string `json:"binary"`
	Seed   uint64 `json:"seed"`

	Streams     int    `json:"streams"`
	Shards      int    `json:"shards"`
	Gateways    int    `json:"gateways"`
	Query       int    `json:"query"`
	Index       int    `json:"index"`
	Zones       int    `json:"zones"`
	Cores       int    `json:"cores"`
	ReadReplica string `json:"read_replica"`

	Scale      float64 `json:"scale"`
	Dim        int     `json:"dim"`
	Rows       int     `json:"rows"`
	Rate       float64 `json:"rate"`
	Inserts    float64 `json:"inserts"`
	Edits      float64 `json:"edits"`
	Soak       bool    `json:"soak"`
	AsPymilvus bool    `json:"as_pymilvus"`

	Events []string `json:"events"`

	out, data string
	json      bool
	checks    []check
}

// The load that the rig stands for: so many rows a second of so many dimensions, sealed so many changes at a time.
const fullInserts, fullDim, fullSealRows = 60_000, 128, 100_000

// byteScale is the rig's rate of bytes as a share of the full load's. Speeds are given at full size, and multiplied by it.
func (o *options) byteScale() float64 { return float64(o.Dim) / fullDim / o.Scale }

func (o *options) flags() *pflag.FlagSet {
	f := pflag.NewFlagSet("rig", pflag.ContinueOnError)
	f.SortFlags = false
	f.StringVar(&o.Binary, "binary", "bin/tidewater", "the `program` to run")
	f.Uint64Var(&o.Seed, "seed", 0, "seed of the data, the traffic and the stops (default: a fresh one)")
	f.StringVar(&o.out, "out", "", "keep the logs, every call and report.json in this `folder` (default: a new temporary one)")
	f.StringVar(&o.data, "data", "/dev/shm", "the `folder` for the nodes' disks; on one real disk, the logs' syncs hide everything else")
	f.BoolVar(&o.json, "json", false, "print JSON instead of text")
	f.IntVar(&o.Streams, "streams", 6, "stream nodes; the first three are also meta nodes")
	f.IntVar(&o.Shards, "shards", 6, "shards")
	f.IntVar(&o.Gateways, "gateways", 9, "gateways")
	f.IntVar(&o.Query, "query", 3, "query nodes")
	f.IntVar(&o.Index, "index", 3, "index nodes")
	// --zones, --edits, --soak and --as-pymilvus each add one thing to the measured load: placement by zone, partial updates, a steady
	// size, and the server's checks for retries. They are off so that runs compare with those on record. Give one to study that
	// cost, or --soak for a run that would outgrow memory. See journal/performance/rig.md.
	f.IntVar(&o.Zones, "zones", 0, "zones, round which each role's nodes are dealt")
	f.IntVar(&o.Cores, "cores", 2, "cores that a node may use; an index node gets twice as many")
	f.StringVar(&o.ReadReplica, "read-replica", "local", "the gateways' --read-replica")
	f.Float64Var(&o.Scale, "scale", 10, "divides the full load's rows a second, and the rows of a seal and a region")
	f.IntVar(&o.Dim, "dim", 128, "dimensions; at 128 times --scale, the bytes are the full load's")
	f.IntVar(&o.Rows, "rows", 300_000, "rows to load first")
	f.Float64Var(&o.Rate, "rate", 300, "queries a second")
	f.Float64Var(&o.Inserts, "inserts", 0, "`rows` inserted a second (default: 60,000 over --scale)")
	f.Float64Var(&o.Edits, "edits", 0, "`rows` edited a second")
	f.BoolVar(&o.Soak, "soak", false, "delete as much as is inserted, so that a long run fits in memory")
	f.BoolVar(&o.AsPymilvus, "as-pymilvus", false, "send no retry IDs, and move no call to another gateway")
	f.Usage = func() {
		fmt.Fprintf(os.Stderr, "Usage: rig [SCENARIO] [flags] [SECONDS=EVENT...]\n\n%s\nEvents:\n%s\nScenarios:\n%s", f.FlagUsages(), eventUsage, scenarioUsage())
	}
	return f
}

// parseOptions reads a command line. Flags override those of its scenario, and events are added to the scenario's.
func parseOptions(args []string) (*options, error) {
	o := &options{}
	if len(args) > 0 && !strings.HasPrefix(args[0], "-") && !strings.Contains(args[0], "=") {
		s, err := findScenario(args[0])
		if err != nil {
			return nil, err
		}
		args, o.checks = append(strings.Fields(s.args), args[1:]...), s.checks
	}
	f := o.flags()
	if err := f.Parse(args); err != nil {
		return nil, err
	}
	if min(o.Streams-2, o.Shards, o.Gateways, o.Query, o.Index, o.Cores, o.Dim) < 1 || o.Scale <= 0 {
		return nil, errors.New("the rig needs three stream nodes, and at least one of everything else")
	}
	o.Events = f.Args()
	if o.Inserts == 0 {
		o.Inserts = fullInserts / o.Scale
	}
	if o.Seed == 0 {
		o.Seed = uint64(rand.Uint32())
	}
	var err error
	o.Binary, err = filepath.Abs(o.Binary)
	return o, err
}

var errMissed = errors.New("the run missed some of its conditions")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if err := dispatch(ctx); err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "rig:", err)
		os.Exit(1)
	}
}

func dispatch(ctx context.Context) error {
	if os.Args[0] == storeProcess {
		return serveStore(os.Args[1])
	}
	o, err := parseOptions(os.Args[1:])
	if err != nil {
		return err
	}
	plan, err := parsePlan(o.Events)
	if err != nil {
		return err
	}
	if os.Args[0] != isolatedProcess {
		os.Exit(runIsolated(ctx))
	}
	r, err := run(ctx, o, plan)
	if err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if o.json {
		fmt.Printf("%s\n", encoded)
	} else {
		fmt.Print(r)
	}
	err = errors.Join(os.WriteFile(filepath.Join(o.out, "report.json"), encoded, 0o644), os.WriteFile(filepath.Join(o.out, "report.txt"), []byte(r.String()), 0o644))
	if err == nil && !r.Passed {
		return errMissed
	}
	return err
}
