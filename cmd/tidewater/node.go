package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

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
	f.StringSliceVar(&c.Roles, "roles", nil, "what this node does, of meta, stream, query, index and gateway (default: all, but meta only if --meta lists this node)")
	f.StringVar(&c.Name, "name", "", "a name for status and logs (default: --addr)")
	f.StringVar(&c.Zone, "zone", "", "this node's failure domain, such as a rack; copies of the same data are kept in different ones")
	f.StringVar(&c.Addr, "addr", "127.0.0.1:7530", "where other nodes reach this one; status and metrics take the next port, and etcd the two after")
	f.StringVar(&c.Bind, "bind", "", "the host to listen on (default: that of --addr)")
	f.StringVar(&c.Dir, "dir", "tidewater-data/node", "this node's own folder")
	f.StringVar(&c.Store, "store", "tidewater-data/store", "the object store: a directory that all nodes share, or s3://bucket?endpoint=URL")
	f.StringSliceVar(&c.Meta, "meta", nil, "the --addr of every meta node")
	f.StringSliceVar(&c.Etcd, "etcd", nil, "an external etcd, in place of the one in the meta nodes")
	f.StringVar(&c.API, "api", "127.0.0.1:19530", "where a gateway serves clients")
	f.IntVar(&c.LogReplicas, "log-replicas", 0, "copies of each log in collections that this gateway creates (default: 3, or 1 with no --meta)")
	f.IntVar(&c.Cores, "cores", 0, "how many cores to use, where nodes share a machine (default: all)")
	f.StringVar(&c.Security, "security", "", "a folder made by 'tidewater certs': turns on TLS and tokens")
	f.BoolVar(&c.Insecure, "insecure", false, "listen beyond loopback without --security")
	return cmd
}
