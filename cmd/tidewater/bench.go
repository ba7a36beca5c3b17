package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/bench"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// The generator collects garbage seldom, since its pauses would be charged to the
// server as latency. Beside a large ledger, generatorGarbage bytes is seldom enough.
const generatorGCPercent, generatorGarbage = 400, 1 << 30

var errConditionsMissed = errors.New("the run missed some of its conditions")

// benchOptions holds the flags of the bench command.
type benchOptions struct {
	config     bench.Config
	load       bench.Load
	cluster    string
	discover   string
	addresses  []string
	pids       []int
	metricURLs []string
	metric     string
	workload   string
	search     bool
	sweep      []float64
	filters    []string
	json       bool
	saveTo     string
	store      string
	stopped    bool // a run was, so no other follows
}

func benchCommand() *cobra.Command {
	var o benchOptions
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure queries a second per core under churn",
		Long: `Bench loads a collection, then sends queries, inserts and deletes at a fixed
rate, checks every answer, and judges the run by the conditions in
docs/performance.md. It uses only Milvus's public API, so it can measure Milvus
too. It replaces any small collection of the same name, and fails if a condition is
missed. With --state it can be stopped at any moment, and carries on from there.
Ctrl-C ends the window early and still reports; a second gives up.`,
		Example: `  tidewater bench --cluster /tmp/tidewater --rows 1000000 --rate 2000
  tidewater bench --cluster /tmp/tidewater --rate 2000 --search --json
  tidewater bench --cluster /tmp/tidewater --workload marketplace --rate 500 --search-param recall=0.99
  tidewater bench --discover meta-1:7531 --parts 4 --part 2 --meet load-1:7600 --rows 50000000 --rate 20000
  tidewater bench --address localhost:19530 --pid 1234 --index-param index_type=HNSW,M=16,efConstruction=100 --search-param ef=64`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if o.load.Soak && !command.Flags().Changed("duration") {
				o.load.Duration = o.load.SoakDuration(o.config.Catalogue.Rows)
			}
			if o.workload == "marketplace" && !command.Flags().Changed("edit-rate") {
				o.load.EditsPerQuery = bench.MarketEditsPerQuery
			}
			return o.run(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	o.register(command)
	return command
}

func (o *benchOptions) register(command *cobra.Command) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&o.cluster, "cluster", "", "the `folder` of a cluster started by 'tidewater up'")
	flags.StringVar(&o.discover, "discover", "", "find the gateways and all the other nodes from the status `host:port` of one")
	flags.StringSliceVar(&o.addresses, "address", []string{"127.0.0.1:19530"}, "gateways to call, without --cluster")
	flags.IntSliceVar(&o.pids, "pid", nil, "server processes on this machine to measure")
	flags.StringArrayVar(&o.metricURLs, "metrics", nil, "`role=URL` of a process's Prometheus metrics; may be repeated")
	flags.IntVar(&o.config.Target.Cores, "cores", 0, "cores given to the server (default: those its processes may use)")
	flags.StringVar(&o.config.Target.Dir, "data-dir", "", "the `folder` where the server stores data, without --cluster")

	flags.IntVar(&o.config.Part.Count, "parts", 1, "processes that share the work; give each the same flags, but for --part")
	flags.IntVar(&o.config.Part.Index, "part", 0, "which of them this is, from 0")
	flags.StringVar(&o.config.Part.Meet, "meet", "", "the `host:port` where part 0 listens for the others")

	catalogue := &o.config.Catalogue
	flags.StringVar(&o.config.Collection, "collection", "bench", "the collection to replace and measure")
	flags.StringVar(&o.workload, "workload", "standard", "standard, or marketplace for a mix of filtered searches with a report on each kind")
	flags.IntVar(&catalogue.Rows, "rows", 1_000_000, "rows to load")
	flags.IntVar(&catalogue.Dim, "dim", 128, "dimension of the synthetic vectors")
	flags.StringVar(&o.metric, "metric", "L2", "L2, IP or COSINE")
	// --hard tests recall on data whose categories overlap more: at 1M rows, a recall of 0.95 took 133 of 4,096 k-means
	// lists, against 60. It is off because the standard data already meets the aim of being as hard as SIFT. Turn it on
	// to see whether a change to the index holds on harder data. See journal/performance/benchmark.md.
	flags.BoolVar(&catalogue.Hard, "hard", false, "use harder synthetic data")
	// --text shows what wide vectors really cost, which the standard data understates. It is off because the headline
	// figures use the standard data. Turn it on with --dim 768. See journal/search/real-spectrum.md.
	flags.BoolVar(&catalogue.Text, "text", false, "use synthetic data with the spectrum of real text embeddings")
	flags.StringVar(&catalogue.File, "file", "", "take vectors from an fvecs or IDX `file`, which may be gzipped; for a marketplace, a folder from scripts/embed-listings.py")
	flags.Uint64Var(&catalogue.Seed, "seed", 0, "seed of the data and the traffic (default: a fresh one)")
	// --state lets a later run reuse the collection, even after a crash. Starting with 100M rows takes a second or two. It
	// is off because a reused collection has grown and aged, so runs do not start alike. Give it when the load is long.
	// See journal/performance/benchmark.md.
	flags.StringVar(&o.config.StateFile, "state", "", "record the collection in this `file`, and reuse it if the file exists")
	// --replace saves dropping a large collection, or one whose state file is missing, by hand. It is off because a second
	// benchmark once dropped the collection of one that was running. Give it when you mean to load afresh.
	// journal/performance/benchmark.md explains the guard, without naming the flag.
	flags.BoolVar(&o.config.Replace, "replace", false, "drop a collection of the same name even if it is large, or its state is missing")
	flags.IntVar(&o.config.Loaders, "loaders", 0, "calls that each part has in flight while loading (default 32)")
	// --import loads by bulk import, which took about 0.3 of the processor time of inserts at 2M rows. It is off because
	// Milvus cannot do it, and its requests to the store grow with the square of the rows. Give it for up to a few tens
	// of millions. See journal/performance/plan-for-the-full-load.md.
	flags.StringVar(&o.store, "import", "", "load by bulk import, through Parquet files in the cluster's own object `store`")
	// --import-rows keeps a large load within what --import does well. It is off because a small load is best imported whole.
	// Give it beyond a few tens of millions of rows. See journal/performance/plan-for-the-full-load.md.
	flags.IntVar(&o.config.Import.Rows, "import-rows", 0, "with --import, how many of the rows to import; the rest are inserted (default: all)")
	// --max-wait starts a run without waiting for the server to go quiet. It is off because leftover indexing is then
	// charged to the run. Give it to keep a collection under churn between windows. See
	// journal/performance/steady-state.md.
	flags.DurationVar(&o.config.MaxWait, "max-wait", 0, "the longest wait for indexing after the load, and again for quiet (default: none)")
	// --skip-compaction measures the collection as loading left it, and saves a full rewrite. It is off so that a run
	// starts fully compacted, though that hides compaction at first (journal/performance/baseline.md). Turn it on for
	// large loads, or to measure loading alone, as in journal/handoff/load-memory.md.
	flags.BoolVar(&o.config.SkipCompaction, "skip-compaction", false, "do not ask for a full compaction after loading")
	flags.IntVar(&o.config.Shards, "shards", 0, "shards of the collection (default: the server's)")
	flags.StringToStringVar(&o.config.IndexParams, "index-param", nil, "index parameters")
	flags.StringToStringVar(&o.config.SearchParams, "search-param", nil, "search parameters, such as recall=0.99")
	// --ungrouped lets the marketplace run against a server that cannot group, such as ef1d3e8. It is off because it
	// makes the workload easier. Give it to both sides of such a comparison. See journal/search/pages.md.
	flags.BoolVar(&o.config.Ungrouped, "ungrouped", false, "send the marketplace's grouped searches as plain ones")

	flags.Float64Var(&o.load.Rate, "rate", 1000, "queries a second; each brings 2.4 inserted rows and 0.6 deleted")
	// --edit-rate is 0 in the standard workload so that runs compare with those of servers that cannot edit, such
	// as ef1d3e8. Set it to measure a catalogue whose prices change. See journal/log/edit-record.md.
	flags.Float64Var(&o.load.EditRate, "edit-rate", 0, "`rows` a second that also get a partial update, in calls of 10 (default: none, or 0.8 for each query in a marketplace)")
	// --search finds the highest passing rate without trials by hand. It is off because it runs many windows, each on a
	// collection that the last has grown. Use it when the limit is unknown, and confirm the result with a fresh run. See
	// journal/performance/benchmark.md.
	flags.BoolVar(&o.search, "search", false, "find the highest rate that passes, starting from --rate")
	// --sweep tries several rates for one load. It is off because each rate inherits the rows that the last added. Use it
	// to plot latency against load, or to reach compactions that a fresh collection hides. See
	// journal/performance/baseline.md.
	flags.Float64SliceVar(&o.sweep, "sweep", nil, "run at each of these `rates` in turn, on the same collection")
	// --soak can show leaks and rare compactions, which a one-minute window cannot. It is off because it replaces the
	// catalogue three times, which took 375 s for just 600,000 rows at 2,000 queries/s
	// (journal/handoff/cheaper-compaction.md). Turn it on after a change to memory use or compaction. See
	// journal/performance/benchmark.md.
	flags.BoolVar(&o.load.Soak, "soak", false, "delete as much as is inserted, by default until the catalogue is replaced three times")
	// --rewrite-rate keeps a young collection, which compacts too little, from passing for a steady state. It is off because the
	// figure must first be measured by a long run. Give it for any result that is quoted. See journal/performance/benchmark.md.
	flags.Float64Var(&o.load.RewriteRate, "rewrite-rate", 0, "require each third of the window to rewrite this many `rows` for each inserted, within a fifth")
	// --filter shows the rate and recall of filtered searches. It is off because the standard workload has no attributes
	// or filters. Give it after a change to filters or scalar indexes. See journal/search/filter-layout.md for that work,
	// and journal/performance/earlier-results.md for the commands.
	flags.StringSliceVar(&o.filters, "filter", nil,
		"give the rows attributes, and run with each `kind:share` of filter in turn (price, own, other or opposite), or none")
	flags.IntVar(&o.load.K, "k", 10, "rows a query asks for")
	flags.DurationVar(&o.load.WarmUp, "warm-up", 15*time.Second, "load before the measured window")
	flags.DurationVar(&o.load.Duration, "duration", time.Minute, "the measured window, or 0 only to load")
	flags.DurationVar(&o.load.Interval, "interval", 5*time.Second, "step of the time series")
	flags.IntVar(&o.load.RecallSamples, "recall-samples", 1000, "queries to score by brute force (in a marketplace, of each kind), or 0 for none")
	// --audit finds lost writes, which otherwise only dent recall; neither its gain nor its cost was measured. It is
	// off unless given a number of keys, and adds a count and those reads after the run. Give it for any run with
	// faults. See journal/performance/benchmark.md.
	flags.IntVar(&o.load.Audit, "audit", 0, "afterwards count the rows, and read back about this many written `keys`")
	// --full-reads checks and times exact searches and limited queries under load. It is off because they are not in the
	// standard workload, and in one build raised the bounded p99 from 8.8 to 18.8 ms. Give it after a change to either
	// kind of read. See journal/search/exact-search.md.
	flags.DurationVar(&o.load.FullReads, "full-reads", 0, "also send an exact search and a query(limit=10) once in every such `period`, and check and time them")
	// --as-pymilvus shows what the retry guard costs a program that sends no retry IDs. It is off because the Go client and the
	// guide's examples send them. Turn it on to size a cluster for stock pymilvus. journal/performance/cheaper-writes.md has the cost.
	flags.BoolVar(&o.config.Target.AsPymilvus, "as-pymilvus", false, "send calls as stock pymilvus does, so that the server must check whether each write is a retry")
	// --failover keeps calls from failing with their gateway: on one machine a killed gateway moved 12 calls and a
	// paused one 113, and none failed. It is off because Milvus would apply a repeated write twice. Turn it on when
	// gateways of Tidewater will fail during the run. See journal/performance/benchmark.md.
	flags.BoolVar(&o.config.Failover, "failover", false, "move a call to another gateway if its own dies, as the Go client does")
	// --waive lets a run pass without the named conditions. It is off because a pass should mean that all were met. Give
	// it for a condition that the run cannot judge, such as compaction in a short window, and say so with the result, as
	// journal/performance/one-machine.md does.
	flags.StringSliceVar(&o.load.Waive, "waive", nil, "conditions to report but not require")
	// --json gives a report that programs can read. It is off because the table is easier for a person. Turn it on in
	// scripts, such as scripts/compare.sh. See journal/performance/benchmark.md.
	flags.BoolVar(&o.json, "json", false, "print JSON instead of a table")
	// --save keeps each report in a file as well as printing it. It is off because it needs a file to be named. Give it
	// for a run that would be costly to repeat. See journal/performance/benchmark.md.
	flags.StringVar(&o.saveTo, "save", "", "also append each report to this `file`, as a line of JSON")
	command.MarkFlagsMutuallyExclusive("cluster", "discover", "address")
	command.MarkFlagsMutuallyExclusive("search", "soak", "sweep")
	command.MarkFlagsMutuallyExclusive("rate", "sweep")
}

func (o *benchOptions) run(ctx context.Context, out, log io.Writer) (err error) {
	if err := errors.Join(o.resolveTarget(ctx), o.resolveMetric(), o.resolveWorkload(), o.resolveImport()); err != nil {
		return err
	}
	filters := make([]bench.Filter, max(1, len(o.filters)))
	for i, text := range o.filters {
		if filters[i], err = bench.ParseFilter(text); err != nil {
			return err
		}
	}
	o.config.Catalogue.Attributes = len(o.filters) > 0
	o.config.Catalogue.Seed = cmp.Or(o.config.Catalogue.Seed, uint64(rand.Uint32()))
	debug.SetGCPercent(generatorGCPercent)
	began := time.Now()
	o.config.Progress = func(p bench.Progress) {
		if p.Interval != nil {
			p.Note += ": " + p.Interval.String()
		}
		fmt.Fprintf(log, "%s %4.0fs %s: %s\n", time.Now().Format(time.TimeOnly), time.Since(began).Seconds(), p.Phase, p.Note)
	}
	o.config.Stop = ctx.Done()
	b, err := bench.Open(ctx, o.config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Close()) }()
	if o.load.Duration == 0 {
		fmt.Fprintf(log, "Ready after %.0f s.\n", time.Since(began).Seconds())
		return nil
	}
	limitGarbage()
	ctx, stop := untilSecondSignal(ctx)
	defer stop()
	for _, o.load.Filter = range filters {
		if o.stopped {
			break
		}
		if failed := o.measure(ctx, b, out, log); errors.Is(failed, errConditionsMissed) {
			err = failed
		} else if failed != nil {
			return failed
		}
	}
	return err
}

func limitGarbage() {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	debug.SetGCPercent(int(min(generatorGCPercent, max(10, 100*generatorGarbage/memory.HeapAlloc))))
}

// untilSecondSignal returns a context that outlasts the signal which ends first.
func untilSecondSignal(first context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(first))
	forget := context.AfterFunc(first, func() {
		second, stop := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
		<-second.Done()
		stop()
		cancel()
	})
	return ctx, func() { forget(); cancel() }
}

func (o *benchOptions) measure(ctx context.Context, b *bench.Bench, out, log io.Writer) error {
	if o.search {
		return o.runSearch(ctx, b, out, log)
	}
	if len(o.sweep) == 0 {
		o.sweep = []float64{o.load.Rate}
	}
	return o.runSweep(ctx, b, out)
}

// runSweep prints a report for each rate, whether or not the earlier ones passed.
func (o *benchOptions) runSweep(ctx context.Context, b *bench.Bench, out io.Writer) (missed error) {
	for _, o.load.Rate = range o.sweep {
		report, err := b.Run(ctx, o.load)
		if err != nil {
			return err
		}
		missed = cmp.Or(missed, o.print(out, report, report.String(), report.Passed))
		if o.stopped = report.Stopped; o.stopped {
			break
		}
	}
	return missed
}

func (o *benchOptions) runSearch(ctx context.Context, b *bench.Bench, out, log io.Writer) error {
	var steps strings.Builder
	search, err := b.Search(ctx, o.load, func(step *bench.Report) {
		fmt.Fprintln(io.MultiWriter(log, &steps), step.Headline())
		o.stopped = step.Stopped
	})
	if err != nil {
		return err
	}
	shown := cmp.Or(search.Best, search.Steps[len(search.Steps)-1])
	return o.print(out, search, steps.String()+"\n"+shown.String(), search.Best != nil)
}

func (o *benchOptions) print(out io.Writer, result any, table string, passed bool) (err error) {
	if o.json {
		err = json.NewEncoder(out).Encode(result)
	} else {
		_, err = io.WriteString(out, table)
	}
	if o.saveTo != "" {
		err = errors.Join(err, appendJSON(o.saveTo, result))
	}
	if err == nil && !passed {
		return errConditionsMissed
	}
	return err
}

func appendJSON(path string, value any) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(value), file.Close())
}

func (o *benchOptions) resolveTarget(ctx context.Context) error {
	target := &o.config.Target
	target.Addresses = o.addresses
	cores, asPymilvus := target.Cores, target.AsPymilvus
	caller, err := auth.CallerFromEnv()
	if err != nil {
		return err
	}
	if o.cluster != "" {
		*target, err = bench.ReadCluster(o.cluster)
	} else if o.discover != "" {
		*target, err = bench.Discover(ctx, caller, o.discover)
	}
	if err != nil {
		return err
	}
	target.Caller, target.Cores, target.AsPymilvus = caller, cmp.Or(cores, target.Cores), asPymilvus
	for _, pid := range o.pids {
		target.Processes = append(target.Processes, bench.Process{Role: "server", PID: pid})
	}
	for _, pair := range o.metricURLs {
		role, url, ok := strings.Cut(pair, "=")
		if !ok {
			return fmt.Errorf("--metrics wants role=URL, not %q", pair)
		}
		target.Processes = append(target.Processes, bench.Process{Role: role, MetricsURL: url})
	}
	return nil
}

func (o *benchOptions) resolveWorkload() error {
	o.config.Catalogue.Marketplace = o.workload == "marketplace"
	if !o.config.Catalogue.Marketplace && o.workload != "standard" {
		return fmt.Errorf("--workload must be standard or marketplace, not %q", o.workload)
	}
	if o.config.Catalogue.Marketplace && len(o.filters) > 0 {
		return errors.New("--filter is for the standard workload; the marketplace has filters of its own")
	}
	return nil
}

func (o *benchOptions) resolveImport() (err error) {
	if rows := o.config.Import.Rows; rows < 0 || rows > 0 && o.store == "" {
		return errors.New("--import-rows must be positive, and needs --import")
	}
	if o.store != "" {
		o.config.Import.Store, err = blob.OpenPlace(o.store)
	}
	return err
}

func (o *benchOptions) resolveMetric() error {
	if metric, ok := vector.ParseMetric(o.metric); ok {
		o.config.Catalogue.Metric = metric
		return nil
	}
	return fmt.Errorf("--metric must be L2, IP or COSINE, not %q", o.metric)
}
