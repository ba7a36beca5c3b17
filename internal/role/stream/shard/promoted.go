package shard

import (
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// beginAfter makes an empty state that of a log which takes over from another cluster's, and lacks all its entries.
// It is as if the log began with a snapshot, so its times follow the old log's, and its past is looked up in the store.
func (s *state) beginAfter(p catalog.Promotion) {
	if p.At == 0 || s.newest != 0 {
		return
	}
	s.newest, s.memory.floor, s.began, s.recalled = p.At, p.Frontier, p.At, p.At
	s.segment = growing.New(p.Frontier)
	s.segment.Advance(p.At)
	s.recentWrites.forgetAll(p.At)
	s.skipBansThrough(p.Frontier, p.At)
}
