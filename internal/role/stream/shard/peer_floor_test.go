package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// Bug 785.
func TestAReplicaTakesNoFloorFromALaterEpoch(t *testing.T) {
	const wireVersion, kindCommit = 1, 3
	for epoch, want := range []bool{true, false} {
		s := newSoloShard(t)
		m := protocol.Raft{Floor: s.floor + 1, Data: []byte{wireVersion, byte(epoch), kindCommit, 0, 0}}
		if err := s.Raft(s.now, "b", &m); err != nil {
			t.Fatal(err)
		}
		if took := s.floor == m.Floor; took != want {
			t.Errorf("from a peer of epoch %d, it took the floor: %v, want %v", epoch, took, want)
		}
	}
}
