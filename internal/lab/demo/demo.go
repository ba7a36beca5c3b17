// Package demo shows Tidewater at work, on a local cluster that it starts and
// removes. Nothing in it is staged: it uses the public API and real signals.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/lab/bench"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// These fit two cores and about a minute.
const (
	collection = "listings"
	listings   = 100_000
	dim        = 128
	rate       = 200
	churnFor   = 24 * time.Second
)

type demo struct {
	cluster *local.Cluster
	mu      sync.Mutex // guards out
	out     io.Writer
}

func (d *demo) say(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fmt.Fprintf(d.out, format+"\n", args...)
}

// Run gives the demonstration with the tidewater program at binary, or with this
// one if that is empty. It fails if any answer was wrong.
func Run(ctx context.Context, binary string, out io.Writer) error {
	dir, err := os.MkdirTemp("", "tidewater-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	d := &demo{out: out}
	d.say("Starting a cluster: 2 gateways, 3 stream, 3 query, 2 index and 3 meta nodes, each a process.")
	if d.cluster, err = local.Start(ctx, local.Options{Dir: dir, Binary: binary}); err != nil {
		return err
	}
	defer d.cluster.Stop()
	d.say("Watch it at %s, or connect any Milvus client to %s.", d.cluster.ConsoleURL(), d.cluster.Gateways[0])
	d.say("\nLoading %d synthetic listings of %d dimensions.", listings, dim)
	b, err := d.load(ctx)
	if err != nil {
		return err
	}
	defer b.Close()

	d.say("\nRunning %d queries, %.0f inserts and %.0f deletes a second, and checking every answer.", rate, 2.4*rate, 0.6*rate)
	var report *bench.Report
	group, running := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		report, err = b.Run(running, bench.Load{
			Rate: rate, K: 10, WarmUp: 2 * time.Second, Duration: churnFor, Interval: 2 * time.Second, RecallSamples: 1000,
		})
		return err
	})
	group.Go(func() error { return d.play(running) })
	if err := group.Wait(); err != nil {
		return err
	}
	return d.sumUp(report)
}

func (d *demo) load(ctx context.Context) (*bench.Bench, error) {
	target, err := bench.ReadCluster(d.cluster.Dir)
	if err != nil {
		return nil, err
	}
	return bench.Open(ctx, bench.Config{
		Target: target, Collection: collection, Catalogue: bench.Catalogue{Seed: uint64(rand.Uint32()), Rows: listings, Dim: dim},
		Progress: func(p bench.Progress) {
			if i := p.Interval; i != nil {
				l := i.Latencies
				d.say("  %4.0f queries/s   p99 ms: strong %4.0f  bounded %4.0f  insert %4.0f  delete %4.0f   wrong answers: %d",
					i.Rate(), l.Strong.P99, l.Bounded.P99, l.Inserts.P99, l.Deletes.P99, i.WrongAnswers)
			} else if p.Phase == bench.Loading {
				d.say("  %s", p.Note)
			}
		},
	})
}

// sumUp reports the conditions that are about right answers. Those about speed
// and steadiness mean little in a short run with a crash in it.
func (d *demo) sumUp(report *bench.Report) (err error) {
	d.say("\nOver the whole run:")
	for _, c := range report.Conditions {
		switch c.Name {
		case "promises", "takedowns", "answers", "recall", "freshness":
			if d.say("  %-10s %-7s %s", c.Name, c.Verdict, c.Detail); c.Verdict == bench.Missed && c.Name != "recall" { // a sample, not an answer
				err = errors.Join(err, fmt.Errorf("%s: %s", c.Name, c.Detail))
			}
		}
	}
	d.say("\nStopping the cluster and removing its files. To keep one, run: tidewater up --dir DIR")
	return err
}
