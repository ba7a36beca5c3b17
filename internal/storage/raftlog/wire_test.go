package raftlog

import (
	"bytes"
	"math"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestAMessageOfAnUnknownVersionIsRefused(t *testing.T) {
	if err := codec.Unmarshal([]byte{wireVersion + 1}, &envelope{}); err == nil || !strings.Contains(err.Error(), "has version 2") {
		t.Error(err)
	}
}

// FuzzEnvelope requires that whatever decodes is stable under encoding.
func FuzzEnvelope(f *testing.F) {
	ro := foundingRoster([]transport.Addr{"a", "b"})
	entry := ro.entry()
	entry.Index = new(uint64(8))
	for _, e := range []envelope{
		{committed: position{3, math.MaxUint64}},
		{hello: &hello{ask: 1, known: ro, pending: ro}},
		{raft: &pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(2)), Index: new(uint64(7)), Entries: []*pb.Entry{entry}}},
		{raft: &pb.Message{Type: pb.MsgSnap.Enum(), Term: new(uint64(2)), Snapshot: &pb.Snapshot{Data: codec.Marshal(snapshot{roster: ro})}}},
	} {
		f.Add(codec.Marshal(e))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second envelope
		if codec.Unmarshal(data, &first) != nil {
			return
		}
		data = codec.Marshal(first)
		if err := codec.Unmarshal(data, &second); err != nil || !bytes.Equal(data, codec.Marshal(second)) {
			t.Fatalf("%x changed: %v", data, err)
		}
	})
}
