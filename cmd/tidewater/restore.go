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
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// heldStatus is the exit status of a restore that has opened its collection, but leaves rows out for other collections' deletes or bans.
const heldStatus = 3

var errHeldForOthers = errors.New("rows are left out for deletes or bans that were made in other collections")

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore COLLECTION PLACE",
		Short: "Create a collection from a backup, less the rows that were deleted since",
	}
	which := cmd.Flags().String("backup", "", "the backup's name (default: the newest)")
	as := cmd.Flags().String("as", "", "a name for the new collection (default: the old one)")
	// --dry-run shows a restore's plan and gaps before anything is created. It is off because it restores nothing. Use it
	// to check a backup, or to see what a restore would leave out. The plan is explained in
	// journal/handoff/restore-and-takedowns.md.
	dry := cmd.Flags().Bool("dry-run", false, "check the backup and say what would be restored")
	// --replay-until brings back rows that were deleted by mistake. It is off because real takedowns after that time come
	// back too. Give it a time just before the mistake, and then repeat those takedowns. See
	// journal/handoff/restore-and-takedowns.md.
	until := cmd.Flags().Time("replay-until", time.Time{}, []string{time.RFC3339Nano}, "replay no delete after this time, to undo a mistake")
	// --ignore-deletes-in keeps the rows that were deleted only in the named copies. It is off because a delete in any
	// related collection may be a takedown. Give it for a test copy whose deletes were not real. See
	// journal/handoff/restore-and-takedowns.md.
	ignored := cmd.Flags().StringSlice("ignore-deletes-in", nil, "replay no delete made in the restored copies with these names, such as a test copy")
	// --accept-missing-takedowns lets a restore go ahead when the record of deletes has gaps. It is off because rows that
	// were taken down in a gap come back, and a script would not read a mere warning. Give it only if the gaps cannot be
	// closed, and then repeat those deletes. See journal/handoff/restore-and-takedowns.md.
	accepted := cmd.Flags().Bool("accept-missing-takedowns", false, "restore although the record of deletes has the gaps that are printed")
	held := addHeldFlags(cmd)
	transfer(cmd, func(job backup.Job, place string) error {
		if err := held.check(cmd); err != nil {
			return err
		}
		store, err := openPlace(cmd, place)
		if err != nil {
			return err
		}
		target, err := job.Gateway.Describe(cmd.Context(), cmp.Or(*as, job.Collection))
		if err == nil && target.CatchingUp() && target.Origin.CatchUp.Name == job.Collection && !*dry && !held.given() {
			return resumeRestore(cmd, job.Gateway, target, *accepted)
		}
		backups, unreadable, err := backup.ListUnder(cmd.Context(), store, job.Collection)
		if err != nil {
			return err
		}
		job.Collection = cmp.Or(*as, job.Collection)
		if held.given() && !*dry {
			return held.run(cmd, job, store, backups, *accepted)
		}
		chosen, err := chooseBackup(backups, unreadable, *which)
		if err != nil {
			return err
		}
		options := backup.Options{Until: hlc.Max, Ignore: *ignored}
		if !until.IsZero() {
			options.Until = hlc.At(*until)
		}
		plan, err := job.Plan(cmd.Context(), store, chosen, options)
		if err != nil {
			return err
		}
		defer plan.Close()
		if held.list {
			return plan.ListHeld(func(row backup.HeldRow) { printHeld(cmd, plan.Collection, row) })
		}
		describe(cmd, plan)
		if *dry {
			return nil
		}
		if len(plan.Gaps) > 0 && !*accepted {
			return errors.New("nothing was restored, because rows that were taken down could come back; " +
				"close the gaps above, or give --accept-missing-takedowns and then repeat those deletes")
		}
		return restore(cmd, job, plan)
	})
	return cmd
}

// restore carries out a plan that has been described, and reports the outcome.
func restore(cmd *cobra.Command, job backup.Job, plan *backup.Plan) error {
	planned := maps.Clone(plan.Held.InDoubt)
	err := job.Restore(cmd.Context(), plan)
	reach := "may not"
	if err == nil {
		if !maps.Equal(planned, plan.Held.InDoubt) {
			describeDoubts(cmd, plan)
		}
		if plan.Uncounted != nil {
			say(cmd, "WARNING: the rows that were deleted as %s opened are left out, but are neither counted nor listed as held: %v.", job.Collection, plan.Uncounted)
		}
		if plan.AuditNotRestored != nil {
			say(cmd, "WARNING: some of the backup's audit log was not restored: %v.", plan.AuditNotRestored)
		}
		describeForwarding(cmd, plan, job.Collection)
		if plan.Expired > 0 {
			say(cmd, "WARNING: %d rows have expired since the backup. They count as held, and cannot be released.", plan.Expired)
		}
		say(cmd, "Restored %s. Of the backup's %d rows, %d were restored, %d are held and %d are banned.",
			job.Collection, plan.Rows, plan.Restored()-plan.Expired, plan.Held.Total()+plan.Expired, plan.Banned)
		reach = "do not"
	}
	for _, name := range slices.Sorted(maps.Keys(plan.ReplayedThrough)) {
		say(cmd, "Deletes in %s after %s %s reach %s.", name, when(plan.ReplayedThrough[name]), reach, job.Collection)
	}
	if rows := plan.Held.ForOthers + plan.BannedByOthers; err == nil && rows > 0 {
		return fmt.Errorf("%s is open, but %d %w; release them unless those were takedowns", job.Collection, rows, errHeldForOthers)
	}
	return err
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
		listKeys(cmd, target, unreplayed.Keys)
	}
	if !unreplayed.None() && !accepted {
		return fmt.Errorf("%s still serves no reads, because rows that were taken down could come back; "+
			"close the gaps above, or give --accept-missing-takedowns and then repeat those deletes", target.Name)
	}
	say(cmd, "Restored %s.", target.Name)
	return nil
}

func listKeys(cmd *cobra.Command, def *catalog.Collection, keys []schema.Key) {
	for _, key := range keys {
		say(cmd, "  %s", key.Spell(def.Schema.Key.Type))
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
	say(cmd, "Backup %s has %d rows, of which %d were deleted since and are left out.", p.Name(), p.Rows, p.Held.TakenDown)
	if p.Banned > 0 {
		say(cmd, "%d more are banned, and are left out.", p.Banned)
	}
	if p.BannedByOthers > 0 {
		say(cmd, "WARNING: %d of those were banned only in a related collection of another name. The new collection takes over those bans. "+
			"If they were a test's, lift them there with 'tidewater unban', and then release the rows.", p.BannedByOthers)
	}
	describeDoubts(cmd, p)
	if p.Until != hlc.Max {
		say(cmd, "WARNING: as you asked, rows deleted after %s come back. So do any that another cluster has banned since its last backup or sync.", when(p.Until))
	}
	for _, name := range p.Ignore {
		say(cmd, "WARNING: as you asked, rows deleted only in a restored copy named %s come back.", name)
	}
	describeSettings(cmd, p)
	describeGaps(cmd, p.Gaps)
}

// describeSettings tells of the properties that were changed after the backup.
func describeSettings(cmd *cobra.Command, p *backup.Plan) {
	was, last, chosen := p.Collection.Properties, p.Settings.Last.Properties, p.Settings.Target.Properties
	if last.DeletesAreBans != was.DeletesAreBans {
		say(cmd, "WARNING: tidewater.deletes_are_bans was set to %t after the backup. It is true in the new collection.", last.DeletesAreBans)
	}
	if last.TTL != was.TTL {
		say(cmd, "WARNING: the TTL was changed after the backup, from %s to %s. The new collection's is %s.", ttlText(was.TTL), ttlText(last.TTL), ttlText(chosen.TTL))
	}
}

func ttlText(ttl catalog.TTL) string {
	switch {
	case ttl.Seconds > 0:
		return fmt.Sprintf("%d seconds", ttl.Seconds)
	case ttl.Field != "":
		return "the time in " + ttl.Field
	}
	return "none"
}

func describeForwarding(cmd *cobra.Command, p *backup.Plan, target string) {
	for _, f := range p.Settings.Resumed {
		say(cmd, "%s forwards its takedowns to %s again.", f.From, f.To)
		say(cmd, "WARNING: the deletes made in %s while there was no %s were not forwarded. Repeat them in %[2]s.", f.From, f.To)
	}
	if p.Settings.NotResumed != nil {
		say(cmd, "WARNING: if takedowns were forwarded to or from %s, set tidewater.forward_takedowns_to again: %v.", target, p.Settings.NotResumed)
	}
	if p.Settings.Successor != "" {
		say(cmd, "WARNING: the collection that was backed up forwarded its takedowns, and %s does not. Set tidewater.forward_takedowns_to if it should.", target)
	}
}

// describeDoubts names the held rows that an operator should review.
func describeDoubts(cmd *cobra.Command, p *backup.Plan) {
	rows := p.Held.Total() - p.Held.TakenDown
	if rows == 0 {
		return
	}
	say(cmd, "WARNING: %d rows are held for deletes in a related collection, or in a history that a rollback has replaced. "+
		"They may have been listed again since, or the deletes may have been a test's.", rows)
	for _, name := range slices.Sorted(maps.Keys(p.Held.InDoubt)) {
		say(cmd, "  %d were deleted in %s.", p.Held.InDoubt[name], name)
	}
	say(cmd, "To bring any back, repeat the command after the restore with --release KEY or --release-deleted-in NAME. Their keys are:")
	listKeys(cmd, p.Collection, slices.SortedFunc(slices.Values(p.Held.Named), schema.Key.Compare))
	if more := rows - int64(len(p.Held.Named)); more > 0 {
		say(cmd, "  and %d more, which --list-held prints.", more)
	}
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
		collection := fmt.Sprintf("%s (ID %d)", gap.Name, gap.ID)
		if gap.ID == 0 {
			collection = cmp.Or(gap.Name, "a collection that this backup descends from")
		}
		how := "deleted"
		if gap.OfBans {
			how = "banned"
		}
		say(cmd, "WARNING: rows %s in %s %s may come back:\n  %s.", how, collection, interval, gap.Reason)
	}
}
