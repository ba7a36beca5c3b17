package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// shardWithFormerWrites returns a shard whose log begins with writes as 624ed7e logged them: in version 1, with other fingerprints or none.
func shardWithFormerWrites(t *testing.T, writes ...schema.Write) *recordedShard {
	s := newRecordedShard(t, nil)
	s.fs, s.store = raftlog.NewMemFS(), blob.NewMemory()
	s.restart()
	s.former.ended = true // This leader therefore proposes no entry that upgrades.
	s.wait(time.Second)
	for _, w := range writes {
		s.try(w, protocol.Guard{Fingerprint: uint64(1000 * len(w.Deletes))})
	}
	s.now.Wall = s.now.Wall.Add(time.Second)
	s.restart()
	s.attach()
	s.step()
	return s
}

// Bug 241: the calls that were still in the log at an upgrade from 624ed7e were taken to be on record.
func TestAPromptRetryOfACallThatAnEarlierBuildLeftInTheLog(t *testing.T) {
	s := shardWithFormerWrites(t, wideRow(1, 1), oneDelete(1), wideRow(1, 2), wideRow(2, 1), wideRow(2, 2), wideRow(3, 1))
	call := uint64(0)
	check := func(what string, w schema.Write, unkeyed bool, want protocol.Verdict) {
		t.Helper()
		call++
		g := s.pymilvus(call)
		g.Unkeyed = unkeyed
		if got := s.try(w, g); got != want {
			t.Errorf("%s has the verdict %v, want %v", what, got, want)
		}
	}
	check("a resent delete over a relisting", oneDelete(1), false, protocol.Superseded)
	check("a resent upsert over a later one", wideRow(2, 1), false, protocol.Superseded)
	check("a resent insert with auto IDs", wideRow(9, 1), true, protocol.Superseded)
	check("a first takedown", oneDelete(3), false, protocol.Applied)

	var restored memory
	if err := codec.Unmarshal(codec.Marshal(s.asOf(s.newest, s.newest)), &restored); err != nil || restored.former != s.former || !s.former.ended {
		t.Errorf("a snapshot has %+v in place of %+v: %v", restored.former, s.former, err)
	}

	s.try(wideRow(4, 1), protocol.Guard{})
	s.wait(59 * time.Minute)
	s.try(wideRow(2, 3), protocol.Guard{})
	s.wait(2 * time.Minute)
	check("an upsert over a recent one, an hour after the upgrade", wideRow(2, 4), false, protocol.Applied)
}

func TestALogThatThisBuildBeganHasNoFormerWrites(t *testing.T) {
	s := newRecordedShard(t, nil)
	s.try(oneDelete(1), protocol.Guard{})
	s.try(wideRow(1, 1), protocol.Guard{})
	s.restart()
	s.attach()
	if got := s.try(oneDelete(1), s.pymilvus(1)); got != protocol.Applied || s.former != (formerWrites{ended: true}) {
		t.Errorf("a new delete has the verdict %v, and the former writes are %+v", got, s.former)
	}
}

func TestARetryWithAutoIDsOnAShardThatTheEarlierBuildLeftIdle(t *testing.T) {
	s := shardWithFormerWrites(t)
	g := s.pymilvus(1)
	g.Unkeyed = true
	if got := s.try(wideRow(9, 1), g); got != protocol.Superseded {
		t.Errorf("an insert whose first attempt may have applied on another shard has the verdict %v", got)
	}
}
