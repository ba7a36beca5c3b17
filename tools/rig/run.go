//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/bench"
)

const (
	// warmUp covers the first seals and the dialling of every link.
	warmUp = 5 * time.Second
	// settleLimit bounds the wait for the loaded rows to be indexed.
	settleLimit = 8 * time.Second
	// auditedKeys are read back after the run.
	auditedKeys = 5000
)

// run starts a cluster, loads it, plays the plan under the benchmark, and reports.
func run(ctx context.Context, o *options, events plan) (_ *report, err error) {
	debug.SetGCPercent(400) // The benchmark's pauses would be charged to the cluster.
	if err := errors.Join(setUpRouter(), os.Setenv("NO_PROXY", "*")); err != nil {
		return nil, err
	}
	dataDir, remove, err := o.makeFolders()
	if err != nil {
		return nil, err
	}
	defer remove()
	c := planCluster(o, dataDir)
	defer c.stop()
	progress("starting %d nodes; logs are in %s", len(c.nodes), o.out)
	if err := c.start(ctx); err != nil {
		return nil, err
	}
	rec := &record{}
	progress("loading %d rows", o.Rows)
	b, err := bench.Open(ctx, o.benchConfig(c))
	if err != nil {
		return nil, err
	}
	defer b.Close()

	progress("running for %v", warmUp+events.length())
	group, running := errgroup.WithContext(ctx)
	verdict, err := b.Run(running, bench.Load{
		Rate: o.Rate, InsertRate: o.Inserts, EditRate: o.Edits, Soak: o.Soak, Bursts: events.bursts(), K: 10,
		WarmUp: warmUp, Duration: events.length(), Interval: 2 * time.Second, Audit: auditedKeys,
		Observe: rec.observe,
		Began: func(window time.Time) {
			rec.began = window
			group.Go(func() error { return (&player{options: o, cluster: c, record: rec}).play(running, events) })
			group.Go(func() error { return rec.watch(running, c, events.length()) })
		},
	})
	if err := errors.Join(group.Wait(), err); err != nil {
		return nil, err
	}
	for _, n := range c.nodes {
		if n.died() {
			rec.died = append(rec.died, n.name)
		}
	}
	c.stop()
	if err := errors.Join(rec.readLogs(o.out, c), rec.save(o.out)); err != nil {
		return nil, err
	}
	return newReport(o, events, rec, verdict), nil
}

func progress(format string, args ...any) {
	fmt.Fprintln(os.Stderr, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// makeFolders makes the folder for results, and one for the nodes' disks.
func (o *options) makeFolders() (dataDir string, remove func(), err error) {
	if o.out == "" {
		if o.out, err = os.MkdirTemp("", "rig-"); err != nil {
			return "", nil, err
		}
	}
	if err := os.MkdirAll(o.out, 0o755); err != nil {
		return "", nil, err
	}
	if err := os.Mkdir(filepath.Join(o.out, "logs"), 0o755); err != nil {
		return "", nil, fmt.Errorf("--out must not hold an earlier run: %w", err)
	}
	if dataDir, err = os.MkdirTemp(o.data, "rig-"); err != nil {
		return "", nil, err
	}
	// Disks in memory get a mount of their own, which the kernel frees even if the rig is killed.
	const tmpfs = 0x01021994
	var system syscall.Statfs_t
	if syscall.Statfs(dataDir, &system) == nil && system.Type == tmpfs {
		err = syscall.Mount("tmpfs", dataDir, "tmpfs", 0, "")
	}
	return dataDir, func() {
		_ = syscall.Unmount(dataDir, syscall.MNT_DETACH) // It fails if nothing was mounted.
		os.RemoveAll(dataDir)
	}, err
}

func (o *options) benchConfig(c *cluster) bench.Config {
	config := bench.Config{
		Collection: "bench", Shards: o.Shards, MaxWait: settleLimit, Failover: !o.AsPymilvus,
		Catalogue: bench.Catalogue{Seed: o.Seed, Rows: o.Rows, Dim: o.Dim, Metric: vector.L2},
		Target:    bench.Target{AsPymilvus: o.AsPymilvus},
	}
	for _, n := range c.named("gateway") {
		config.Target.Addresses = append(config.Target.Addresses, n.host+apiPort)
	}
	return config
}
