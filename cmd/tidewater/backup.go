package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup COLLECTION PLACE",
		Short: "Back a collection up, at one timestamp, to a directory or an s3:// URL",
		Long: "Back a collection up while it is in use. Keep to one place: each backup also copies the record\n" +
			"of the deletes since the one before, so that earlier ones can be restored without those rows.",
	}
	transfer(cmd, func(job backup.Job, place string) error {
		store, err := blob.Open(place)
		if err != nil {
			return err
		}
		m, err := job.Backup(cmd.Context(), store)
		if err == nil {
			say(cmd, "Backup %s has %d rows, as of %s.", m.Name(), m.Rows, when(m.Time))
		}
		return err
	})
	return cmd
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore COLLECTION PLACE",
		Short: "Create a collection from a backup, less the rows that were deleted since",
	}
	which := cmd.Flags().String("backup", "", "the backup's name (default: the newest)")
	as := cmd.Flags().String("as", "", "a name for the new collection (default: the old one)")
	// --dry-run shows a restore's plan and gaps before anything is created; no gain was measured. It is off because it
	// restores nothing. Use it to check a backup, or to see what a restore would leave out. The plan is explained in
	// journal/handoff/restore-and-takedowns.md, which does not name the flag.
	dry := cmd.Flags().Bool("dry-run", false, "check the backup and say what would be restored")
	// --replay-until brings back rows that were deleted by mistake; no gain was measured. It is off because real
	// takedowns after that time come back too. Give it a time just before the mistake, and then repeat those takedowns.
	// journal/handoff/restore-and-takedowns.md explains the replay, but no entry discusses this flag.
	until := cmd.Flags().Time("replay-until", time.Time{}, []string{time.RFC3339Nano}, "replay no delete after this time, to undo a mistake")
	// --ignore-deletes-in keeps the rows that were deleted only in the named copies; no gain was measured. It is off
	// because a delete in any related collection may be a takedown. Give it for a test copy whose deletes were not
	// real. journal/handoff/restore-and-takedowns.md explains which deletes count, but no entry discusses this flag.
	ignored := cmd.Flags().StringSlice("ignore-deletes-in", nil, "replay no delete made in the restored copies with these names, such as a test copy")
	// --accept-missing-takedowns lets a restore go ahead when the record of deletes has gaps; no gain was measured. It
	// is off because rows that were taken down in a gap come back, and a script would not read a mere warning. Give it
	// only if the gaps cannot be closed, and then repeat those deletes. See journal/handoff/restore-and-takedowns.md.
	accepted := cmd.Flags().Bool("accept-missing-takedowns", false, "restore although the record of deletes has the gaps that are printed")
	transfer(cmd, func(job backup.Job, place string) error {
		target, err := job.Gateway.Describe(cmd.Context(), cmp.Or(*as, job.Collection))
		if err == nil && target.CatchingUp() && target.Origin.CatchUp.Name == job.Collection && !*dry {
			return resumeRestore(cmd, job.Gateway, target, *accepted)
		}
		store, err := blob.Open(place)
		if err != nil {
			return err
		}
		backups, unreadable, err := backup.List(cmd.Context(), store, job.Collection)
		if err != nil {
			return err
		}
		chosen, err := chooseBackup(backups, unreadable, *which)
		if err != nil {
			return err
		}
		options := backup.Options{Until: hlc.Max, Ignore: *ignored}
		if !until.IsZero() {
			options.Until = hlc.At(*until)
		}
		if *as != "" {
			job.Collection = *as
		}
		plan, err := job.Plan(cmd.Context(), store, chosen, options)
		if err != nil {
			return err
		}
		describe(cmd, plan)
		if *dry {
			return nil
		}
		if len(plan.Gaps) > 0 && !*accepted {
			return errors.New("nothing was restored, because rows that were taken down could come back; " +
				"close the gaps above, or give --accept-missing-takedowns and then repeat those deletes")
		}
		err = job.Restore(cmd.Context(), plan)
		reach := "may not"
		if err == nil {
			say(cmd, "Restored %s.", job.Collection)
			reach = "do not"
		}
		for _, name := range slices.Sorted(maps.Keys(plan.ReplayedThrough)) {
			say(cmd, "Deletes in %s after %s %s reach %s.", name, when(plan.ReplayedThrough[name]), reach, job.Collection)
		}
		return err
	})
	return cmd
}

// resumeRestore finishes an earlier restore, whose collection has opened and takes writes but still serves no reads.
func resumeRestore(cmd *cobra.Command, gateway admin.Client, target *catalog.Collection, accepted bool) error {
	say(cmd, "%s has already been loaded from the backup of %s. Resuming that restore, with the options that it was given.", target.Name, when(target.Origin.BackupTime))
	unreplayed, err := gateway.ResumeRestore(cmd.Context(), target.ID, accepted)
	if err != nil {
		return err
	}
	describeGaps(cmd, unreplayed.Gaps)
	if len(unreplayed.Keys) > 0 {
		say(cmd, "WARNING: %d keys were deleted in a related collection, but not in %s, whose record of writes has a gap. "+
			"Delete those that have not been written to it since it opened:", len(unreplayed.Keys), target.Name)
		listKeys(cmd, unreplayed.Keys)
	}
	if !unreplayed.None() && !accepted {
		return fmt.Errorf("%s still serves no reads, because rows that were taken down could come back; "+
			"close the gaps above, or give --accept-missing-takedowns and then repeat those deletes", target.Name)
	}
	say(cmd, "Restored %s.", target.Name)
	return nil
}

func listKeys(cmd *cobra.Command, keys []schema.Key) {
	for _, key := range keys {
		say(cmd, "  %v", key)
	}
}

// chooseBackup returns the backup with that name, or the newest.
func chooseBackup(backups []*backup.Manifest, unreadable map[string]error, name string) (*backup.Manifest, error) {
	var names []string
	for _, m := range backups {
		names = append(names, m.Name())
	}
	if err := unreadable[name]; err != nil {
		return nil, err
	}
	if name == "" && len(unreadable) > 0 {
		why := unreadable[slices.Max(slices.Collect(maps.Keys(unreadable)))]
		return nil, fmt.Errorf("%w; it may be the newest backup, so choose another with --backup: those that can be read are, oldest first, %v", why, names)
	}
	first := len(names) - 1
	if name != "" {
		first = slices.Index(names, name)
	}
	if first < 0 {
		return nil, fmt.Errorf("there is no such backup; this collection's backups in that place are %v", names)
	}
	return backups[first], nil
}

func describe(cmd *cobra.Command, p *backup.Plan) {
	say(cmd, "Backup %s has %d rows, of which %d were deleted since and are left out.", p.Name(), p.Rows, p.Rows-p.Kept()-int64(len(p.Undecided)+len(p.Undated)))
	for _, name := range slices.Sorted(maps.Keys(p.TakenDown)) {
		say(cmd, "  %d were deleted in %s.", p.TakenDown[name], name)
	}
	if p.Rewritten > 0 {
		say(cmd, "%d rows are kept although a related collection deleted their keys, since they were written afterwards.", p.Rewritten)
	}
	if len(p.Undated) > 0 {
		say(cmd, "%d rows are left out because a related collection deleted their keys in a cluster other than the backup's, "+
			"either before or after the backup. They were not written again afterwards. Their keys are:", len(p.Undated))
		listKeys(cmd, p.Undated)
	}
	if len(p.Undecided) > 0 {
		say(cmd, "WARNING: %d rows are left out because a related collection deleted their keys, but they may have been written "+
			"afterwards: the two collections are in different clusters, or neither could be reached when the other was changed, "+
			"or the record of writes has a gap or has expired, or the backup was made during a rollback that has since been undone. "+
			"The backup still has them. Their keys are:", len(p.Undecided))
		listKeys(cmd, p.Undecided)
	}
	if p.Until != hlc.Max {
		say(cmd, "WARNING: as you asked, rows deleted after %s come back.", when(p.Until))
	}
	for _, name := range p.Ignore {
		say(cmd, "WARNING: as you asked, rows deleted only in a restored copy named %s come back.", name)
	}
	for _, r := range p.UnreadOrigins {
		say(cmd, "This backup descends from %s in cluster %s, whose deletes are not replayed. "+
			"If that collection has taken any that this backup lacks, repeat them.", r.Name, r.Cluster)
	}
	describeGaps(cmd, p.Gaps)
}

func describeGaps(cmd *cobra.Command, gaps []admin.Gap) {
	for _, gap := range gaps {
		interval := "at any time"
		if gap.After != 0 {
			interval = "after " + when(gap.After)
		}
		if gap.Through != hlc.Max {
			interval += " up to " + when(gap.Through)
		}
		say(cmd, "WARNING: rows deleted in %s (ID %d) %s may come back:\n  %s.", gap.Name, gap.ID, interval, gap.Reason)
	}
}
