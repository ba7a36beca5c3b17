package main

import (
	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup COLLECTION PLACE",
		Short: "Back a collection up, at one timestamp, to a directory or an s3:// URL",
		Long: "Back a collection up while it is in use. Keep to one place: each backup also copies the record\n" +
			"of the deletes since the one before, so that earlier ones can be restored without those rows.",
	}
	transfer(cmd, func(job backup.Job, place string) error {
		store, err := openPlace(cmd, place)
		if err != nil {
			return err
		}
		m, err := job.Backup(cmd.Context(), store)
		if err == nil {
			say(cmd, "Backup %s has %d rows, as of %s.", m.Name(), m.Rows, when(m.Time))
			for _, warning := range m.AuditWarnings {
				say(cmd, "Warning: in the audit log, %s.", warning)
			}
			for _, loss := range m.LostBans {
				say(cmd, "Warning: some bans could not be copied, and a restore that cannot find them will ask for consent: %v.", loss)
			}
		}
		return err
	})
	return cmd
}

// openPlace opens a place for backups, and makes the command a long job.
func openPlace(cmd *cobra.Command, place string) (blob.Store, error) {
	store, err := blob.OpenPlace(place)
	if err != nil {
		return nil, err
	}
	cmd.SetContext(admin.LongJob(cmd.Context()))
	return blob.Patient(store), nil
}

func retireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire COLLECTION PLACE --cluster ID",
		Short: "Record that another cluster takes no more deletes of a collection, so that restores need no consent for it",
		Long: "Record in the place that a cluster takes no more deletes of a collection or its copies. First back the collection\n" +
			"up there for the last time or, if that cluster is lost, repeat its last takedowns. A later backup from it cancels this.",
	}
	cluster := cmd.Flags().String("cluster", "", "the cluster's ID, as a restore's warning gives it")
	transfer(cmd, func(job backup.Job, place string) error {
		store, err := openPlace(cmd, place)
		if err == nil {
			err = backup.Retire(cmd.Context(), store, job.Collection, *cluster)
		}
		if err == nil {
			say(cmd, "Restores of %s and its copies no longer ask about deletes in cluster %s after its last backup.", job.Collection, *cluster)
		}
		return err
	})
	return cmd
}
