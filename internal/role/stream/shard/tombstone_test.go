package shard

import (
	"runtime"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

var logStart = hlc.At(time.Unix(1.8e9, 0))

func second(n int) hlc.Timestamp { return logStart.Add(time.Duration(n) * time.Second) }

func deleteRange(at hlc.Timestamp, first, n int) *write {
	w := &write{Change: growing.Change{Time: at}}
	for key := range n {
		w.Deletes = append(w.Deletes, schema.Key{Int: int64(first + key)})
	}
	return w
}

// refuses reports whether a leader with some tombstones refuses an insert, at second 1,000.
func refuses(table tombstones, key int, since hlc.Timestamp) bool {
	l := &leader{Replica: &Replica{}}
	l.tombstones = table
	a := protocol.Attempt{Guard: protocol.Guard{Since: since}}
	a.Write.Rows.Keys = []schema.Key{{Int: int64(key)}}
	check := lateCheck{leader: l, entry: &entry{}}
	return check.supersedes(&a, second(1000))
}

// However much is forgotten, and by whatever means, no insert that was sent before its key's delete is let in.
func TestTombstonesAreBoundedAndNeverUnsafe(t *testing.T) {
	const batch, batches = 100_000, 30
	var table tombstones
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range batches {
		table.record(deleteRange(second(i), i*batch, batch))
	}
	table.record(deleteRange(second(batches), batches*batch, 10))
	runtime.GC()
	runtime.ReadMemStats(&after)
	cut := table.asOf(second(batches))
	snapshot, held := codec.Marshal(&cut), int64(after.HeapAlloc-before.HeapAlloc)
	t.Logf("%d deletes take %d bytes of memory, and %d of a snapshot", batch*batches, held, len(snapshot))
	if held > 32<<20 || len(snapshot) > 64<<10 {
		t.Error("that is too much")
	}

	var restored tombstones
	if err := codec.Unmarshal(snapshot, &restored); err != nil {
		t.Fatal(err)
	}
	expired, overwhelmed := restored, restored
	expired.generations = append([]generation(nil), restored.generations...)
	expired.expire(second(1000))
	overwhelmed.record(deleteRange(second(batches)+1, 0, maxKeysPerWrite+1))
	for name, table := range map[string]tombstones{"whole": table, "restored": restored, "expired": expired, "overwhelmed": overwhelmed} {
		for key := 0; key <= batch*batches; key += 1000 {
			if !refuses(table, key, second(key/batch)-1) {
				t.Fatalf("%s: an insert of key %d was let in, though it was sent before the delete", name, key)
			}
			if refuses(table, key, second(batches)+1) {
				t.Fatalf("%s: an insert of key %d was refused, though it was sent after every delete", name, key)
			}
		}
	}
	if refuses(table, -1, second(batches-5)) || refuses(restored, -1, second(batches-1)) {
		t.Error("a key that was never deleted was refused, within the time that the table covers")
	}
}

func BenchmarkRecordTombstones(b *testing.B) {
	var table tombstones
	w := deleteRange(logStart, 0, 10)
	for b.Loop() {
		for i := range w.Deletes {
			w.Deletes[i].Int += 10
		}
		w.Time++
		table.record(w)
	}
}
