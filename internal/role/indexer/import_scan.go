package indexer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file has the stages of a bulk import that decide which rows the collection gets.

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
		for _, s := range file.Splits(int64(task.RegionRows)) {
			result.Splits = append(result.Splits, protocol.ImportSplit{File: task.Split.File, From: s.From, To: s.To, Rows: s.Rows})
		}
		return file.CheckColumns(&task.Collection.Schema, recordOptions(task.Collection))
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
	return options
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
		if err := completeRows(def, rows, nextAutoID); err != nil {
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
		return record.Rows(file.Records, &def.Schema, recordOptions(def), add)
	})
	if err == nil && chunk.Len() > 0 {
		flush()
	}
	return result, cmp.Or(writeErr, err)
}

// completeRows does to imported rows what a gateway does to inserted ones.
func completeRows(def *catalog.Collection, rows *schema.Rows, firstAutoID int64) error {
	s, job := &def.Schema, def.ActiveImport()
	for i := range rows.Keys {
		if s.AutoID {
			rows.Keys[i] = def.AutoKey(firstAutoID + int64(i))
		}
		if def.Metric == vector.Cosine {
			continue
		}
		if err := schema.CheckMagnitude(rows.Row(i).Vector); err != nil {
			return fmt.Errorf("the row with the key %.200v: %w", rows.Keys[i], err)
		}
	}
	if attr := s.Attr(schema.WrittenField); attr >= 0 {
		rows.SetAttr(attr, schema.TimestampValue(job.Created.Time()))
	}
	if job.Partition != 0 {
		rows.SetAttr(s.Attr(schema.PartitionField), schema.Value{Type: schema.Int64, Int: job.Partition})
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

// dedupeBucket chooses the last row of each key in a bucket, unless the key is banned or has been taken down. It writes a section of references for each chunk.
func (w *Worker) dedupeBucket(ctx context.Context, task protocol.ImportTask) (result protocol.ImportResult, _ error) {
	set, err := ban.NewLedger(w.store, task.Collection.RecordName()).LoadWhole(ctx, ban.ShardRange(int(task.Part), task.Parts))
	if err != nil {
		return result, failure.Unavailable.Errorf("cannot read the bans: %v", err)
	}
	down, err := w.takenDownSinceFirstJob(ctx, task.Collection)
	if err != nil {
		return result, err
	}
	type place struct{ chunk, position int32 }
	last, bans := map[schema.Key]place{}, ban.Union{set}
	var banned, takenDown int64
	err = w.gather(ctx, task.Inputs, chunkKeys+task.Part, func(chunk int, references *segment.Block) error {
		for i, key := range references.Keys {
			switch {
			case bans.Banned(key):
				banned++
			case len(down) > 0 && down[takedown.DigestOf(key)]:
				takenDown++
			default:
				last[key] = place{int32(chunk), int32(referencedPosition(references, i))}
			}
		}
		return nil
	})
	if err != nil {
		return result, err
	}
	sections := numberedSections(len(task.Inputs))
	for _, p := range last {
		addReference(&sections[p.chunk].Block, schema.Key{}, int(p.position))
	}
	result, err = w.scatter(ctx, task, sections)
	return protocol.ImportResult{Files: result.Files, Kept: int64(len(last)), Banned: banned, TakenDown: takenDown}, err
}

// takenDownSinceFirstJob returns the keys that were taken down before the active job, but after an earlier one began. That one would
// have left them out, and so must its repeat. The collection is empty, so none of them has been listed again.
func (w *Worker) takenDownSinceFirstJob(ctx context.Context, def *catalog.Collection) (map[takedown.Digest]bool, error) {
	job, down := def.ActiveImport(), map[takedown.Digest]bool{}
	if job.FirstBase == 0 {
		return nil, nil
	}
	record, since := takedown.NewRecord(w.store, uint64(def.ID)), takedown.Interval{After: job.FirstBase, Through: job.Base}
	for shard := range def.Shards {
		gaps, err := record.ScanShard(ctx, shard, since, func(entries []takedown.Entry) error {
			for _, e := range entries {
				if e.Cause != schema.Expiry && e.Cause != schema.Truncate {
					down[e.Key] = true
				}
			}
			return nil
		})
		if err != nil {
			return nil, failure.Unavailable.Errorf("cannot read the record of takedowns: %v", err)
		}
		if len(gaps) > 0 {
			return nil, failure.Invalid.Errorf("the record of takedowns no longer reaches back to this collection's first import, so this one "+
				"could list a row that was taken down since %s; import up-to-date files into a new collection", job.FirstBase.Time().UTC().Format(time.RFC3339))
		}
	}
	return down, nil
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
