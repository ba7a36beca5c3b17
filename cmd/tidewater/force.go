package main

import (
	"errors"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/protocol"
)

const forceWarning = `Make one surviving replica a shard's only member. This is the last resort for a
shard that has lost its majority for good: in every other case, bring the missing
nodes back, even with empty disks, and the shard recovers by itself.

What may be lost: any write, acknowledged or not, that had not reached this
replica and is not yet sealed. Deletes too, so rows that were taken down can
return. Stop the other replicas first; they discard their logs and join afresh.`

func forceCommand() *cobra.Command {
	var node string
	var accepted bool
	cmd := &cobra.Command{
		Use:     "force-recover SHARD --node STATUS_URL",
		Short:   "Make a shard that cannot recover carry on from one replica, perhaps losing writes",
		Long:    forceWarning,
		Example: "  tidewater force-recover listings/0 --node http://10.0.0.7:7531/status --accept-data-loss",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !accepted {
				say(cmd, "%s\n", forceWarning)
				return errors.New("nothing was done; to go ahead, add --accept-data-loss")
			}
			var forced protocol.Forced
			if err := askNode(cmd.Context(), http.MethodPost, node, "/force/"+args[0], &forced); err != nil {
				return err
			}
			say(cmd, "Shard %s carries on from this replica, and has fenced %v.\n"+
				"Every write up to %s is kept. Later ones may be lost:\nrepeat them, the takedowns first. Restart the gateways, which may still show them.",
				args[0], forced.Fenced, when(forced.Certain))
			return nil
		},
	}
	cmd.Flags().StringVar(&node, "node", "", "the status URL of the surviving stream node")
	cmd.Flags().BoolVar(&accepted, "accept-data-loss", false, "go ahead")
	cobra.CheckErr(cmd.MarkFlagRequired("node"))
	return cmd
}
