package raftlog

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Bug 242: a node without the stream role deletes a log on this evidence.
func TestOnlyALaterRecordOfTheSameEpochShowsARemoval(t *testing.T) {
	with, without := foundingRoster([]transport.Addr{"a", "b", "c"}).members, foundingRoster([]transport.Addr{"d", "b", "c"}).members
	known := Record{Epoch: 1, Index: 5, Members: with}.roster()
	for name, c := range map[string]struct {
		owner  transport.Addr
		record Record
		want   bool
	}{
		"a later record without it":    {"a", Record{Epoch: 1, Index: 9, Members: without}, true},
		"a later record with it":       {"a", Record{Epoch: 1, Index: 9, Members: with}, false},
		"no record":                    {"a", Record{}, false},
		"a record from before it came": {"a", Record{Epoch: 1, Index: 3, Members: without}, false},
		"a forced epoch":               {"a", Record{Epoch: 2, Index: 9, Members: without}, false},
		"a log that was still joining": {"", Record{Epoch: 1, Index: 9, Members: without}, false},
	} {
		if got := (&Provenance{Owner: c.owner, known: known}).RemovedBy(c.record); got != c.want {
			t.Errorf("%s: removed is %t", name, got)
		}
	}
}
