package lastwrite

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestAFormerLeaderGivesUpItsCopyOfTheWrittenKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
		r.stop()
		r.write(keysOf(0, 10), nil, 0)
		r.seal(true)
		var leading atomic.Bool
		record := New(r.Shard, t.TempDir())
		go func() {
			_ = record.Run(t.Context(), func() (*growing.Segment, bool) { return r.segment, leading.Load() }, slog.New(slog.DiscardHandler))
		}()
		for i, step := range []struct {
			leads bool
			lasts time.Duration
			holds bool
		}{
			{true, 2 * refreshEvery, true},
			{false, keepAfterLeading / 2, true},
			{false, keepAfterLeading, false},
			{true, 2 * refreshEvery, true},
		} {
			leading.Store(step.leads)
			time.Sleep(step.lasts)
			if stored, _ := record.written.storedSoFar(); (len(stored.runs) > 0) != step.holds {
				t.Errorf("after step %d, it holds %d runs", i, len(stored.runs))
			}
		}
	})
}
