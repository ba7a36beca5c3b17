// Tidewater is a distributed vector database that stays fresh and fast while
// inserts, deletes and queries never stop.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:          "tidewater",
		Short:        "A distributed vector database that stays fresh and fast under churn",
		SilenceUsage: true,
		Version:      describeThisBuild(),
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.AddCommand(nodeCommand(), upCommand(), demoCommand(), certsCommand(), versionCommand())
	root.AddCommand(benchCommand(), checkCommand(), checkStoreCommand())
	root.AddCommand(statusCommand(), drainCommand(), horizonCommand(), forceCommand(), clusterVersionCommand())
	root.AddCommand(importCommand(), exportCommand(), changesCommand(), backupCommand(), restoreCommand(), retireCommand())
	root.AddCommand(standbyCommand(), promoteCommand(), repeatTakedownsCommand())
	root.AddCommand(banCommand(), unbanCommand(), bansCommand(), auditCommand(), auditLogCommand())
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if errors.Is(err, errHeldForOthers) || errors.Is(err, errRowsLeftOut) {
		os.Exit(heldStatus)
	}
	if err != nil {
		os.Exit(1)
	}
}
