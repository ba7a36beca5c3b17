package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/console"
)

func statusCommand() *cobra.Command {
	var node string
	var brief bool
	cmd := &cobra.Command{
		Use:   "status --node STATUS_URL",
		Short: "Show the nodes, shards and collections; fail if a shard is stalled or lacks a replica, a region has no live owner, or a node has a problem",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var o console.Overview
			if err := askNode(cmd.Context(), http.MethodGet, node, "/console/overview", &o); err != nil {
				return err
			}
			if brief {
				return printBrief(cmd.OutOrStdout(), o)
			}
			return printOverview(cmd.OutOrStdout(), o)
		},
	}
	cmd.Flags().StringVar(&node, "node", defaultNode, nodeHelp)
	// --brief says in one line whether a collection's regions have settled. It is off because it leaves out the tables of
	// nodes and shards. Use it on a large cluster, or in a script that waits for moves to end. See
	// journal/cluster/thousand-nodes.md.
	cmd.Flags().BoolVar(&brief, "brief", false, "print one line for each collection; fail unless its regions have settled")
	return cmd
}

func printOverview(out io.Writer, o console.Overview) (err error) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	zoned := slices.ContainsFunc(o.Nodes, func(n console.Node) bool { return n.Zone != "" })
	zoneColumn := func(text string) string {
		if !zoned {
			return ""
		}
		return cmp.Or(text, "-") + "\t"
	}
	fmt.Fprintf(w, "NODE\tROLES\t%sADDRESS\tSTATE\n", zoneColumn("ZONE"))
	answering, alive := map[string]bool{}, map[string]bool{}
	for _, n := range o.Nodes {
		answering[n.Name], alive[n.Name] = n.Vitals != nil, up(n)
		if n.Drained {
			n.State += ", drained"
		}
		if n.Vitals != nil && n.Vitals.Coordinator {
			n.State += ", coordinating"
		}
		fmt.Fprintf(w, "%s\t%s\t%s%s\t%s\n", n.Name, strings.Join(n.Roles, ","), zoneColumn(n.Zone), n.Addr, n.State)
	}
	for _, c := range o.Collections {
		fmt.Fprintf(w, "\n%s: %d dimensions, %s; view %d has %d regions and %d deltas\n", c.Name, c.Dim, c.Metric, c.View, len(c.Regions), c.Deltas)
		if c.Restoring {
			fmt.Fprintln(w, "RESTORING: it refuses clients until its restore finishes. If that was interrupted, drop it and restore again.")
		}
		unserved := func(r console.Region) bool {
			return !slices.ContainsFunc(r.Owners, func(owner string) bool { return alive[owner] })
		}
		if slices.ContainsFunc(c.Regions, unserved) {
			err = errors.Join(err, fmt.Errorf("collection %s has a region that no live query node serves", c.Name))
		}
		fmt.Fprintln(w, "SHARD\tLEADER\tREPLICAS\tUNSEALED")
		for _, s := range c.Shards {
			if s.Stalled {
				s.Leader, err = "STALLED", errors.Join(err, fmt.Errorf("shard %s is stalled", s.Name))
			}
			for _, replica := range s.Replicas {
				if !answering[replica] {
					err = errors.Join(err, fmt.Errorf("shard %s has a replica on %s, which does not answer", s.Name, replica))
				}
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%d\n", s.Name, s.Leader, strings.Join(s.Replicas, ","), s.Growing)
		}
	}
	return errors.Join(w.Flush(), err, nodeProblems(o.Nodes))
}

// nodeProblems returns an error with one line for each problem that a node reports, or nil.
func nodeProblems(nodes []console.Node) (err error) {
	for _, n := range nodes {
		if n.Vitals == nil {
			continue
		}
		for _, p := range n.Vitals.Problems {
			err = errors.Join(err, fmt.Errorf("node %s: %s: %s", n.Name, p.Kind, p.Detail))
		}
	}
	return err
}
