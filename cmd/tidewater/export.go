package main

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export COLLECTION FILE", Short: "Write a collection to a Parquet file, as it is at one timestamp"}
	transfer(cmd, func(job backup.Job, path string) error {
		// Each export has a draft of its own, since two may be writing to one path.
		draft, err := os.OpenFile(path+"."+rand.Text()+".partial", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			return err
		}
		defer os.Remove(draft.Name())
		at, rows, err := job.Export(admin.LongJob(cmd.Context()), draft)
		if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
			return err
		}
		if err := os.Rename(draft.Name(), path); err != nil {
			return err
		}
		if err := syncFolder(filepath.Dir(path)); err != nil {
			return err
		}
		say(cmd, "Exported %d rows, as of %s.", rows, when(at))
		return nil
	})
	return cmd
}

// syncFolder makes a rename in a folder survive a power cut.
func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
