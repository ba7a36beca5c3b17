package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/base/hlc"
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
			"created if the file came from 'tidewater export', or with --create.\n\n" +
			"Rows whose keys have been taken down since the data was read are left out and named, and the exit\n" +
			"status is then 3. If that time is not known, every takedown counts.",
	}
	x := backup.Import{AsOf: new(backup.AsOf)}
	var reading dataset.Options
	var creation backup.Creation
	flags := cmd.Flags()
	flags.Var(&x.Skip, "skip", "the number that an earlier attempt printed, or a count of rows to leave out unchecked")
	// --as-of lets an import list again the keys that were deleted before its data was read. It is off because only the caller
	// knows that time, and too late a time undoes takedowns. Give it when the source relists keys, or when the job first
	// clears its rows by a filter. See journal/handoff/imports-and-takedowns.md.
	flags.Var(x.AsOf, "as-of", "when the data was read, such as 2027-01-31T02:00:00Z or now; keys deleted before then are listed again (default: an export's own time)")
	flags.Var(&x.TimeUnit, "time-unit", "the unit of integers that are converted to or from times: days, s, ms, us or ns")
	flags.BoolVar(&x.DryRun, "dry-run", false, "read and check every row, and change nothing")
	flags.StringVar(&reading.Format, "format", "", "parquet, json, jsonl, csv, tsv, npy or npz, if the files' names do not say")
	flags.StringVar(&reading.Delimiter, "delimiter", "", "the character between the cells of a CSV file, or tab (default a comma)")
	flags.StringVar(&reading.Encoding, "encoding", "", "the encoding of text files, such as windows-1252 (default UTF-8)")
	create := flags.Bool("create", false, "create a missing collection, with a field for each column")
	flags.StringVar(&creation.Key, "key", "", "with --create: the key's column (default id)")
	flags.BoolVar(&creation.AutoID, "auto-id", false, "with --create: have the collection choose the keys")
	flags.StringVar(&creation.Vector, "vector", "", "with --create: the vector's column, if several could be")
	flags.StringVar(&creation.Metric, "metric", "", "with --create: COSINE, L2 or IP (default COSINE)")
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && unknown.GetSpecifiedName() == "new" {
			return errors.New("--new has become --as-of now; better still, give the time at which the data was read")
		}
		return err
	})
	transferAll(cmd, func(job backup.Job, paths []string) (err error) {
		for _, name := range []string{"key", "auto-id", "vector", "metric"} {
			if flags.Changed(name) && !*create {
				return fmt.Errorf("--%s needs --create", name)
			}
		}
		x.Job = job
		if *create {
			x.Create = &creation
			creation.MadeText = func(column string, row int, cell string) {
				say(cmd, "Column %q is text, because row %d has %.60q. Mend or empty such cells to have it read as the others are.", column, row, cell)
			}
		}
		x.Data, err = dataset.Open(paths, reading)
		if err != nil {
			return err
		}
		return runImport(cmd, x)
	})
	return cmd
}

// errRowsLeftOut gives an import the exit status heldStatus.
var errRowsLeftOut = errors.New("the import has finished, but has left some rows out")

func runImport(cmd *cobra.Command, x backup.Import) error {
	var banned, takenDown, repeated int
	x.LeftOut = func(keyType schema.Type, left admin.LeftOut) {
		banned, takenDown, repeated = banned+len(left.Banned), takenDown+len(left.TakenDown), repeated+left.Repeated
		for _, key := range left.TakenDown {
			say(cmd, "Left out the row with the deleted key %s.", key.Spell(keyType))
		}
		for _, key := range left.Banned {
			say(cmd, "Left out the row with the banned key %s.", key.Spell(keyType))
		}
	}
	x.Forgotten = func(before hlc.Timestamp) {
		say(cmd, "WARNING: the data is older than the horizon. Of the takedowns before %s, only bans are remembered.", when(before))
	}
	x.Created = func(def *catalog.Collection) {
		verb := "Created"
		if x.DryRun {
			verb = "Would create"
		}
		say(cmd, "%s collection %q: %s.", verb, x.Collection, describeFields(def))
	}
	done, err := x.Run(cmd.Context())
	if err != nil && !x.DryRun {
		return adviseResuming(err, done, x.AsOf)
	}
	if err != nil {
		return err
	}
	if x.DryRun {
		say(cmd, "All %d rows fit. Nothing was changed.", done.Rows-x.Skip.Rows)
		return nil
	}
	leftOut := banned + takenDown + repeated
	say(cmd, "Imported %d rows.", done.Rows-x.Skip.Rows-int64(leftOut))
	if takenDown > 0 {
		say(cmd, "Left out %d more, whose keys have been taken down. If the data was read after that, give its time with --as-of to list them again.", takenDown)
	}
	if banned > 0 {
		say(cmd, "Left out %d more, whose keys are banned.", banned)
	}
	if repeated > 0 {
		say(cmd, "Left out %d more, which an earlier import of the same data has added. To add them anew, give --as-of now.", repeated)
	}
	if x.Skip.Rows > 0 && !x.Skip.Checked() {
		say(cmd, "Left out the first %d, without checking that they were ever imported.", x.Skip.Rows)
	}
	if leftOut > 0 {
		return errRowsLeftOut
	}
	return nil
}

// adviseResuming adds to an import's error what its next run should be given.
func adviseResuming(err error, done backup.ResumePoint, asOf *backup.AsOf) error {
	if asOf.WasNow() {
		err = fmt.Errorf("%w; when you run it again, give --as-of %v in place of now", err, asOf)
	}
	if done.Rows > 0 && !errors.Is(err, backup.ErrFileChanged) {
		err = fmt.Errorf("%w; to resume, leave the file's first %d rows as they are and add --skip %v", err, done.Rows, &done)
	}
	return err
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
