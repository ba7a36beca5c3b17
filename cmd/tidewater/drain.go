package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

const (
	// emptyFor outlasts the grace in which a gateway may still use an older view.
	emptyFor = 4 * time.Second
	// askEvery is the pause for each node that is watched. An answer takes two whole views from the store.
	askEvery = 250 * time.Millisecond
	// askTries lets a node be out of reach for a moment.
	askTries = 3
)

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Move everything off some nodes, so that they can be stopped at no cost",
		Long: "Move the nodes' regions, log replicas and leaderships to other nodes, and wait until they are\n" +
			"empty. They get no more work, even after a restart with other roles, until --undo.",
		Args: cobra.MinimumNArgs(1),
	}
	// --undo returns drained nodes to service. It is off because it reverses the command. Give it once maintenance is
	// over, or to abandon a drain. See journal/handoff/backups-and-erasure.md.
	undo := cmd.Flags().Bool("undo", false, "let the nodes be used again")
	operate(cmd, func(anyNode admin.Client, names []string) error {
		nodes, err := findNodes(cmd.Context(), anyNode, names)
		if err == nil {
			err = anyNode.SetDrained(cmd.Context(), !*undo, nodes...)
		}
		if err != nil {
			return err
		}
		if !*undo {
			if err := awaitAllEmpty(cmd, anyNode, nodes); err != nil {
				return fmt.Errorf("%w; the drain carries on: run this again to watch it, or with --undo", err)
			}
		}
		for _, m := range nodes {
			if *undo {
				say(cmd, "%s is back in service.", m.Name)
			} else if say(cmd, "%s holds nothing, and can be stopped.", m.Name); m.Has(meta.GatewayRole) {
				say(cmd, "It is a gateway: point its clients at another first.")
			}
		}
		return nil
	})
	return cmd
}

// findNodes returns the members with those names or addresses.
func findNodes(ctx context.Context, anyNode admin.Client, names []string) (nodes []meta.Member, err error) {
	members, err := anyNode.Members(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		i := slices.IndexFunc(members, func(m meta.Member) bool { return m.Name == name || string(m.Addr) == name })
		if i < 0 {
			return nil, failure.NotFound.Errorf("there is no node %s; 'tidewater status' lists them", name)
		}
		nodes = append(nodes, members[i])
	}
	return nodes, nil
}

func awaitAllEmpty(cmd *cobra.Command, anyNode admin.Client, nodes []meta.Member) error {
	var printing sync.Mutex
	group, ctx := errgroup.WithContext(cmd.Context())
	for _, m := range nodes {
		group.Go(func() error {
			return awaitEmpty(ctx, anyNode.Of(m), askEvery*time.Duration(len(nodes)), func(h admin.Holdings) {
				printing.Lock()
				defer printing.Unlock()
				cmd.PrintErrf("%s: %d regions and %d log replicas left\n", m.Name, h.Regions, h.Replicas)
			})
		})
		_ = wait.Sleep(ctx, askEvery) // so that they take turns
	}
	return group.Wait()
}

func awaitEmpty(ctx context.Context, node admin.Client, pause time.Duration, show func(admin.Holdings)) error {
	shown, failures := admin.Holdings{Regions: -1}, 0
	for busy := time.Now(); time.Since(busy) < emptyFor; {
		h, err := node.Holdings(ctx)
		if failures++; err == nil {
			failures = 0
		} else if failures == askTries {
			return err
		}
		if err == nil && h != shown {
			shown = h
			show(h)
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
		if err != nil || h != (admin.Holdings{}) {
			busy = time.Now()
		}
	}
	return nil
}
