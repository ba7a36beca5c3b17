package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// heldFlags are the flags of restore that list or release the rows that an earlier restore held.
type heldFlags struct {
	list      bool
	keys      []string
	deletedIn []string
}

func addHeldFlags(cmd *cobra.Command) *heldFlags {
	f := &heldFlags{}
	cmd.Flags().BoolVar(&f.list, "list-held", false, "list the rows that the collection's restore held or, with --dry-run, that a restore would hold")
	cmd.Flags().StringArrayVar(&f.keys, "release", nil, "write the held row with this key to the restored collection (may be repeated)")
	cmd.Flags().StringSliceVar(&f.deletedIn, "release-deleted-in", nil, "release the rows that are held only for deletes in the collections with these names")
	for _, other := range []string{"list-held", "dry-run", "backup", "replay-until", "ignore-deletes-in"} {
		cmd.MarkFlagsMutuallyExclusive("release", other)
		cmd.MarkFlagsMutuallyExclusive("release-deleted-in", other)
	}
	return f
}

// check refuses an empty list of names, such as an unset variable gives. The command would otherwise be a whole restore.
func (f *heldFlags) check(cmd *cobra.Command) error {
	if cmd.Flags().Changed("release-deleted-in") && len(f.deletedIn) == 0 {
		return errors.New("--release-deleted-in needs the name of a collection")
	}
	return nil
}

func (f *heldFlags) given() bool { return f.list || len(f.keys) > 0 || len(f.deletedIn) > 0 }

func (f *heldFlags) run(cmd *cobra.Command, job backup.Job, store blob.Store, backups []*backup.Manifest, accepted bool) error {
	list, err := job.OpenHeld(cmd.Context(), store, backups)
	if err != nil {
		return err
	}
	defer list.Close()
	if f.list {
		return list.Each(func(row backup.HeldRow) { printHeld(cmd, list.Target, row) })
	}
	choice := backup.Choice{DeletedIn: f.deletedIn, AcceptGaps: accepted}
	for _, text := range f.keys {
		key := schema.Key{Str: text}
		if list.Target.Schema.Key.Type == schema.Int64 {
			key = schema.Key{}
			key.Int, err = strconv.ParseInt(text, 10, 64)
			if err != nil {
				return fmt.Errorf("the keys of %s are integers, and %q is not one", job.Collection, text)
			}
		}
		choice.Keys = append(choice.Keys, key)
	}
	released, err := list.Release(cmd.Context(), choice)
	describeGaps(cmd, released.Gaps)
	if errors.Is(err, backup.ErrNewGaps) {
		return fmt.Errorf("%w; close the gaps above, or give --accept-missing-takedowns and then repeat those deletes", err)
	}
	if err == nil || released.Written > 0 {
		say(cmd, "Released %d rows to %s.", released.Written, job.Collection)
	}
	if released.Banned > 0 {
		say(cmd, "%d rows were not released, because their keys are banned.", released.Banned)
	}
	if released.Removed > 0 {
		say(cmd, "%d rows were not released, because a delete by filter or a truncate since the restore covers them, their partition has been dropped, or they have expired.", released.Removed)
	}
	if released.Changed > 0 {
		say(cmd, "%d rows were not released, because their keys have been written or deleted since the restore.", released.Changed)
	}
	return err
}

func printHeld(cmd *cobra.Command, def *catalog.Collection, row backup.HeldRow) {
	var reasons []string
	for _, d := range row.Deletes {
		reasons = append(reasons, fmt.Sprintf("deleted in %s of cluster %s at %s", d.Collection, d.Cluster, when(d.Time)))
	}
	say(cmd, "%s\t%s", row.Key.Spell(def.Schema.Key.Type), strings.Join(reasons, "; "))
}
