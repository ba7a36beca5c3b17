package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/parcelbright/tidewater/internal/base/golden"
)

// The house rules check the manual against testdata/commands.golden, since they cannot import this package.
func TestCommandsMatchTheGoldenFile(t *testing.T) {
	golden.Lines(t, "testdata/commands.golden", describeCommands(rootCommand()))
}

// describeCommands returns a line for the command and for each below it, with its path and then its flags.
func describeCommands(cmd *cobra.Command) []string {
	cmd.InitDefaultHelpFlag()
	cmd.InitDefaultVersionFlag()
	line := cmd.CommandPath()
	cmd.Flags().VisitAll(func(f *pflag.Flag) { line += " --" + f.Name })
	lines := []string{line}
	for _, below := range cmd.Commands() {
		lines = append(lines, describeCommands(below)...)
	}
	return lines
}
