package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/net/auth"
)

func certsCommand() *cobra.Command {
	var hosts []string
	cmd := &cobra.Command{
		Use:     "certs DIR",
		Short:   "Make the certificates and tokens that secure a cluster",
		Long:    "Make a folder for --security. Run it again to renew the nodes' certificate or to\nchange its hosts. The authority and the tokens are kept, and so are the hosts unless --hosts is given.",
		Example: "  tidewater certs secrets --hosts search.example.com,10.0.0.5",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := auth.Create(args[0], hosts); err != nil {
				return err
			}
			say(cmd, "Start every node with --security %[1]s. Keep %[1]s/ca-key.pem off them.\n"+
				"Give each client %[1]s/ca.pem, and one token from %[1]s/tokens.", args[0])
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, "the names and addresses by which clients and browsers reach the nodes")
	return cmd
}
