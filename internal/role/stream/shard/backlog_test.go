package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// The log is trimmed only up to its first unsealed write, and the planner seals only a backlog that has changes.
func TestWriteThatChangedNothingIsBacklog(t *testing.T) {
	segment := growing.New(0)
	segment.Append(&growing.Change{Time: 5})
	segment.Advance(6)
	if b, err := Backlog(segment, protocol.AskBacklog{}); err != nil || b.Changes == 0 {
		t.Errorf("got %+v, %v", b, err)
	}
}

func TestNetBytesLeaveOutRowsThatWereDeleted(t *testing.T) {
	var rows schema.Rows
	for key := range int64(10) {
		rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: make([]float32, 100)})
	}
	segment := growing.New(0)
	segment.Append(&growing.Change{Time: 5, Write: schema.Write{Rows: rows}})
	segment.Append(&growing.Change{Time: 6, Write: schema.Write{Deletes: rows.Keys[1:]}})
	net := rows.Row(0).Size() + 9*schema.Row{}.Size()
	if b, err := Backlog(segment, protocol.AskBacklog{NetLimit: net}); err != nil || b.NetBytes != net {
		t.Errorf("got %+v, %v, and want %d net bytes", b, err, net)
	}
	if b, err := Backlog(segment, protocol.AskBacklog{NetLimit: net - 1}); err != nil || b.NetBytes != b.Bytes {
		t.Errorf("over the limit, got %+v, %v", b, err)
	}
}
