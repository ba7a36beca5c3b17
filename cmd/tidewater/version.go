package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/base/build"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version and commit",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { say(cmd, "%s", describeThisBuild()) },
	}
}

func describeThisBuild() string { return build.This().String() }
