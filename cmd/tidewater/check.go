package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

func checkCommand() *cobra.Command {
	var config checker.Config
	var duration, healing time.Duration
	var save, load string
	var seat rendezvous.Seat
	cmd := &cobra.Command{
		Use:   "check --address HOST:PORT,...",
		Short: "Check every promise against a running cluster, while you break it",
		Long: "Put a new collection under load through every gateway, record each call, and check the\n" +
			"record against the promises. Cause any faults meanwhile, and heal them by the end, when\n" +
			"every row is read back. The exit status is not zero if a promise was broken.\n" +
			"With --parts, each checks its own reads against all the parts' writes, and all must pass.\n" +
			"For a secured cluster, set TIDEWATER_CA and an admin TIDEWATER_TOKEN.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var h *checker.History
			if load != "" {
				h, err = checker.Load(load)
			} else {
				h, err = record(cmd.Context(), cmd.OutOrStdout(), config, seat, duration, healing)
			}
			if h == nil {
				return err
			}
			if save != "" {
				err = errors.Join(err, h.Save(save))
			}
			report := checker.Check(h)
			fmt.Fprintf(cmd.OutOrStdout(), "%s\n%v\n", report.StallTable(), report)
			if broken := report.Broken(); broken != 0 {
				err = errors.Join(err, fmt.Errorf("broken: %v", broken))
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&config.Gateways, "address", []string{"127.0.0.1:19530"}, "every gateway's address")
	f.DurationVar(&duration, "duration", time.Minute, "how long to run before the audit; Ctrl-C ends it sooner")
	f.DurationVar(&healing, "wait", 2*time.Minute, "how long the audit waits for the cluster to heal")
	f.IntVar(&config.Rows, "rows", 20000, "live rows")
	f.IntVar(&config.Shards, "shards", 3, "the collection's shards")
	f.Uint64Var(&config.Seed, "seed", 0, "the clients' seed (default: a fresh one)")
	f.IntVar(&seat.Count, "parts", 1, "processes that share the work; give each the same flags, but for --part")
	f.IntVar(&seat.Index, "part", 0, "which of them this is, from 0")
	f.StringVar(&seat.Meet, "meet", "", "the `host:port` where part 0 listens for the others")
	// --save keeps the history, so that --load can check it again. It is off because the verdict needs no file. Give it
	// for a run that would be hard to repeat. See journal/performance/benchmark.md.
	f.StringVar(&save, "save", "", "write the history to this file, as gzipped JSON")
	f.StringVar(&load, "load", "", "check a saved history instead of a cluster")
	return cmd
}

// record runs the clients and then the audit. If only the audit fails, it
// returns the history too, and leaves the collection for inspection.
func record(ctx context.Context, out io.Writer, config checker.Config, seat rendezvous.Seat, duration, healing time.Duration) (*checker.History, error) {
	if config.Seed == 0 {
		config.Seed = rand.Uint64()
	}
	var err error
	if config.Caller, err = auth.CallerFromEnv(); err != nil {
		return nil, err
	}
	if config.Meeting, err = rendezvous.Open(ctx, seat); err != nil {
		return nil, err
	}
	defer config.Meeting.Close()
	r, err := checker.Record(ctx, config)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(out, "Recording for %v with seed %d.\n", duration, config.Seed)
	running, stop := context.WithTimeout(ctx, duration) // Ctrl-C only brings the audit forward.
	defer stop()
	ctx = context.WithoutCancel(ctx)
	if err := errors.Join(r.Continue(running), r.Muster(ctx)); err != nil {
		r.Finish()
		return nil, err
	}
	fmt.Fprintf(out, "%s Reading every row back.\n", time.Now().Format(time.TimeOnly))
	auditing, cancel := context.WithTimeout(ctx, healing)
	defer cancel()
	unhealed := r.Audit(auditing)
	if err := r.Merge(ctx); err != nil {
		r.Finish()
		return nil, err
	}
	if unhealed != nil {
		return r.Finish(), fmt.Errorf("the cluster did not heal, so losses may have gone unseen: %w", unhealed)
	}
	if seat.Index == 0 {
		dropping, cancel := context.WithTimeout(ctx, healing)
		defer cancel()
		err = r.Drop(dropping)
	}
	fmt.Fprintf(out, "%s Checking; the cluster is no longer needed.\n", time.Now().Format(time.TimeOnly))
	return r.Finish(), err
}
