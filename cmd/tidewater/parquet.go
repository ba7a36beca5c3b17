package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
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
		at, rows, err := job.Export(cmd.Context(), draft)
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

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import COLLECTION FILE",
		Short: "Upsert the rows of a Parquet file",
		Long: "Upsert the rows of a Parquet file, in order, matching columns to fields by name. Other columns\n" +
			"become dynamic fields. If the file came from 'tidewater export', a missing collection is created.",
	}
	var skip backup.ResumePoint
	cmd.Flags().Var(&skip, "skip", "the number that an earlier attempt printed, or a count of rows to leave out unchecked")
	transfer(cmd, func(job backup.Job, path string) error {
		in, err := os.Open(path)
		if err != nil {
			return err
		}
		defer in.Close()
		info, err := in.Stat()
		if err != nil {
			return err
		}
		file, err := parquetio.Open(in, info.Size())
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		banned := int64(0)
		done, err := job.Import(cmd.Context(), file, skip, func(key schema.Key) {
			banned++
			say(cmd, "Left out the row with the banned key %v.", key)
		})
		if err != nil && done.Rows > 0 && !errors.Is(err, backup.ErrFileChanged) {
			return fmt.Errorf("%w; to resume, leave the file's first %d rows as they are and add --skip %v", err, done.Rows, &done)
		} else if err != nil {
			return err
		}
		say(cmd, "Imported %d rows.", done.Rows-skip.Rows-banned)
		if banned > 0 {
			say(cmd, "Left out %d more, whose keys are banned.", banned)
		}
		if skip.Rows > 0 && !skip.Checked() {
			say(cmd, "Left out the first %d, without checking that they were ever imported.", skip.Rows)
		}
		return nil
	})
	return cmd
}
