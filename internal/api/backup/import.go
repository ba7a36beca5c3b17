package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/milvus"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

// Import upserts the rows of some files, in order, and leaves out those that have been taken down since the data was read.
type Import struct {
	Job
	Data *dataset.Dataset
	// Skip is how far an earlier attempt got.
	Skip     ResumePoint
	TimeUnit record.TimeUnit
	// Create, unless nil, says how to create a missing collection from files that are not an export.
	Create *Creation
	// DryRun reads every row, and changes nothing.
	DryRun bool
	// AsOf is when the data was read. Run puts the cluster's time in place of "now".
	AsOf *AsOf

	// Created is told of a collection that was created, or in a dry run would be.
	Created func(*catalog.Collection)
	// LeftOut is told which rows of each batch were not written.
	LeftOut func(keyType schema.Type, left admin.LeftOut)
	// Forgotten is told if the data is older than the record of takedowns, which begins at some time.
	Forgotten func(before hlc.Timestamp)
}

// ErrNameMoved means that an import's name has passed to another collection, or to none.
var ErrNameMoved = errors.New("import all the rows again")

// Creation is what files cannot say about a new collection.
type Creation struct {
	record.Choices
	// Metric is COSINE if empty.
	Metric string
}

// checkAgrees refuses a choice that an export's own definition would overrule.
func (c *Creation) checkAgrees(exported *catalog.Collection) error {
	s, metric := &exported.Schema, exported.Metric.String()
	if c == nil || cmp.Or(c.Key, s.Key.Name) == s.Key.Name && cmp.Or(c.Vector, s.Vector) == s.Vector &&
		strings.EqualFold(cmp.Or(c.Metric, metric), metric) && (s.AutoID || !c.AutoID) {
		return nil
	}
	return fmt.Errorf("an export creates its own collection, which has the key %q, the vector %q, the metric %s and auto IDs %t; "+
		"leave out the options that differ, or create the collection first", s.Key.Name, s.Vector, metric, s.AutoID)
}

// Run returns the point up to which the rows are certainly done, which is where to resume after an error.
func (x Import) Run(ctx context.Context) (ResumePoint, error) {
	def, isNew, err := x.destination(ctx)
	if err != nil {
		return x.Skip, err
	}
	options, err := x.options(def, isNew)
	if err != nil {
		return x.Skip, err
	}
	importer := &admin.Importer{Client: x.Gateway, Name: x.Collection}
	begin := func() error { return x.begin(ctx, importer, def, options) }
	verify := func() error { return x.Data.Verify(&def.Schema, options) }
	create := func() (err error) {
		if !x.DryRun {
			def, err = x.Gateway.Create(ctx, x.Collection, *def, nil)
		}
		if err == nil {
			x.Created(def)
		}
		return err
	}
	steps := []func() error{begin, verify} // Verifying may take minutes, whose deletes count too.
	if isNew {
		steps = []func() error{verify, create, begin}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return x.Skip, err
		}
	}
	if options.WithoutKeys && !x.DryRun {
		x.Data, err = x.inRecordedOrder(ctx, importer, def, options)
		if err != nil {
			return x.Skip, err
		}
	}
	done, err := x.write(ctx, importer, def, options)
	for err != nil && !x.DryRun {
		changed, lookup := x.Gateway.Describe(ctx, x.Collection)
		if errors.Is(lookup, failure.NotFound) || lookup == nil && changed.ID != def.ID {
			return ResumePoint{}, fmt.Errorf("%q no longer names the collection that took the first %d rows; %w", x.Collection, done.Rows, ErrNameMoved)
		}
		if lookup != nil || !errors.Is(err, failure.Invalid) {
			break
		}
		if changed.NamedIn() > def.NamedIn() && !options.WithoutKeys {
			if err := importer.ReadNames(ctx, changed); err != nil {
				return done, err
			}
		} else if changed.DecodesLike(def) {
			break
		}
		def = changed
		done, err = x.resumeUnder(ctx, importer, def, options, done)
	}
	return done, err
}

// batches passes to visit the rows that are not skipped.
func (x Import) batches(def *catalog.Collection, options record.Options, progress *importProgress, visit func(*schema.Rows) error) error {
	err := record.Rows(x.records(&progress.share), &def.Schema, options, func(rows *schema.Rows) error { return progress.read(rows, visit) })
	return cmp.Or(err, progress.end())
}

// resumeUnder builds the rows that are not done for a new definition of their collection.
func (x Import) resumeUnder(ctx context.Context, importer *admin.Importer, def *catalog.Collection, options record.Options, done ResumePoint) (_ ResumePoint, err error) {
	x.Skip = ResumePoint{Rows: done.Rows} // The checksum is of the rows as they were built before.
	options.Check = rowCheck(def)
	options.Defaults, err = milvus.Defaults(def)
	if err != nil {
		return x.Skip, err
	}
	return x.write(ctx, importer, def, options)
}

// rowCheck has the rules that a gateway adds to the schema's.
func rowCheck(def *catalog.Collection) func(schema.Row) error {
	return func(row schema.Row) error {
		if def.Metric != vector.Cosine {
			if err := schema.CheckMagnitude(row.Vector); err != nil {
				return err
			}
		}
		return def.CheckPartitions(&schema.Rows{Attrs: [][]byte{row.Attrs}})
	}
}

// destination returns the collection's definition, or the one that it is to be created with.
func (x Import) destination(ctx context.Context) (_ *catalog.Collection, isNew bool, _ error) {
	def, err := x.Gateway.Describe(ctx, x.Collection)
	switch {
	case err == nil && def.Restoring():
		return nil, false, fmt.Errorf("collection %q is being restored", def.Name)
	case !errors.Is(err, failure.NotFound):
		return def, false, err
	case x.Data.Collection != nil:
		if err := x.Create.checkAgrees(x.Data.Collection); err != nil {
			return nil, false, err
		}
		like := x.Data.Collection.ImportedAt(hlc.At(time.Now()))
		err = like.SkipImportedKeys(x.Data.Keys)
		return &like, true, err
	case x.Create == nil:
		return nil, false, fmt.Errorf("%w; create it first, or add --create", err)
	}
	choices := x.Create.Choices
	choices.MayGroupWithPoints = x.Data.MayGroupWithPoints()
	inferred, err := record.Infer(x.records(new(float64)), choices)
	if err != nil {
		return nil, false, err
	}
	def, err = milvus.Declare(x.Collection, inferred, cmp.Or(x.Create.Metric, "COSINE"))
	return def, true, err
}

func (x Import) options(def *catalog.Collection, isNew bool) (record.Options, error) {
	exported := x.Data.Collection
	options := record.Options{TimeUnit: x.TimeUnit, Check: rowCheck(def)}
	options.Accepted = x.Data.ExportedFrom(def)
	var err error
	safeKeys := !def.Schema.AutoID
	switch {
	case safeKeys:
	case exported != nil && isNew:
		safeKeys = true
	case exported != nil:
		safeKeys, err = def.MayImport(exported, x.Data.Keys)
	default:
		var columns []string
		columns, err = x.Data.Columns()
		options.WithoutKeys, safeKeys = true, !slices.Contains(columns, def.Schema.Key.Name)
	}
	if err == nil && !safeKeys {
		err = fmt.Errorf("collection %q chooses its own IDs, which could collide with the file's; import into a new one, or remove the column %q",
			def.Name, def.Schema.Key.Name)
	}
	if err == nil {
		options.Defaults, err = milvus.Defaults(def)
	}
	return options, err
}

// records keeps *share at the part of the files that has been read.
func (x Import) records(share *float64) record.Source {
	return func(visit func(record.Record) error) error {
		return x.Data.Records(func(r record.Record, read float64) error {
			*share = read
			return visit(r)
		})
	}
}

func (x Import) write(ctx context.Context, importer *admin.Importer, def *catalog.Collection, options record.Options) (ResumePoint, error) {
	progress := newImportProgress(def.ID, x.Skip)
	if options.WithoutKeys && !x.DryRun {
		progress.namer = newRowNamer(def, options.Defaults, x.AsOf.Time)
	}
	send := func(ctx context.Context, rows *schema.Rows) (left admin.LeftOut, err error) {
		switch {
		case x.DryRun:
			return left, nil
		case options.WithoutKeys:
			return importer.Insert(ctx, def, rows, progress.nameOfNext(x.AsOf.Time))
		}
		return importer.Write(ctx, def, rows)
	}
	source := func(write func(*schema.Rows) error) error { return x.batches(def, options, progress, write) }
	err := pipe(ctx, source, func(ctx context.Context, rows *schema.Rows) error {
		left, err := send(ctx, rows)
		if err != nil {
			return err
		}
		x.LeftOut(def.Schema.Key.Type, left)
		share := progress.wrote()
		x.Progress(progress.done.Rows, share)
		return nil
	})
	return progress.done, err
}
