package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/admin"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/wait"
)

// emptyFor outlasts the grace in which a gateway may still use an older view.
const emptyFor = 4 * time.Second

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move everything off a node, so that it can be stopped at no cost",
		Long: "Move a node's regions, log replicas and leaderships to other nodes, and wait until it is\n" +
			"empty. It gets no more work, even after a restart, until --undo.",
		Args: cobra.ExactArgs(1),
	}
	undo := cmd.Flags().Bool("undo", false, "let the node be used again")
	operate(cmd, func(anyNode admin.Client, args []string) error {
		m, node, err := anyNode.Find(cmd.Context(), "node "+args[0], func(m meta.Member) bool { return m.Name == args[0] || string(m.Addr) == args[0] })
		if err == nil {
			err = anyNode.SetDrained(cmd.Context(), m, !*undo)
		}
		switch {
		case err != nil:
			return err
		case *undo:
			say(cmd, "%s is back in service.", m.Name)
			return nil
		}
		if err := awaitEmpty(cmd, node); err != nil {
			return fmt.Errorf("%w; the drain carries on: run this again to watch it, or with --undo", err)
		}
		if say(cmd, "%s holds nothing, and can be stopped.", m.Name); m.Has(meta.GatewayRole) {
			say(cmd, "It is a gateway: point its clients at another first.")
		}
		return nil
	})
	return cmd
}

func awaitEmpty(cmd *cobra.Command, node admin.Client) error {
	shown := admin.Holdings{Regions: -1}
	for busy := time.Now(); time.Since(busy) < emptyFor; {
		h, err := node.Holdings(cmd.Context())
		if err != nil {
			return err
		}
		if h != shown {
			shown = h
			cmd.PrintErrf("%d regions and %d log replicas left\n", h.Regions, h.Replicas)
		}
		if err := wait.Sleep(cmd.Context(), 250*time.Millisecond); err != nil {
			return err
		}
		if h != (admin.Holdings{}) {
			busy = time.Now()
		}
	}
	return nil
}
