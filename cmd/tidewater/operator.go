package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// These describe a flag that is passed to dialNode.
const (
	nodeHelp    = "the status URL of any node, or the folder of a local cluster"
	defaultNode = "http://127.0.0.1:7531"
)

// askPatience bounds a request that a node answers by itself.
const askPatience = 30 * time.Second

// dialNode returns a client of the node with that status URL or, given a local
// cluster's folder, of its last gateway.
func dialNode(node string) (admin.Client, error) {
	manifest, err := local.ReadManifest(node)
	if _, noFile := errors.AsType[*fs.PathError](err); err != nil && !noFile {
		return admin.Client{}, err
	} else if err == nil {
		node = manifest.Nodes[len(manifest.Nodes)-1].StatusURL
	}
	caller, err := auth.CallerFromEnv()
	return admin.NewClient(node, caller), err
}

// askNode makes one request of a node's status port, and decodes the reply.
func askNode(ctx context.Context, method, node, path string, answer any) error {
	client, err := dialNode(node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	return client.Ask(ctx, method, path, answer)
}

// operate gives cmd a --node flag, and has it run with a client of that node.
func operate(cmd *cobra.Command, run func(node admin.Client, args []string) error) {
	node := cmd.Flags().String("node", defaultNode, nodeHelp)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		client, err := dialNode(*node)
		if err != nil {
			return err
		}
		return run(client, args)
	}
}

// atGateway is operate, for a command that needs a gateway.
func atGateway(cmd *cobra.Command, run func(gateway admin.Client, args []string) error) {
	operate(cmd, func(node admin.Client, args []string) error {
		gateway, err := node.AnyGateway(cmd.Context())
		if err != nil {
			return err
		}
		cmd.SetContext(admin.ReportingWaits(cmd.Context(), func(err error) { cmd.PrintErrf("Still trying: %v\n", err) }))
		return run(gateway, args)
	})
}

// transfer is atGateway, for a command whose first argument is a collection.
func transfer(cmd *cobra.Command, run func(job backup.Job, place string) error) {
	transferAll(cmd, func(job backup.Job, places []string) error { return run(job, places[0]) })
	cmd.Args = cobra.ExactArgs(2)
}

// transferAll is transfer, for a command that takes several places.
func transferAll(cmd *cobra.Command, run func(job backup.Job, places []string) error) {
	cmd.Args = cobra.MinimumNArgs(2)
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		var shown time.Time
		return run(backup.Job{Gateway: gateway, Collection: args[0], Progress: func(rows int64, share float64) {
			if share >= 1 || time.Since(shown) >= time.Second {
				shown = time.Now()
				cmd.PrintErrf("%3d%%  %d rows\n", int(100*share), rows)
			}
		}}, args[1:])
	})
}

func say(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
}

func when(t hlc.Timestamp) string {
	return fmt.Sprintf("%s (timestamp %d)", t.Time().UTC().Format(time.RFC3339Nano), uint64(t))
}
