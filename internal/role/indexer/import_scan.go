package indexer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file has the stages of a bulk import that read its files.

// A chunk is a file of checked rows that fits in memory. These are its sections.
const (
	chunkRows   = iota // in the order of the input
	chunkSample        // a few of their vectors
	chunkKeys          // the first bucket's references, which the other buckets' follow
)

// chunksPerRegion chunks of the greatest size weigh as much as a region of the greatest size.
const chunksPerRegion = 3

// addReference adds a row that stands for the one at a position in a chunk. Its vector is that position, which
// a float holds exactly, since a chunk has far fewer than 16 million rows.
func addReference(b *segment.Block, key schema.Key, position int) {
	b.Add(schema.Row{Key: key, Vector: []float32{float32(position)}}, 0)
}

func referencedPosition(b *segment.Block, i int) int { return int(b.Vectors[i]) }

// inspectFile checks a file's columns, and divides it into splits.
func (w *Worker) inspectFile(ctx context.Context, task protocol.ImportTask) (result protocol.ImportResult, err error) {
	err = dataset.WithStored(ctx, w.store, task.Split.File, func(file *parquetio.File) error {
		def, split := task.Collection, protocol.ImportSplit{File: task.Split.File, Exported: file.Snapshot.Time}
		if (dataset.Export{Collection: file.Collection}).IsOf(def.ID, append([]string{def.Name}, def.Naming.Aliases...)...) {
			split.NamesakeIn = file.Snapshot.Cluster
		}
		for _, s := range file.Splits(int64(task.RegionRows)) {
			split.From, split.To, split.Rows = s.From, s.To, s.Rows
			result.Splits = append(result.Splits, split)
		}
		return file.CheckColumns(&def.Schema, recordOptions(def))
	})
	return result, err
}

func recordOptions(def *catalog.Collection) record.Options {
	options := record.Options{WithoutKeys: def.Schema.AutoID, Defaults: map[string]schema.Value{}}
	for i, field := range def.Schema.Attrs {
		if value := schema.Attr(def.ActiveImport().Defaults, i); !value.Null() {
			options.Defaults[field.Name] = value
		}
	}
	if def.Metric != vector.Cosine {
		options.Check = func(row schema.Row) error { return schema.CheckMagnitude(row.Vector) }
	}
	return options
}

// withoutValues keeps a row's values out of a source's errors. A job's reason stays in the catalog, where erasure does not reach.
func withoutValues(source record.Source) record.Source {
	return func(visit func(record.Record) error) error {
		return source(func(r record.Record) error {
			err := visit(r)
			if bad, ok := errors.AsType[*record.ValueError](err); ok {
				return fmt.Errorf("%s has a value that the collection cannot take; 'tidewater import --dry-run' shows it, and says why", bad.Place)
			}
			return err
		})
	}
}

// scanSplit checks a split's rows, and stores them as chunks. No later stage reads the input.
func (w *Worker) scanSplit(ctx context.Context, task protocol.ImportTask) (result protocol.ImportResult, _ error) {
	def, split := task.Collection, task.Split
	maxBytes := task.RegionBytes / chunksPerRegion
	chunk, bytes := newBlock(min(int(split.Rows), maxBytes/(4*task.Dim)+1), task.Dim), 0
	var writeErr error // which is no fault of the input
	flush := func() {
		file := fmt.Sprintf("%s-%d.chunk", task.Prefix, len(result.Files))
		writeErr = segment.WriteDelta(ctx, w.store, file, nil, chunkSections(task, chunk))
		result.Files, result.Bytes = append(result.Files, file), result.Bytes+int64(bytes)
		chunk.Retain(func(int) bool { return false })
		bytes = 0
	}
	nextAutoID := split.FirstAutoID
	add := func(rows *schema.Rows) error {
		if err := completeRows(def, rows, nextAutoID, task.AsOf); err != nil {
			return err
		}
		nextAutoID += int64(rows.Len())
		for i := 0; i < rows.Len() && writeErr == nil; i++ {
			row := rows.Row(i)
			chunk.Add(row, 0)
			bytes += row.Size()
			if bytes >= maxBytes {
				flush()
			}
		}
		return writeErr
	}
	err := dataset.WithStored(ctx, w.store, split.File, func(file *parquetio.File) error {
		if err := file.Limit(parquetio.Split{From: split.From, To: split.To, Rows: split.Rows}); err != nil {
			return err
		}
		if err := file.VerifyPages(); err != nil {
			return err
		}
		return record.Rows(withoutValues(file.Records), &def.Schema, recordOptions(def), add)
	})
	if err == nil && chunk.Len() > 0 {
		flush()
	}
	return result, cmp.Or(writeErr, err)
}

// completeRows does to imported rows what a gateway does to inserted ones.
func completeRows(def *catalog.Collection, rows *schema.Rows, firstAutoID int64, asOf hlc.Timestamp) error {
	s, job := &def.Schema, def.ActiveImport()
	for i := range rows.Keys {
		if s.AutoID {
			rows.Keys[i] = def.AutoKey(firstAutoID + int64(i))
		}
	}
	if attr := s.Attr(schema.WrittenField); attr >= 0 {
		rows.SetAttr(attr, schema.TimestampValue(job.Created.Time()))
	}
	if job.Partition != 0 {
		rows.SetAttr(s.Attr(schema.PartitionField), schema.Value{Type: schema.Int64, Int: job.Partition})
	}
	if def.HasStamps() {
		rows.SetAttr(s.Attr(schema.StampField), schema.Value{Type: schema.Int64, Int: catalog.NewStamp()})
		rows.SetAttr(s.Attr(schema.ListedField), schema.Value{Type: schema.Int64}) // The files may predate any forced recovery.
	}
	if def.HasListingTimes() { // A returning replica's delete then goes by when they were read.
		rows.SetAttr(s.Attr(schema.ListedField), schema.Value{Type: schema.Int64, Int: int64(def.ChangedIn)})
		rows.SetAttr(s.Attr(schema.ListedAtField), schema.Value{Type: schema.Int64, Int: int64(min(asOf, job.Began))})
	}
	s.Place(rows)
	return def.CheckPartitions(rows)
}

func chunkSections(task protocol.ImportTask, rows segment.Block) []segment.Section {
	sections, random := numberedSections(chunkKeys+task.Parts), randomFor(task)
	rows.Precision = task.Precision
	sections[chunkRows].Block = rows
	for i, key := range rows.Keys {
		if i == 0 || random.IntN(task.OneIn) == 0 {
			sections[chunkSample].Add(schema.Row{Vector: rows.Row(i).Vector}, 0)
		}
		addReference(&sections[chunkKeys+key.Shard(task.Parts)].Block, key, i)
	}
	return sections
}

// keptRows returns those of a chunk's rows that dedupeBucket chose, in order.
func (w *Worker) keptRows(ctx context.Context, task protocol.ImportTask) (kept []arrival, _ error) {
	share, err := segment.ReadShare(ctx, w.store, task.Chunk, func(id view.RegionID) bool { return id == chunkRows })
	if err != nil {
		return nil, err
	}
	rows := &share.Sections[0].Block
	chosen := make([]bool, rows.Len())
	err = w.gather(ctx, task.Inputs, task.Part, func(_ int, references *segment.Block) error {
		for i := range references.Len() {
			chosen[referencedPosition(references, i)] = true
		}
		return nil
	})
	kept = make([]arrival, 0, len(chosen))
	for i := range chosen {
		if chosen[i] {
			kept = append(kept, arrival{Row: rows.Row(i)})
		}
	}
	return kept, err
}
