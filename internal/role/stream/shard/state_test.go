package shard

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// The replica's races are told as stories in package sim, which has the rest of
// the cluster to tell them with.

func sampleLog() []entry {
	deletes := schema.Write{Deletes: []schema.Key{{Int: 1}, {Str: "a"}}}
	rows := schema.Write{Rows: schema.Rows{Keys: []schema.Key{{Int: 1}}, Vectors: []float32{2}, Attrs: [][]byte{{3}}}}
	return []entry{
		{time: 10, joined: []protocol.Holder{1, 2}},
		{time: 20, writes: []write{{Change: growing.Change{Time: 19, Write: rows}, id: [16]byte{1}, expiry: 90, clientExpiry: true}}},
		{time: 30, left: []protocol.Holder{1}, revoked: []protocol.Holder{2}},
		{time: 40, writes: []write{{
			Change: growing.Change{Time: 40, Write: deletes}, id: [16]byte{2}, expiry: 90, sent: 35, skipped: []schema.Key{{Int: 7}}, fingerprint: 8,
		}}},
		{time: 50, writes: []write{{Change: growing.Change{Time: 49}}, {Change: growing.Change{Time: 50}}}},
		{time: 60, joined: []protocol.Holder{3}, left: []protocol.Holder{2}},
	}
}

func replay(t testing.TB, snapshot []byte, entries []entry) *state {
	var s state
	err := s.restore(snapshot)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = s.apply(raftlog.Entry{Data: codec.Marshal(&entries[i])})
	}
	if err != nil {
		t.Fatal(err)
	}
	return &s
}

// A snapshot is cut from today's memory, long after the entry that it stands for.
func TestASnapshotCanBeCutAtAnyEarlierEntry(t *testing.T) {
	log := sampleLog()
	whole := replay(t, nil, log)
	for i, e := range log {
		restored := replay(t, codec.Marshal(whole.asOf(e.time, e.time)), log[i+1:])
		if !bytes.Equal(codec.Marshal(restored.asOf(0, 60)), codec.Marshal(whole.asOf(0, 60))) {
			t.Errorf("cut at %v, the memory is %+v, want %+v", e.time, restored.memory, whole.memory)
		}
		got, err := restored.segment.Changes(e.time, 60)
		if want, _ := whole.segment.Changes(e.time, 60); err != nil || len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
			t.Errorf("cut at %v, the segment holds %v, want %v: %v", e.time, got, want, err)
		}
	}
}

func FuzzEntry(f *testing.F) {
	for _, e := range sampleLog() {
		f.Add(codec.Marshal(&e))
	}
	f.Fuzz(func(t *testing.T, data []byte) { _ = replay(t, nil, nil).apply(raftlog.Entry{Data: data}) })
}

func FuzzSnapshot(f *testing.F) {
	f.Add(codec.Marshal(replay(f, nil, sampleLog()).asOf(45, 50)))
	f.Fuzz(func(_ *testing.T, data []byte) { _ = new(state).restore(data) })
}
