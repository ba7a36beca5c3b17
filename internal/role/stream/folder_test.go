package stream

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

func TestAFolderThatCannotBeListedCountsAsAFailedDisk(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "shard-1-0")
	if err := os.WriteFile(folder, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, unlisted := raftlog.Open(t.Context(), raftlog.Config{
		Self: "a", Founders: []transport.Addr{"a"}, FS: raftlog.Dir(folder), Rand: rand.New(rand.NewPCG(1, 2)),
	})
	for err, want := range map[error]bool{unlisted: true, os.ErrDeadlineExceeded: false} {
		s := &Server{}
		s.runners.Store(&map[catalog.ShardID]*runner{{}: {last: report{openError: err}}})
		if s.diskFailed() != want {
			t.Errorf("after the error %q, the disk has failed: %t", err, !want)
		}
	}
}
