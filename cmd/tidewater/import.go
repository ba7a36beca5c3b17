package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import COLLECTION FILE_OR_FOLDER...",
		Short: "Upsert the rows of Parquet, JSON Lines, CSV or NumPy files",
		Long: "Upsert the rows of some files, in order, matching columns to fields by name. Other columns become\n" +
			"dynamic fields. A NumPy array is one column, with the name of its file. A missing collection is\n" +
			"created if the file came from 'tidewater export', or with --create.",
	}
	var x backup.Import
	var reading dataset.Options
	var creation backup.Creation
	flags := cmd.Flags()
	flags.Var(&x.Skip, "skip", "the number that an earlier attempt printed, or a count of rows to leave out unchecked")
	flags.BoolVar(&x.New, "new", false, "write even the rows that were deleted since an unfinished import of these files began")
	flags.Var(&x.TimeUnit, "time-unit", "the unit of integers that are converted to or from times: days, s, ms, us or ns")
	flags.BoolVar(&x.DryRun, "dry-run", false, "read and check every row, and change nothing")
	flags.StringVar(&reading.Format, "format", "", "parquet, json, jsonl, csv, tsv, npy or npz, if the files' names do not say")
	flags.StringVar(&reading.Delimiter, "delimiter", "", "the character between the cells of a CSV file, or tab (default a comma)")
	flags.StringVar(&reading.Encoding, "encoding", "", "the encoding of text files, such as windows-1252 (default UTF-8)")
	create := flags.Bool("create", false, "create a missing collection, with a field for each column")
	flags.StringVar(&creation.Key, "key", "id", "with --create: the key's column")
	flags.BoolVar(&creation.AutoID, "auto-id", false, "with --create: have the collection choose the keys")
	flags.StringVar(&creation.Vector, "vector", "", "with --create: the vector's column, if several could be")
	flags.StringVar(&creation.Metric, "metric", "COSINE", "with --create: COSINE, L2 or IP")
	transferAll(cmd, func(job backup.Job, paths []string) (err error) {
		for _, name := range []string{"key", "auto-id", "vector", "metric"} {
			if flags.Changed(name) && !*create {
				return fmt.Errorf("--%s needs --create", name)
			}
		}
		x.Job = job
		if *create {
			x.Create = &creation
		}
		x.Data, err = dataset.Open(paths, reading)
		if err != nil {
			return err
		}
		return runImport(cmd, x)
	})
	return cmd
}

func runImport(cmd *cobra.Command, x backup.Import) error {
	var banned, deleted int64
	x.Deleted = func(key schema.Key) {
		deleted++
		say(cmd, "Left out the row with the deleted key %v.", key)
	}
	x.Banned = func(key schema.Key) {
		banned++
		say(cmd, "Left out the row with the banned key %v.", key)
	}
	x.Unchecked = func(why string) {
		say(cmd, "WARNING: if this import repeats one that did not finish, it may bring back rows that were deleted since. The object store cannot say: %s", why)
	}
	x.Created = func(def *catalog.Collection) {
		verb := "Created"
		if x.DryRun {
			verb = "Would create"
		}
		say(cmd, "%s collection %q: %s.", verb, x.Collection, describeFields(def))
	}
	done, err := x.Run(cmd.Context())
	switch {
	case errors.As(err, &admin.DoubtError{}):
		return fmt.Errorf("%w, so nothing was written; run the command with --skip %v to leave those rows out, or with --new to write them", err, &done)
	case done.Start.Run != 0 && (errors.Is(err, backup.ErrFileChanged) || errors.Is(err, backup.ErrNameMoved)):
		return fmt.Errorf("%w; --skip %v starts at the first row, and leaves out only those deleted since this import began",
			err, &backup.ResumePoint{Start: done.Start})
	case err != nil && done.Rows > 0 && !x.DryRun && !errors.Is(err, backup.ErrFileChanged):
		return fmt.Errorf("%w; to resume, leave the file's first %d rows as they are and add --skip %v", err, done.Rows, &done)
	case err != nil && done.Start.Run != 0 && !x.DryRun && failure.CodeOf(err) != failure.Internal: // Part of the first batch may have been written.
		return fmt.Errorf("%w; to resume, add --skip %v", err, &done)
	case err != nil:
		return err
	case x.DryRun:
		say(cmd, "All %d rows fit. Nothing was changed.", done.Rows-x.Skip.Rows)
		return nil
	}
	say(cmd, "Imported %d rows.", done.Rows-x.Skip.Rows-banned-deleted)
	if deleted > 0 {
		say(cmd, "Left out %d more, whose keys have been deleted since the import began. A new import would write them.", deleted)
	}
	if banned > 0 {
		say(cmd, "Left out %d more, whose keys are banned.", banned)
	}
	if x.Skip.Rows > 0 && !x.Skip.Checked() {
		say(cmd, "Left out the first %d, without checking that they were ever imported.", x.Skip.Rows)
	}
	return nil
}

func describeFields(def *catalog.Collection) string {
	s := &def.Schema
	fields := []string{fmt.Sprintf("%s (%v key)", s.Key.Name, s.Key.Type), fmt.Sprintf("%s (%d dimensions, %v)", s.Vector, s.Dim, def.Metric)}
	if s.PlacedByKey() {
		fields = fields[:1]
	}
	for _, f := range s.Attrs {
		switch {
		case f.Name == schema.DynamicField:
			fields = append(fields, "dynamic fields")
		case f.Type == schema.Array:
			fields = append(fields, fmt.Sprintf("%s (Array of %v)", f.Name, f.Element))
		case !f.Hidden():
			fields = append(fields, fmt.Sprintf("%s (%v)", f.Name, f.Type))
		}
	}
	return strings.Join(fields, ", ")
}
