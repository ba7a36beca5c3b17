// Package bench measures the number that matters: queries a second per core,
// under churn, with every answer checked. It speaks only Milvus's public gRPC
// API, so it drives Milvus as well as Tidewater.
//
// Invariant: the load does not depend on the server. Each call has a time
// drawn in advance, is timed from then, and counts as too slow if it fails.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// The standard workload and its limits, which docs/performance.md states.
const (
	insertsPerQuery = 2.4
	deletesPerQuery = 0.6
	rowsPerCall     = 10
	strongShare     = 0.2
	sessionShare    = 0.2

	queryLimit     = 80 * time.Millisecond  // at p99, for each level
	writeLimit     = 150 * time.Millisecond // at p99
	stalenessBound = 2 * time.Second
	recallTarget   = 0.95
	freshTarget    = 0.99
	scoreTolerance = 0.01
)

// callTimeout is when a call under load is given up, and the latency recorded
// for any call that fails.
const callTimeout = 5 * time.Second

// Catalogue describes the data in a collection.
type Catalogue struct {
	Seed uint64 `json:"seed"`
	// Rows is how many rows are loaded before the churn begins.
	Rows   int           `json:"rows"`
	Dim    int           `json:"dim"`
	Metric vector.Metric `json:"-"`
	// Hard chooses the harder synthetic data.
	Hard bool `json:"hard,omitempty"`
	// Text chooses synthetic data with the spectrum of real text embeddings.
	Text bool `json:"text,omitempty"`
	// Attributes gives each row the fields that a Filter tests.
	Attributes bool `json:"attributes,omitempty"`
	// Marketplace chooses the marketplace workload, which has its own fields, filters and k.
	Marketplace bool `json:"marketplace,omitempty"`
	// File, if set, holds the vectors, and decides Dim. A marketplace's is a folder.
	File string `json:"file,omitempty"`
}

func (c Catalogue) source() (workload.Source, error) {
	if c.File != "" && c.Marketplace {
		return workload.OpenMarket(c.File, c.Seed)
	}
	if c.File != "" {
		return workload.Open(c.File, c.Seed)
	}
	if c.Dim < 1 {
		return nil, fmt.Errorf("the dimension must be positive, not %d", c.Dim)
	}
	config := workload.Config{Seed: c.Seed, Dim: c.Dim, Hard: c.Hard, Text: c.Text, Drift: uint64(c.Rows)}
	if c.Marketplace {
		return workload.NewMarket(config), nil
	}
	return workload.New(config), nil
}

// Config says which server to measure, and with what data.
type Config struct {
	Target    Target
	Catalogue Catalogue
	// Part is this process's share. The parts must agree on everything else, but
	// for StateFile and Progress.
	Part Part
	// Collection is dropped and made anew, unless StateFile describes it.
	Collection string
	// Replace allows that even if the collection is large, or StateFile is missing.
	Replace bool
	// Loaders is how many calls each part has in flight while loading, or 0 for a default.
	Loaders int
	Import  Import
	// MaxWait, unless zero, limits the wait for the server to index what was
	// loaded, and again for it to go quiet.
	MaxWait time.Duration
	// Shards is the collection's shard count, or 0 for the server's default.
	Shards int
	// IndexParams and SearchParams tune a server that needs it. Tidewater
	// is measured without any.
	IndexParams, SearchParams map[string]string
	// Ungrouped sends a marketplace's grouped searches as plain ones.
	Ungrouped bool
	// SkipCompaction measures a collection as loading has left it. Otherwise the
	// server is first asked to rewrite all of it.
	SkipCompaction bool
	// StateFile, if set, is kept up to date with the collection's rows. If Open
	// finds one, it carries on with that collection and its Catalogue, from
	// wherever the last benchmark was stopped.
	StateFile string
	// Failover moves a call to another gateway if its own dies or falls silent, as
	// the Go client does. Writes then carry an ID, which only Tidewater honours.
	Failover bool
	// Stop, once closed in any part, ends a run's window after one more interval.
	Stop <-chan struct{}
	// Progress, if set, is called as work proceeds, one call at a time.
	Progress func(Progress)

	// network, if a test sets it, joins the parts instead of TCP.
	network *rendezvous.Network
}

// Phase is a stage of a benchmark.
type Phase string

// The phases, in order.
const (
	Loading   Phase = "loading"
	Settling  Phase = "settling"
	WarmingUp Phase = "warming up"
	Measuring Phase = "measuring"
	Auditing  Phase = "auditing"
	Scoring   Phase = "scoring recall"
)

// Progress is a glimpse of a benchmark under way.
type Progress struct {
	Phase Phase
	// Note says in a few words how far the phase has got.
	Note string
	// Interval holds the latest figures while queries are running.
	Interval *Interval
}

// Bench is a loaded collection, and the knowledge of what it must contain.
// Its methods must be called one at a time.
type Bench struct {
	config   Config
	part     Part
	meeting  *rendezvous.Meeting
	source   workload.Source
	market   *workload.Market // nil in the standard workload
	attrs    *attributes      // nil if the rows have none
	driver   *driver
	restored bool     // from a state file
	loaded   int      // how many of the part's first rows the server has
	settled  bool     // it has all the parts' rows, and was given time to index them
	held     *os.File // the state's lock; nil without a state file
	diary    *diary   // nil without a state file
	ledger   *ledger  // nil until the collection is loaded and settled
	queries  uint64   // asked so far, so that no run repeats another's
}

// Open creates and loads the collection, and waits until the server has
// indexed it and gone quiet. A reused collection is left as churn has made it.
func Open(ctx context.Context, config Config) (_ *Bench, err error) {
	b := &Bench{config: config}
	if err := b.lock(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			b.held.Close()
		}
	}()
	meet := rendezvous.Open
	if config.network != nil {
		meet = config.network.Open
	}
	if b.meeting, err = meet(ctx, rendezvous.Seat(config.Part)); err != nil {
		return nil, err
	}
	b.part = Part(b.meeting.Seat)
	if err := b.open(ctx); err != nil {
		b.meeting.Close()
		return nil, err
	}
	return b, nil
}

func (b *Bench) open(ctx context.Context) error {
	if err := b.restore(); err != nil {
		return err
	}
	if err := b.agree(ctx); err != nil {
		return err
	}
	source, err := b.config.Catalogue.source()
	if err != nil {
		return err
	}
	b.source, b.config.Catalogue.Dim = partSource{source, b.part}, source.Dim()
	b.market, _ = source.(*workload.Market)
	if b.attrs, err = newAttributes(b.config.Catalogue, source, b.part); err != nil {
		return err
	}
	if b.driver, err = dial(b.config); err != nil {
		return err
	}
	b.report(Loading, nil, "collection %q, %d rows, seed %d; %d gateways, %d processes, %d cores", b.config.Collection, b.config.Catalogue.Rows,
		b.config.Catalogue.Seed, len(b.config.Target.Addresses), len(b.config.Target.Processes), b.config.Target.cores())
	if err := b.prepare(ctx); err != nil {
		return errors.Join(err, b.diary.close(), b.driver.close())
	}
	return nil
}

// Close leaves the collection in place.
func (b *Bench) Close() error {
	b.meeting.Close()
	defer b.held.Close()
	return errors.Join(b.diary.close(), b.driver.close())
}

func (b *Bench) report(phase Phase, interval *Interval, format string, args ...any) {
	if b.config.Progress != nil {
		b.config.Progress(Progress{Phase: phase, Note: fmt.Sprintf(format, args...), Interval: interval})
	}
}
