package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func checkStoreCommand() *cobra.Command {
	var races int
	cmd := &cobra.Command{
		Use:   "check-store STORE",
		Short: "Check that an object store does all that Tidewater relies on",
		Long: "Race puts of one name against each other, across all of a store's endpoints. Tidewater's\n" +
			"safety rests on exactly one winning, and not every S3 server sees to that.\n" +
			"Multipart uploads race too, and each S3 endpoint must refuse one whose Content-MD5 is wrong.\n" +
			"Reads of ranges, listings of several pages and deletes must be right at once.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			store, err := blob.Open(args[0])
			if err != nil {
				return err
			}
			if err := blob.Verify(cmd.Context(), store, races); err != nil {
				return err
			}
			say(cmd, "Each of %d races had one winner, and the other checks passed.", races)
			return nil
		},
	}
	cmd.Flags().IntVar(&races, "races", 200, "how many names to race for")
	return cmd
}
