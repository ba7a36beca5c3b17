package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/backup"
	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/hlc"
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
	dry := cmd.Flags().Bool("dry-run", false, "check the backup and say what would be restored")
	until := cmd.Flags().Time("replay-until", time.Time{}, []string{time.RFC3339Nano}, "replay no delete after this time, to undo a mistake")
	transfer(cmd, func(job backup.Job, place string) error {
		store, err := blob.Open(place)
		if err != nil {
			return err
		}
		backups, err := backup.List(cmd.Context(), store, job.Collection)
		if err == nil {
			backups, err = from(backups, *which)
		}
		if err != nil {
			return err
		}
		limit := hlc.Max
		if !until.IsZero() {
			limit = hlc.At(*until)
		}
		if *as != "" {
			job.Collection = *as
		}
		plan, err := job.Plan(cmd.Context(), store, backups, limit)
		if err != nil {
			return err
		}
		if describe(cmd, plan); *dry {
			return nil
		}
		if err := job.Restore(cmd.Context(), plan); err != nil {
			return err
		}
		say(cmd, "Restored %d rows to %s.", plan.Rows-plan.TakenDown, job.Collection)
		return nil
	})
	return cmd
}

// from returns the backup with that name, or the newest, and all that follow it.
func from(backups []*backup.Manifest, name string) ([]*backup.Manifest, error) {
	var names []string
	for _, m := range backups {
		names = append(names, m.Name())
	}
	first := len(names) - 1
	if name != "" {
		first = slices.Index(names, name)
	}
	if first < 0 {
		return nil, fmt.Errorf("there is no such backup; this collection's backups in that place are %v", names)
	}
	return backups[first:], nil
}

func describe(cmd *cobra.Command, p *backup.Plan) {
	say(cmd, "Backup %s has %d rows, of which %d were deleted since and are left out.", p.Name(), p.Rows, p.TakenDown)
	if p.Gap != "" {
		say(cmd, "WARNING: rows that were taken down may come back. Deletes are replayed for certain only up to\n%s: %s.\n"+
			"Repeat any that are missing before serving this collection.", when(p.Known), p.Gap)
	}
}
