package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/access"
	"github.com/parcelbright/tidewater/internal/history"
	"github.com/parcelbright/tidewater/internal/wait"
)

func checkCommand() *cobra.Command {
	var config history.Config
	var duration, healing time.Duration
	var save, load string
	cmd := &cobra.Command{
		Use:   "check --address HOST:PORT,...",
		Short: "Check every promise against a running cluster, while you break it",
		Long: "Put a new collection under load through every gateway, record each call, and check the\n" +
			"record against the promises. Cause any faults meanwhile, and heal them by the end, when\n" +
			"every row is read back. The exit status is not zero if a promise was broken.\n" +
			"For a secured cluster, set TIDEWATER_CA and an admin TIDEWATER_TOKEN.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var h *history.History
			if load != "" {
				h, err = history.Load(load)
			} else {
				h, err = record(cmd.Context(), cmd.OutOrStdout(), config, duration, healing)
			}
			if h == nil {
				return err
			}
			if save != "" {
				err = errors.Join(err, h.Save(save))
			}
			report := history.Check(h)
			fmt.Fprintln(cmd.OutOrStdout(), report)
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
	f.StringVar(&save, "save", "", "write the history to this file, as gzipped JSON")
	f.StringVar(&load, "load", "", "check a saved history instead of a cluster")
	return cmd
}

// record runs the clients and then the audit. If only the audit fails, it
// returns the history too, and leaves the collection for inspection.
func record(ctx context.Context, out io.Writer, config history.Config, duration, healing time.Duration) (*history.History, error) {
	if config.Seed == 0 {
		config.Seed = rand.Uint64()
	}
	var err error
	if config.Caller, err = access.CallerFromEnv(); err != nil {
		return nil, err
	}
	r, err := history.Record(ctx, config)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(out, "Recording for %v with seed %d.\n", duration, config.Seed)
	_ = wait.Sleep(ctx, duration) // Ctrl-C only brings the audit forward.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), healing)
	defer cancel()
	r.Stop()
	if err := r.Audit(ctx); err != nil {
		return r.Finish(), fmt.Errorf("the cluster did not heal, so losses may have gone unseen: %w", err)
	}
	err = r.Drop(ctx)
	return r.Finish(), err
}
