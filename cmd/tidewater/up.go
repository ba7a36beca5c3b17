package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

func upCommand() *cobra.Command {
	var o local.Options
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a cluster on this machine, one process for each node",
		Long: "Run a cluster on loopback until interrupted. Run it again to resume from DIR.\n" +
			"Once every node is ready, DIR/cluster.json lists them. Their logs are in DIR/logs.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, count := range []string{"gateways", "stream", "query", "index", "meta"} {
				if f := cmd.Flag(count); f.Changed && f.Value.String() == "0" {
					return fmt.Errorf("--%s: a cluster needs at least one", count)
				}
			}
			c, err := local.Start(cmd.Context(), o)
			if err != nil {
				return err
			}
			defer c.Stop()
			say(cmd, "%d nodes are ready. Connect to %s.\nThe console is at %s. Press Ctrl-C to stop.",
				len(c.Nodes), strings.Join(c.Gateways, " or "), c.ConsoleURL())
			<-cmd.Context().Done()
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.Dir, "dir", "", "the cluster's folder")
	f.IntVar(&o.Port, "port", 19530, "the first gateway's port; the others follow it")
	f.StringVar(&o.Store, "store", "", "the object store (default: DIR/store)")
	// --security gives every node TLS and tokens. That gain was not measured, but TLS changed the CPU per query by -3
	// to +2% on a noisy host (journal/performance/earlier-builds.md). It is off because it needs certificates to be made
	// first, and this cluster is on loopback. Turn it on to try clients against a secured cluster.
	// See journal/reviews/review-of-security.md.
	f.StringVar(&o.Security, "security", "", "a folder made by 'tidewater certs': turns on TLS and tokens")
	f.IntVar(&o.Gateways, "gateways", 0, "gateways (default 2, or as many as DIR has)")
	f.IntVar(&o.Stream, "stream", 0, "stream nodes (default 3, likewise)")
	f.IntVar(&o.Query, "query", 0, "query nodes (default 3, likewise)")
	f.IntVar(&o.Index, "index", 0, "index nodes (default 2, likewise)")
	// --text starts nodes with the text role, which spare a text search its visits to many query nodes. It is off because a cluster
	// on one machine has too few of those to gain. Give it to try or test the role. See journal/search/text-nodes.md.
	f.IntVar(&o.Text, "text", 0, "text nodes, each with a partition of its own (default none, or as many as DIR has)")
	f.IntVar(&o.Meta, "meta", 0, "meta nodes (default 3, likewise)")
	// --zones lets one machine show how copies are placed across zones. It is off because the nodes still share that
	// machine, so they are no safer, and no gain was measured. Turn it on to rehearse the loss of a zone. See
	// journal/cluster/zones.md.
	f.IntVar(&o.Zones, "zones", 0, "deal each role's nodes round this many zones (default none, or as many as DIR has)")
	f.StringVar(&o.ReadReplica, "read-replica", "", readReplicaUsage)
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
