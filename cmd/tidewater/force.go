package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
)

const forceHelp = `Bring back every shard, or just those named, that is waiting for stream nodes
that will not return. Shards that work are left alone. Any node can be asked:
it consults every replica that it can reach, and keeps the best log. It needs
the object store, and does not need etcd.

If a majority of a shard's replicas still have their logs, they go on without
the others and nothing is lost. That rests on one assumption, which cannot
always be checked: none of their disks is an old copy, such as a restored
backup or snapshot, or has dropped writes that it had synced.

Otherwise acknowledged writes may be lost. The command then only says what is
at stake, unless it is given --accept-data-loss. Leave the gateways running,
because the deletes that they have seen are applied again.

A replica that is merely silent may be cut off and still taking writes, so it is
not given up. Stop its node, or start an empty one at its address. If neither is
possible, because its machine is gone for good, say so with --destroyed.

If a majority of the meta nodes have stopped too, those that are left then start
a new etcd, so that regions are placed and rows are sealed again. That loses nothing.`

func forceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "force-recover [SHARD...]",
		Short: "Bring back shards that are waiting for stream nodes that will not return",
		Long:  forceHelp,
		Example: "  tidewater force-recover\n  tidewater force-recover listings/0 --accept-data-loss\n" +
			"  tidewater force-recover --accept-data-loss --destroyed stream-2 --destroyed stream-3",
	}
	// --accept-data-loss brings back a shard whose missing replicas may hold writes that no survivor has. It is off
	// because those acknowledged writes are then lost, and deleted rows can return. Give it only after reading what a run
	// without it reports, and when the missing nodes are stopped for good. See journal/log/force-recover.md.
	acceptLoss := cmd.Flags().Bool("accept-data-loss", false, "go ahead even where acknowledged writes may be lost")
	// --destroyed lets a recovery go on without proof that a silent node has stopped. It is off because a node that is only cut off
	// may still be acknowledging writes, which would be lost. Give it only when the machine is gone for good, and no empty
	// node can be started at its address. See journal/log/force-needs-proof.md.
	destroyed := cmd.Flags().StringArray("destroyed", nil, "state that the silent node with this `name` or address will never run again; repeat for each")
	operate(cmd, func(node admin.Client, shards []string) error {
		recoveries, err := node.Recover(cmd.Context(), *acceptLoss, *destroyed, shards...)
		if err != nil {
			return err
		}
		working := 0
		for _, r := range recoveries {
			if r.Outcome != admin.Untouched {
				say(cmd, "%s", describeRecovery(r))
			}
			switch {
			case r.Error != "":
				err = errors.Join(err, fmt.Errorf("shard %s is not working: %s", r.Shard, r.Error))
			case r.Outcome == admin.NeedsConsent:
				err = errors.Join(err, fmt.Errorf("nothing was done to shard %s; to go ahead, add --accept-data-loss", r.Shard))
			default:
				working++
			}
		}
		say(cmd, "%d of %d shards are working.", working, len(recoveries))
		etcd, etcdErr := node.RecoverEtcd(cmd.Context())
		if etcd.Rebuilt {
			say(cmd, "Only %d of %d meta nodes are running. They have started a new etcd, which the others join if they return.", etcd.Running, etcd.Members)
		} else if etcd.Members > 0 && etcd.Running == 0 {
			say(cmd, "No meta node is running, so nothing is sealed or moved. Start one, and run this command again.")
		}
		return errors.Join(err, etcdErr)
	})
	return cmd
}

// describeRecovery says what was done to a shard, or would be, and what that costs.
func describeRecovery(r admin.Recovery) string {
	missing := "none"
	if len(r.Missing) > 0 {
		missing = strings.Join(r.Missing, ", ")
	}
	action := map[admin.Outcome]string{
		admin.Resumed:      "goes on with a majority of its replicas",
		admin.Forced:       "goes on from the best log that could be reached, on " + r.Best,
		admin.NeedsConsent: "can only go on from the best log that can be reached, on " + r.Best,
	}[r.Outcome]
	lines := []string{fmt.Sprintf("Shard %s %s. Missing replicas: %s.", r.Shard, action, missing)}
	loss := r.Loss
	if loss == nil {
		return lines[0] + "\n  Nothing is lost, provided that no remaining replica's disk is an old copy."
	}
	if len(r.Silent) > 0 {
		lines = append(lines, fmt.Sprintf("These nodes are silent, and must first be stopped, replaced, or named with --destroyed: %s.", strings.Join(r.Silent, ", ")))
	}
	if len(r.Destroyed) > 0 {
		lines = append(lines, fmt.Sprintf("You have stated that these nodes are destroyed: %s. If they still run, they can acknowledge writes that are lost.",
			strings.Join(r.Destroyed, ", ")))
	}
	if loss.EarlierForce {
		lines = append(lines, "An earlier force-recover went on without this log, and the log that took its place cannot be reached.")
	}
	if loss.Certain != 0 {
		lines = append(lines, fmt.Sprintf("Every write up to %s is kept.", when(loss.Certain)))
	}
	if loss.Seen > loss.Certain {
		lines = append(lines, fmt.Sprintf("A gateway saw the later writes up to %s. Of those, %d inserted or updated rows are lost, "+
			"and %d deletes that the log lacks are applied again.", when(loss.Seen), loss.LostRows, loss.KeptDeletes))
	} else if loss.KeptDeletes > 0 {
		lines = append(lines, fmt.Sprintf("The gateways remember %d deletes that the log lacks, and those are applied again.", loss.KeptDeletes))
	}
	if len(r.SilentGateways) > 0 {
		lines = append(lines, fmt.Sprintf("These gateways did not answer, so the deletes that only they saw are not applied again: %s.",
			strings.Join(r.SilentGateways, ", ")))
	}
	unknown := "any write at all"
	if loss.Seen != 0 {
		unknown = "any write after " + when(loss.Seen)
	}
	lines = append(lines,
		fmt.Sprintf("What may be lost: %s, even if it was acknowledged. That includes deletes, so rows that were "+
			"taken down can return. Repeat those writes, the takedowns first, and leave out any insert or upsert whose key was taken down after it.", unknown),
		"A missing replica that returns after the shard has gone on discards its log, even if it has those writes. "+
			"Only its deletes and bans are then applied.")
	return strings.Join(lines, "\n  ")
}
