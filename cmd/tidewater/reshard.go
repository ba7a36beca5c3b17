package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/admin"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/wait"
)

func reshardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reshard COLLECTION N",
		Short: "Change a collection's number of shards while it is in use",
		Long: "Replace the collection's logs with N new ones, and wait until the old ones are gone. No sealed row\n" +
			"moves. Once begun, a reshard finishes by itself even if this command is interrupted.",
		Args: cobra.ExactArgs(2),
	}
	operate(cmd, func(anyNode admin.Client, args []string) error {
		shards, err := strconv.Atoi(args[1])
		if err != nil {
			return fmt.Errorf("%q is not a number of shards", args[1])
		}
		if err := reshard(cmd, anyNode, args[0], shards); err != nil {
			return err
		}
		say(cmd, "The number of shards of %s is now %d.", args[0], shards)
		return nil
	})
	return cmd
}

// reshard asks the gateways in turn until one says that the reshard is done, so that it outlasts any of them.
func reshard(cmd *cobra.Command, anyNode admin.Client, name string, shards int) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), askPatience)
	defer cancel()
	members, err := anyNode.Members(ctx)
	if err != nil {
		return err
	}
	gateways := slices.DeleteFunc(members, func(m meta.Member) bool { return !m.Serves(meta.GatewayRole) })
	if len(gateways) == 0 {
		return failure.Unavailable.Errorf("there is no live gateway")
	}
	for turn, refusals := rand.IntN(len(gateways)), 0; ; turn++ {
		ctx, cancel := context.WithTimeout(cmd.Context(), 2*admin.ReshardWait)
		err := anyNode.Of(gateways[turn%len(gateways)]).Reshard(ctx, name, shards)
		cancel()
		switch {
		case errors.Is(err, failure.Unknown):
			refusals = 0
			cmd.PrintErrf("waiting: %v\n", err)
		case errors.Is(err, failure.Unavailable):
			refusals++
		default:
			return err
		}
		if refusals == askTries*len(gateways) || wait.Sleep(cmd.Context(), askEvery) != nil {
			return fmt.Errorf("%w; if the reshard has begun it carries on, and running this again waits for it", err)
		}
	}
}
