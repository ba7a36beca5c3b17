package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/lab/demo"
)

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show a local cluster under churn, a takedown and a failover, in about a minute",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return demo.Run(cmd.Context(), "", cmd.OutOrStdout()) },
	}
}
