package shard

import (
	"maps"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestAnUpsertInheritsFromTheRowsAtItsPlaceInTheLog(t *testing.T) {
	rowOf := func(key, partition, version int64) schema.Row {
		values := []schema.Value{{Type: schema.Int64, Int: version}, {Type: schema.Int64, Int: partition}}
		return schema.Row{Key: schema.Key{Int: key}, Vector: []float32{1}, Attrs: schema.AppendAttrs(nil, values)}
	}
	put := func(at hlc.Timestamp, key, partition int64) (w write) {
		w.Time = at
		w.Rows.Append(rowOf(key, partition, 0))
		return w
	}
	// All were in partition 7 at 20. Then key 2 moves, key 3 moves and comes back, and key 4 is deleted.
	l := &leader{Replica: &Replica{state: *replay(t, nil, []entry{{time: 30, writes: []write{put(29, 2, 8), put(30, 3, 8)}}})}}
	l.segment.Trim(10)
	l.proposals = []proposal{{writes: []write{put(40, 3, 7)}}}
	deleted := write{Change: growing.Change{Time: 50, Write: schema.Write{Deletes: []schema.Key{{Int: 4}}}}}
	check := lateCheck{leader: l, entry: &entry{time: 50, writes: []write{deleted}}}
	var sent schema.Write
	for version, key := range []int64{1, 2, 3, 4, 2} {
		sent.Rows.Append(rowOf(key, 7, int64(version)))
	}

	edit, verdict := check.rebaseUpsert(&protocol.Attempt{Write: sent, Edit: &protocol.Edit{Inherits: true, Inherited: 1, ReadAt: 20}})
	got, written := map[int64][2]int64{}, edit.applyTo(sent).Rows
	for i, key := range written.Keys {
		got[key.Int] = [2]int64{schema.Attr(written.Attrs[i], 1).Int, schema.Attr(written.Attrs[i], 0).Int}
	}
	if want := map[int64][2]int64{1: {7, 0}, 2: {8, 4}, 3: {7, 2}, 4: {0, 3}}; verdict != protocol.Applied || !maps.Equal(got, want) {
		t.Errorf("the verdict is %v, and the keys' partitions and versions are %v, want %v", verdict, got, want)
	}
	if _, verdict = check.rebaseUpsert(&protocol.Attempt{Write: sent, Edit: &protocol.Edit{Inherits: true, Inherited: 1, ReadAt: 9}}); verdict != protocol.Stale {
		t.Errorf("a read from before the trim point got the verdict %v", verdict)
	}
}

// Bug 1300: an amended row goes to the end of its write, and a staged write is rebuilt from its amendment alone.
func TestAnImportThatInheritsLeavesOutTheKeysThatAreDown(t *testing.T) {
	for name, size := range map[string]int{"small": 10, "staged": 2 << 20} {
		s := newRecordedShard(t, nil)
		rowsOf := func(partition int64, size int, keys ...int64) (w schema.Write) {
			values := []schema.Value{{Type: schema.Int64, Int: partition}, {Type: schema.String, Bytes: make([]byte, size)}}
			for _, key := range keys {
				w.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: []float32{1}, Attrs: schema.AppendAttrs(nil, values)})
			}
			return w
		}
		s.try(oneDelete(2), protocol.Guard{})
		s.seal(true)
		s.wait(365 * 24 * time.Hour) // Only the record now has that delete.
		batch := protocol.Attempt{Number: 4, Write: rowsOf(7, 10, 1, 5), BanMode: protocol.SkipBanned}
		batch.Edit, batch.Guard.AsOf = &protocol.Edit{Inherits: true, ReadAt: s.newest}, 1
		for others, i := rowsOf(7, size, 2, 3, 4), 0; i < 3; i++ {
			batch.Write.Rows.Append(others.Rows.Row(i))
		}
		s.try(rowsOf(8, 10, 1), protocol.Guard{})
		s.try(oneDelete(5), protocol.Guard{})
		s.submitAttempt(batch)
		verdict, changes, got := s.await(4), s.changes(), map[int64]int64{}
		written := changes[len(changes)-1].Rows
		for i, key := range written.Keys {
			got[key.Int] = schema.Attr(written.Attrs[i], 0).Int
		}
		if want := map[int64]int64{1: 8, 3: 7, 4: 7}; verdict != protocol.Applied || !maps.Equal(got, want) {
			t.Errorf("%s: the verdict is %v, and the keys' partitions are %v, want %v", name, verdict, got, want)
		}
	}
}
