package main

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
)

func clusterVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cluster-version",
		Short: "Show the cluster's active version, or raise it to finish an upgrade",
		Long: "The active version decides which formats the nodes write. Until it is raised, any node can go\n" +
			"back to the release before. Raise it once every node runs the new release.",
		Args: cobra.NoArgs,
	}
	// --raise lets the nodes use their new formats, and the features that need them. It is off because it cannot be
	// undone. Give it when you no longer want the way back. See journal/cluster/cluster-version.md.
	raise := cmd.Flags().Bool("raise", false, "make the nodes' newest version active, which cannot be undone")
	operate(cmd, func(node admin.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), askPatience)
		defer cancel()
		ask := node.ClusterVersion
		if *raise {
			ask = node.RaiseClusterVersion
		}
		v, err := ask(ctx)
		if err != nil {
			return err
		}
		return showClusterVersion(cmd, v)
	})
	return cmd
}

func showClusterVersion(cmd *cobra.Command, v admin.ClusterVersion) error {
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSUPPORTS\tSTATE")
	for _, m := range v.Nodes {
		state := "up"
		switch {
		case m.Supports().Newest < v.Active:
			state = "must be upgraded before it can start"
		case !m.Alive:
			state = "down"
		}
		fmt.Fprintf(table, "%s\t%v\t%s\n", m.Name, m.Supports(), state)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	switch behind := v.Behind(); {
	case v.Active == 0:
		say(cmd, "\nThe cluster is new, and gets its version with its first collection.")
	case len(behind) > 0:
		say(cmd, "\nThe active version is %d. Still to be upgraded: %s.", v.Active, strings.Join(behind, ", "))
	case v.Possible() > v.Active:
		say(cmd, "\nThe active version is %d. Every live node supports %d: finish the upgrade with --raise.", v.Active, v.Possible())
	default:
		say(cmd, "\nThe active version is %d, the newest that the nodes support.", v.Active)
	}
	return nil
}
