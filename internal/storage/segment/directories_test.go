package segment

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// cloneStore counts ranged reads, and answers all of them from one file, whatever name is asked for.
type cloneStore struct {
	blob.Store
	requests atomic.Int64
}

func (s *cloneStore) ReadAt(ctx context.Context, _ string, p []byte, offset int64) error {
	s.requests.Add(1)
	return s.Store.ReadAt(ctx, "delta", p, offset)
}

// requestsPerJob fetches a row from every delta of a view, job after job, and returns the requests
// that the last job made. Before each job the newest few deltas are replaced, as merging does.
func requestsPerJob(tb testing.TB, regions, deltas, replaced, jobs int) int {
	row, sections := schema.Row{Vector: []float32{1, 2}}, make([]Section, regions)
	for i := range sections {
		sections[i].Region = view.RegionID(i)
		sections[i].Add(row, 0)
	}
	store := &cloneStore{Store: blob.NewMemory()}
	if err := WriteDelta(tb.Context(), store.Store, "delta", nil, sections); err != nil {
		tb.Fatal(err)
	}
	fetcher := NewFetcher(store)
	for job := range jobs {
		list, wants := make([]view.Delta, deltas), make([]Want, deltas)
		files := &Files{Base: "files/base", Deltas: [][]view.Delta{list}}
		for i := range list {
			list[i] = view.Delta{File: fmt.Sprint("files/", i), After: hlc.Timestamp(i), Through: hlc.Timestamp(i + 1)}
			if i >= deltas-replaced {
				list[i].File += fmt.Sprint("-", job)
			}
			wants[i] = Want{Files: files, Origin: DeltaOrigin(list[i]), Hash: vector.Hash(row.Vector), Vector: make([]float32, 2)}
		}
		store.requests.Store(0)
		if err := fetcher.Fetch(tb.Context(), wants); err != nil {
			tb.Fatal(err)
		}
	}
	return int(store.requests.Load())
}

func TestDirectoriesOfMergedDeltasAreEvictedFirst(t *testing.T) {
	const deltas, replaced, requestsToOpen = maxCachedFiles - 100, 80, 2
	if got, want := requestsPerJob(t, 1, deltas, replaced, 5), deltas+requestsToOpen*replaced; got != want {
		t.Errorf("a job made %d requests, want %d", got, want)
	}
}

// BenchmarkRequestsPerCompaction has the regions and deltas of 300 to 400 million rows.
func BenchmarkRequestsPerCompaction(b *testing.B) {
	for _, regions := range []int{6000, 7000, 8000} {
		b.Run(fmt.Sprint(regions, " regions"), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(requestsPerJob(b, regions, 600, 15, 40)), "requests/job")
			}
		})
	}
}
