package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/standby"
)

const (
	// roundEvery is the least time between the starts of two rounds of copying. Seals are no more frequent.
	roundEvery = time.Second
	// fenceTimeout keeps a primary that is out of reach from delaying its standby's promotion.
	fenceTimeout = 10 * time.Second
)

func standbyCommand() *cobra.Command {
	var from, to, metrics string
	cmd := &cobra.Command{
		Use:   "standby --from STORE --to STORE",
		Short: "Keep a second object store current, until stopped",
		Long:  "Copy all that a cluster has sealed, and erase what it has erased. No node runs on the copy until 'tidewater promote'.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			copier, err := openCopier(cmd.Context(), from, to)
			if err != nil {
				return err
			}
			var last atomic.Pointer[standby.Checkpoint]
			last.Store(&standby.Checkpoint{Began: time.Now()})
			registry := prometheus.NewRegistry()
			registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
				Name: "tidewater_standby_lag_seconds", Help: "How long ago the standby's newest complete copy began, or else this command.",
			}, func() float64 { return time.Since(last.Load().Began).Seconds() }))
			if metrics != "" {
				listener, err := net.Listen("tcp", metrics)
				if err != nil {
					return err
				}
				server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: fenceTimeout}
				defer server.Close()
				go server.Serve(listener) // It ends at Close.
				say(cmd, "Metrics are at http://%s/metrics.", listener.Addr())
			}
			return keepCopying(cmd, copier, &last)
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the primary's object `store`")
	cmd.Flags().StringVar(&to, "to", "", "the standby's object `store`, which is empty at first")
	// --metrics lets an alert fire when the standby falls behind, which is how much a promotion would lose. It is off because it
	// opens a port without TLS or a token. Give it in production, on a trusted network. See journal/cluster/standby.md.
	cmd.Flags().StringVar(&metrics, "metrics", "", "the `address` at which to serve the lag, as a Prometheus metric")
	cmd.MarkFlagsRequiredTogether("from", "to")
	return cmd
}

func openCopier(ctx context.Context, from, to string) (*standby.Copier, error) {
	primary, err := blob.OpenPlace(from)
	if err != nil {
		return nil, err
	}
	second, err := blob.Open(to)
	if err != nil {
		return nil, err
	}
	if folder := blob.Folder(from); folder != "" { // A promotion looks for it there.
		from, err = filepath.Abs(folder)
		if err != nil {
			return nil, err
		}
	}
	return standby.NewCopier(ctx, primary, from, second)
}

func keepCopying(cmd *cobra.Command, copier *standby.Copier, last *atomic.Pointer[standby.Checkpoint]) error {
	ctx := cmd.Context()
	for current := false; ctx.Err() == nil; {
		began := time.Now()
		checkpoint, err := copier.Round(ctx)
		if !checkpoint.Began.IsZero() {
			last.Store(&checkpoint)
		}
		switch {
		case errors.Is(err, standby.ErrStopped):
			return err
		case err != nil && ctx.Err() == nil:
			say(cmd, "%s This round failed, and the next goes on from it: %v", spellTime(began), err)
		case err == nil && !current:
			say(cmd, "%s The standby is current.", spellTime(began))
		}
		current = err == nil
		_ = wait.Sleep(ctx, time.Until(began.Add(roundEvery))) // The loop's condition notices.
	}
	return nil
}

func spellTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

func promoteCommand() *cobra.Command {
	var location string
	var consent, drill bool
	cmd := &cobra.Command{
		Use:   "promote --store STORE [--accept-data-loss]",
		Short: "Turn a standby into a store that a new cluster can start on",
		Long: "Without --accept-data-loss, only say which writes and takedowns may be lost.\n" +
			"With it, also stop the copying, and fence the primary if its store can be reached. This cannot be undone.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			store, err := blob.OpenPlace(location)
			if err != nil {
				return err
			}
			ctx := cmd.Context()
			checkpoint, err := standby.Latest(ctx, store)
			if err == nil && consent {
				err = standby.SetDrill(ctx, store, drill)
			}
			if err == nil && consent {
				checkpoint, err = standby.Promote(ctx, store)
			}
			if err != nil {
				return err
			}
			say(cmd, "The standby has all that the primary had sealed by %s.", spellTime(checkpoint.Began))
			for _, c := range checkpoint.Collections {
				if c.Frontier == 0 {
					say(cmd, "%s has no rows. All its writes are lost.", c.Name)
				} else {
					say(cmd, "%s has every write up to %s (timestamp %d). Later writes, deletes and bans may be lost.", c.Name, spellTime(c.Frontier.Time()), uint64(c.Frontier))
				}
			}
			if !consent {
				return errors.New("nothing has been changed; to give those up, add --accept-data-loss")
			}
			if drill {
				say(cmd, "The primary is left as it is. Start a new cluster on this store, and keep its backups apart from the primary's.")
				return nil
			}
			if err := fencePrimary(ctx, checkpoint); err != nil {
				say(cmd, "WARNING: the primary is not fenced, so keep clients away from it: %v", err)
			} else {
				say(cmd, "The primary is fenced.")
			}
			say(cmd, "Start a new cluster on this store, with empty folders. Then, once the primary's store can be read, run 'tidewater repeat-takedowns'.")
			return nil
		},
	}
	cmd.Flags().StringVar(&location, "store", "", "the standby's object `store`")
	// --accept-data-loss carries the promotion out. It is off because that cannot be undone, and gives up the writes and takedowns
	// that the standby lacks. Give it after reading what a run without it reports. See journal/cluster/standby.md.
	cmd.Flags().BoolVar(&consent, "accept-data-loss", false, "give up what the standby lacks")
	// --drill rehearses a failover while the primary goes on serving. It is off because in a real failover both sites would then
	// take writes, and each would miss the other's takedowns. Give it only if no real client will use the promoted cluster.
	// See journal/bugs/bug-1780-a-drill-fences-the-primary.md.
	cmd.Flags().BoolVar(&drill, "drill", false, "do not fence the primary, since this is a rehearsal")
	return cmd
}

func fencePrimary(ctx context.Context, checkpoint standby.Checkpoint) error {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	primary, err := blob.OpenPlace(checkpoint.From)
	if err != nil {
		return err
	}
	if last, err := standby.Latest(ctx, primary); err == nil && last.Promoted >= checkpoint.Promoted {
		return fmt.Errorf("%s is now the promoted store itself, or a later one", checkpoint.From)
	}
	return standby.Fence(ctx, primary, checkpoint.Cluster)
}

func repeatTakedownsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repeat-takedowns STORE",
		Short: "Apply a former primary's last deletes and bans to the cluster that was its standby",
		Long: "Fence the former primary, unless the promotion was a drill, and repeat here the takedowns that it has sealed in its store.\n" +
			"If its nodes can run, start them, so that they seal the rest, and run this again.",
		Args: cobra.ExactArgs(1),
	}
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		old, err := blob.OpenPlace(args[0])
		if err != nil {
			return err
		}
		return gateway.RepeatTakedowns(cmd.Context(), old, func(r admin.Repeated) {
			through := spellTime(r.Through.Time())
			switch r.Through {
			case 0:
				through = "its creation"
			case hlc.Max:
				through = "its drop there"
			}
			say(cmd, "%s has the takedowns up to %s: %d bans and lifts were copied, and %d other rows deleted.", r.Name, through, r.Bans, r.Deleted)
			if len(r.Spared) > 0 {
				say(cmd, "WARNING: these keys were deleted there, but may have been listed here since, and stay: %s", strings.Join(r.Spared, ", "))
			}
			for _, name := range r.Moved {
				say(cmd, "WARNING: %s no longer names this collection there. If it names another, the takedowns since then have not been repeated under it.", name)
			}
			if r.BansOf != "" {
				say(cmd, "WARNING: the bans of %s were not copied to it, since some may be from after that move. See 'tidewater bans copy'.", r.BansOf)
			}
			for _, gap := range r.Gaps {
				say(cmd, "WARNING: the record of its deletes after %s has a gap.", spellTime(gap.After.Time()))
			}
		})
	})
	return cmd
}
