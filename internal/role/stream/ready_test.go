package stream

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

func TestOnlyANewReplicaWaitsForTheOldOneToBeRemoved(t *testing.T) {
	members := []raftlog.Member{{Addr: "old", Voter: true}, {Addr: "a", Voter: true}, {Addr: "b", Voter: true}, {Addr: "new", Voter: true}}
	if !awaitsRemoval(members, "new", 3) {
		t.Error("the new replica is ready while a majority is three of four")
	}
	if awaitsRemoval(members, "a", 3) || awaitsRemoval(members[1:], "new", 3) {
		t.Error("a replica waits for nothing")
	}
}
