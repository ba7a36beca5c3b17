package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/feed"
)

func changesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "changes COLLECTION", Short: "Print a collection's change feed, one JSON object a line", Args: cobra.ExactArgs(1)}
	from := cmd.Flags().String("from", "", "begin after this cursor, or after the timestamp of an export (default: at the oldest change kept)")
	// --follow prints changes as they are sealed, without a new process for each batch. It is off because the command then never
	// ends, and a script needs to know when it has caught up. Give it to a consumer that keeps running. See journal/log/change-feed.md.
	follow := cmd.Flags().Bool("follow", false, "keep printing new changes, instead of ending once every earlier write has been printed")
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		ctx := cmd.Context()
		for line, err := range gateway.ChangeFeed(ctx, args[0], feed.Request{Cursor: *from, Limit: feed.MaxLimit, CatchUp: !*follow}) {
			if err == nil {
				_, err = cmd.OutOrStdout().Write(append(line, '\n'))
			}
			if err != nil && !(*follow && ctx.Err() != nil) { // A signal is how a follower ends.
				return err
			}
		}
		return nil
	})
	return cmd
}
