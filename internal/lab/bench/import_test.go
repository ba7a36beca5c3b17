package bench

import (
	"bytes"
	"context"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	pb "github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

// importingFake finishes each import before it replies. The fake's mutex guards its fields.
type importingFake struct {
	*fake
	store blob.Store
	// obstacle, unless empty, fails the next job.
	obstacle string
	jobs     []*pb.GetImportStateResponse
}

func importingConfig(t *testing.T, rows int) (Config, *importingFake) {
	store, err := blob.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	f := &importingFake{fake: newFake(vector.L2, bugs{}), store: store}
	return Config{Target: serve(t, f), Collection: "listings", Catalogue: Catalogue{Seed: 1, Rows: 301, Dim: 8}, Import: Import{store, rows}}, f
}

func (f *importingFake) Import(ctx context.Context, r *pb.ImportRequest) (*pb.ImportResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	job := &pb.GetImportStateResponse{Id: int64(len(f.jobs)), State: commonpb.ImportState_ImportCompleted}
	f.jobs = append(f.jobs, job)
	reply := &pb.ImportResponse{Tasks: []int64{job.Id}}
	if f.obstacle != "" {
		job.State, job.Infos = commonpb.ImportState_ImportFailed, []*commonpb.KeyValuePair{{Key: "failed_reason", Value: f.obstacle}}
		f.obstacle = ""
		return reply, nil
	}
	files, err := dataset.FindStored(ctx, f.store, r.Files)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		data, err := f.store.Get(ctx, file.Name)
		if err != nil {
			return nil, err
		}
		rows, err := parquet.Read[struct {
			ID     int64     `parquet:"id"`
			Vector []float32 `parquet:"embedding,list"`
		}](bytes.NewReader(data), file.Size)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			f.rows[row.ID] = row.Vector
			job.RowCount++
		}
	}
	return reply, nil
}

func (f *importingFake) GetImportState(_ context.Context, r *pb.GetImportStateRequest) (*pb.GetImportStateResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.jobs[r.Task], nil
}

func (f *importingFake) ListImportTasks(context.Context, *pb.ListImportTasksRequest) (*pb.ListImportTasksResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &pb.ListImportTasksResponse{Tasks: f.jobs}, nil
}

func TestImportedRowsAreAsIfInserted(t *testing.T) {
	for asked, want := range map[int]int64{0: 301, 2: 2, 100: 100, 1000: 301} {
		synctest.Test(t, func(t *testing.T) {
			config, f := importingConfig(t, asked)
			requireFlawless(t, runInParts(t, config)[0])
			left, err := f.store.List(t.Context(), dataset.StoreFolder)
			if len(f.jobs) != 1 || f.jobs[0].RowCount != want || len(left) > 0 || err != nil {
				t.Errorf("asking for %d rows gave the jobs %v, and left %v, %v", asked, f.jobs, left, err)
			}
		})
	}
}

func TestAFailedImportIsReportedAndCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, f := importingConfig(t, 0)
		config.StateFile, f.obstacle = filepath.Join(t.TempDir(), "state"), "the store is full"
		if _, err := Open(t.Context(), config); err == nil || !strings.Contains(err.Error(), "the store is full") {
			t.Fatalf("a failed import gave %v", err)
		}
		for range 2 {
			requireFlawless(t, runOnce(t, config, shortLoad))
		}
		if len(f.jobs) != 2 {
			t.Errorf("the jobs are %v, and should be a failure and a success", f.jobs)
		}
	})
}
