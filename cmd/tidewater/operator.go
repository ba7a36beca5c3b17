package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/admin"
	"github.com/parcelbright/tidewater/internal/backup"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/meta"
)

// operate gives cmd a --node flag, and has it run with a client of that node.
func operate(cmd *cobra.Command, run func(node admin.Client, args []string) error) {
	node := cmd.Flags().String("node", "http://127.0.0.1:7531", nodeHelp)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		url, caller, err := locate(*node)
		if err != nil {
			return err
		}
		return run(admin.NewClient(url, caller), args)
	}
}

// transfer is operate, for a command whose first argument is a collection.
func transfer(cmd *cobra.Command, run func(job backup.Job, place string) error) {
	cmd.Args = cobra.ExactArgs(2)
	operate(cmd, func(node admin.Client, args []string) error {
		_, gateway, err := node.Find(cmd.Context(), "live gateway", func(m meta.Member) bool { return m.Alive && m.Has(cluster.Gateway) })
		if err != nil {
			return err
		}
		var shown time.Time
		return run(backup.Job{Gateway: gateway, Collection: args[0], Progress: func(rows int64, share float64) {
			if time.Since(shown) >= time.Second {
				shown = time.Now()
				cmd.PrintErrf("%3.0f%%  %d rows\n", 100*share, rows)
			}
		}}, args[1])
	})
}

func say(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
}

func when(t hlc.Timestamp) string {
	return fmt.Sprintf("%s (timestamp %d)", t.Time().UTC().Format(time.RFC3339Nano), uint64(t))
}
