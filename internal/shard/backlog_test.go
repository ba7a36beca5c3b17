package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/protocol"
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
