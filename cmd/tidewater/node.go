package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/querylog"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/node"
)

func nodeCommand() *cobra.Command {
	var c node.Config
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node, with any of the roles",
		Long:  "Run one node. With no flags it has every role, and is a whole cluster by itself.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return node.Run(cmd.Context(), c, slog.New(slog.NewJSONHandler(os.Stderr, nil)))
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&c.Roles, "roles", nil, "what this node does, of meta, stream, query, index, gateway and text (default: all but text, and meta only if --meta lists this node)")
	// The text role lets a search of text or of a further vector visit one node for each partition, and not half of the query
	// nodes. It is off because it keeps a further copy of every field in memory, and a few query nodes gain nothing
	// by it. Add text nodes when such searches visit more than about 16 query nodes. See journal/search/text-nodes.md.
	f.StringVar(&c.TextPartition, "text-partition", "", "the share of the rows that a text node holds, such as 2/8 for the second of eight (default: 1/1)")
	f.StringVar(&c.Name, "name", "", "a name for status and logs (default: --addr)")
	// --zone keeps the copies of the same data in different zones. When one zone was lost in tests on one machine,
	// strong reads through the others paused for at most 0.71 s and deletes for 1.33 s. It is off because only the
	// operator knows which nodes fail together. Set it on every node of a cluster that spans racks or zones. See
	// journal/cluster/zones.md.
	f.StringVar(&c.Zone, "zone", "", "this node's failure domain, such as a rack; copies of the same data are kept in different ones")
	f.StringVar(&c.Addr, "addr", "127.0.0.1:7530", "where other nodes reach this one; status and metrics take the next port, and etcd the two after")
	f.StringVar(&c.Bind, "bind", "", "the host to listen on (default: that of --addr)")
	f.StringVar(&c.Dir, "dir", "tidewater-data/node", "this node's own folder")
	f.StringVar(&c.Store, "store", "tidewater-data/store", "the object store: a directory that all nodes share, or s3://bucket?endpoint=URL")
	f.StringSliceVar(&c.Meta, "meta", nil, "the --addr of every meta node")
	// --etcd lets an operator use an etcd that they already run; no gain was measured. It is off because the meta nodes
	// run their own, so nothing else need be installed. Give it if you would rather run etcd yourself. See
	// journal/cluster/metadata.md.
	f.StringSliceVar(&c.Etcd, "etcd", nil, "an external etcd, in place of the one in the meta nodes")
	f.StringVar(&c.API, "api", "127.0.0.1:19530", "where a gateway serves clients")
	f.IntVar(&c.LogReplicas, "log-replicas", 0, "copies of each log in collections that this gateway creates (default: 3, or 1 with no --meta)")
	// --read-replica remote keeps a gateway's pauses from delaying deletes, and spares it the replication stream. A small cluster does
	// not choose it by itself, because each call then costs a round trip more. Use it for gateways that are small or often
	// stall. See journal/cluster/stateless-gateways.md.
	f.StringVar(&c.ReadReplica, "read-replica", os.Getenv("TIDEWATER_READ_REPLICA"), readReplicaUsage)
	f.IntVar(&c.Cores, "cores", 0, "how many cores to use, where nodes share a machine (default: all)")
	// --security encrypts traffic and turns strangers away. It is off because it needs certificates and tokens to
	// be made first. Turn it on for any node that listens beyond loopback. See journal/reviews/review-of-security.md.
	f.StringVar(&c.Security, "security", "", "a folder made by 'tidewater certs': turns on TLS and tokens")
	// --insecure lets a node serve other machines without certificates or tokens. It is off because anybody who reaches
	// the node can then read, write and drop. Use it only on a network that you trust, and not for speed: TLS changed
	// the CPU a query by -3 to +2%. See journal/performance/earlier-results.md.
	f.BoolVar(&c.Insecure, "insecure", false, "listen beyond loopback without --security")
	f.DurationVar(&c.SlowQuery, "slow-query", querylog.DefaultThreshold, "log the reads and writes that take this long; 0 logs none")
	return cmd
}

var readReplicaUsage = fmt.Sprintf("where a gateway finds the newest rows: local, in its own process; remote, on stream nodes; "+
	"or auto, which is local with up to %d gateways (default: $TIDEWATER_READ_REPLICA, or auto)", cluster.MaxEmbeddedReplicas)
