package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

const (
	// floatsPerFile just fit in one of an import's chunks. Its requests to the store grow with their number.
	floatsPerFile = 16_000_000
	// maxFileWriters bounds memory, since each holds a few copies of its file.
	maxFileWriters = 16
)

// Import has the catalogue's first rows loaded by a bulk import, which only Tidewater can do.
type Import struct {
	// Store is the cluster's own object store, or nil for no import.
	Store blob.Store
	// Rows is how many to import, or 0 for all. The rest are inserted.
	Rows int
}

// importRows has every part write its share as Parquet files, and waits until the server has imported them.
// It can be stopped and repeated, since the same rows make the same files.
func (b *Bench) importRows(ctx context.Context) error {
	progress, err := rendezvous.Pool(ctx, b.meeting, b.loaded)
	if err != nil || slices.Max(progress) > 0 {
		return err
	}
	if err := b.save(); err != nil {
		return err
	}
	catalogue := b.config.Catalogue
	rows := min(cmp.Or(b.config.Import.Rows, catalogue.Rows), catalogue.Rows)
	sum := xxhash.Sum64String(jsonText([]any{b.config.Collection, catalogue, rows, b.part.Count}))
	folder := fmt.Sprintf("%sbench-%016x/", dataset.StoreFolder, sum)
	if err := b.writeFiles(ctx, folder, b.part.share(rows)); err != nil {
		return err
	}
	if err := b.meeting.Wait(ctx); err != nil {
		return err
	}
	err = b.meeting.ByFirst(ctx, func(ctx context.Context) error { return b.runImport(ctx, folder, rows) })
	if err != nil {
		return err
	}
	b.loaded = b.part.share(rows)
	return nil
}

// writeFiles stores the part's first rows in a folder.
func (b *Bench) writeFiles(ctx context.Context, folder string, rows int) error {
	perFile := max(1, floatsPerFile/b.source.Dim())
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(min(2*runtime.GOMAXPROCS(0), maxFileWriters)) // Some upload while the others encode.
	var written atomic.Int64
	for first, told := 0, time.Now(); first < rows && writing.Err() == nil; first += perFile {
		group.Go(func() error {
			count := min(perFile, rows-first)
			data, err := b.encodeFile(first, count)
			if err != nil {
				return err
			}
			defer written.Add(int64(count))
			return putPatiently(writing, b.config.Import.Store, fmt.Sprintf("%s%d-%d.parquet", folder, b.part.Index, first), data)
		})
		if time.Since(told) > remindEvery {
			told = time.Now()
			b.report(Loading, nil, "%d of this part's %d rows are in files", written.Load(), rows)
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// encodeFile returns some of the part's rows as a Parquet file of one row group.
func (b *Bench) encodeFile(first, count int) ([]byte, error) {
	ids, vectors, attrs := b.batch(first, count)
	fields := parquet.Group{idField: parquet.Int(64), vectorField: parquet.List(parquet.Leaf(parquet.FloatType))}
	numbers := map[string][]int64{idField: ids}
	for _, column := range attrs {
		fields[column.FieldName], numbers[column.FieldName] = parquet.Int(64), column.GetScalars().GetLongData().GetData()
	}
	var file bytes.Buffer
	file.Grow(5 * len(vectors))
	schema, dim := parquet.NewSchema("row", fields), b.source.Dim()
	writer, columns := parquet.NewGenericWriter[any](&file, schema), schema.Fields()
	var row parquet.Row
	for i := range count {
		row = row[:0]
		for column, field := range columns {
			if field.Name() != vectorField {
				row = append(row, parquet.Int64Value(numbers[field.Name()][i]).Level(0, 0, column))
				continue
			}
			for j, x := range vectors[i*dim:][:dim] {
				row = append(row, parquet.FloatValue(x).Level(min(j, 1), 1, column))
			}
		}
		if _, err := writer.WriteRows([]parquet.Row{row}); err != nil {
			return nil, err
		}
	}
	err := writer.Close()
	return file.Bytes(), err
}

// putPatiently stores a file unless it is there already, and outlasts a store that is busy for a while.
func putPatiently(ctx context.Context, store blob.Store, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := store.Put(ctx, name, data)
		if err == nil || errors.Is(err, blob.ErrExists) {
			return nil
		}
		if wait.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("writing %s: %w", name, err)
		}
	}
}

// runImport imports a folder, which must have so many rows, and then empties it.
func (b *Bench) runImport(ctx context.Context, folder string, rows int) error {
	var state *milvuspb.GetImportStateResponse
	told := time.Now()
	err := b.take(ctx, step{"importing", func(ctx context.Context) (job, error) {
		id, err := b.driver.startImport(ctx, folder)
		return func() (bool, error) {
			var err error
			state, err = b.driver.stub().GetImportState(ctx, &milvuspb.GetImportStateRequest{Task: id})
			if time.Since(told) > remindEvery {
				told = time.Now()
				b.report(Loading, nil, "imported %s%% %s", importInfo(state, "progress_percent"), importInfo(state, "failed_reason"))
			}
			ended := state.GetState() == commonpb.ImportState_ImportCompleted || state.GetState() == commonpb.ImportState_ImportFailed
			return ended, failure(state.GetStatus(), err)
		}, err
	}})
	switch {
	case err != nil:
		return err
	case state.GetState() == commonpb.ImportState_ImportFailed:
		return errors.New(importInfo(state, "failed_reason"))
	case state.GetRowCount() != int64(rows):
		return fmt.Errorf("the server took %d rows of %d", state.GetRowCount(), rows)
	}
	files, err := b.config.Import.Store.List(ctx, folder)
	for _, file := range files {
		err = cmp.Or(err, b.config.Import.Store.Delete(ctx, file.Name))
	}
	return err
}

// startImport returns the collection's job, and starts one if every earlier one has failed.
func (d *driver) startImport(ctx context.Context, folder string) (id int64, _ error) {
	name := d.config.Collection
	jobs, err := d.stub().ListImportTasks(ctx, &milvuspb.ListImportTasksRequest{CollectionName: name})
	if err := failure(jobs.GetStatus(), err); err != nil {
		return 0, err
	}
	for _, earlier := range jobs.GetTasks() {
		if earlier.GetState() != commonpb.ImportState_ImportFailed {
			return earlier.GetId(), nil
		}
	}
	// Without a time, the keys that an earlier benchmark deleted under this name would be left out.
	asOf := []*commonpb.KeyValuePair{{Key: "as_of", Value: "now"}}
	reply, err := d.stub().Import(ctx, &milvuspb.ImportRequest{CollectionName: name, Files: []string{folder}, Options: asOf})
	if err := failure(reply.GetStatus(), err); err != nil {
		return 0, err
	}
	if len(reply.GetTasks()) != 1 {
		return 0, fmt.Errorf("the server started %d jobs, not one", len(reply.GetTasks()))
	}
	return reply.GetTasks()[0], nil
}

func importInfo(state *milvuspb.GetImportStateResponse, key string) string {
	for _, pair := range state.GetInfos() {
		if pair.GetKey() == key {
			return pair.GetValue()
		}
	}
	return ""
}
