package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
)

func horizonCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "horizon [DURATION]",
		Short: "Show or set how long the cluster remembers deletes and calls",
		Long: "Within the horizon, no retry, late request or restore undoes a delete. It is 168h, or seven days,\n" +
			"unless it has been set. Keep it longer than the time between two backups. Bans never expire.",
		Args: cobra.MaximumNArgs(1),
	}
	operate(cmd, func(node admin.Client, args []string) error {
		current, err := node.Horizon(cmd.Context())
		if err != nil {
			return err
		}
		if len(args) == 0 {
			say(cmd, "%v", current)
			return nil
		}
		wanted, err := time.ParseDuration(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a time in hours, minutes or seconds, such as 72h", args[0])
		}
		if err := node.SetHorizon(cmd.Context(), wanted); err != nil {
			return err
		}
		say(cmd, "The horizon is now %v.", wanted)
		switch {
		case wanted < current:
			say(cmd, "Older deletes will be forgotten. A retry that is later than that, or a restore with consent, can then bring their rows back.")
		case wanted > current:
			say(cmd, "Deletes that are already over %v old stay forgotten.", current)
		}
		return nil
	})
	return cmd
}
