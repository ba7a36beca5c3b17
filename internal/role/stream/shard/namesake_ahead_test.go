package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 2192.
func TestAnImportKeepsTheTakedownOfANamesakeWhoseLogWasAhead(t *testing.T) {
	old := newRecordedShard(t, nil)
	old.wait(time.Hour)
	for _, key := range []int64{1, 3, 4} {
		old.try(oneDelete(key), protocol.Guard{})
	}
	old.now.Wall = old.now.Wall.Add(-time.Minute)
	s := newRecordedShard(t, old)
	s.try(wideRow(3, 1), protocol.Guard{})
	s.try(oneDelete(4), protocol.Guard{})
	if s.newest >= old.newest {
		t.Fatal("set-up: the earlier log was not ahead")
	}
	var batch schema.Write
	for key := range int64(4) {
		batch.Rows.Append(schema.Row{Key: schema.Key{Int: key + 1}, Vector: []float32{1}})
	}
	verdict := s.try(batch, protocol.Guard{GuardFlags: protocol.GuardFlags{AsOf: s.newest}})
	changes := s.changes()
	if got, want := changes[len(changes)-1].Rows.Keys, []schema.Key{{Int: 2}, {Int: 3}}; verdict != protocol.Applied || !slices.Equal(got, want) {
		t.Errorf("the verdict is %v, and the keys %v were written, want %v", verdict, got, want)
	}
}
