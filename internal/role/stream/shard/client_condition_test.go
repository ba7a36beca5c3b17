package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

func TestAClientsConditionLetsOneWriterWin(t *testing.T) {
	s := newSoloShard(t)
	s.runFor(tidyEvery)
	read, number := s.newest, uint64(0)
	// written submits a row for each key in one round, and returns how many applied.
	written := func(since hlc.Timestamp, keys ...int64) (rows int) {
		before := s.newest
		for _, key := range keys {
			number++
			s.submitAttempt(protocol.Attempt{Number: number, Write: wideRow(key, 1), Condition: protocol.Condition{UnchangedSince: since, FromClient: true}})
		}
		s.until(func() bool { return len(s.answered) == int(number) })
		for _, c := range s.segment.Since(before) {
			rows += c.Rows.Len()
		}
		return rows
	}
	if n := written(read, 1, 1, 1); n != 1 {
		t.Errorf("%d of three rivals in one entry applied", n)
	}
	if written(s.began-1, 2)+written(hlc.Max, 2) != 0 {
		t.Error("a snapshot that is not this log's was believed")
	}
	s.SetFloor(s.newest)
	if written(read, 1) != 0 || written(read, 2) != 1 {
		t.Error("after a seal, only the unchanged key should apply")
	}
	s.recentWrites.forgetAll(s.newest)
	if written(read, 1, 3) != 0 {
		t.Error("a key applied although nothing reaches back to its snapshot")
	}
}
