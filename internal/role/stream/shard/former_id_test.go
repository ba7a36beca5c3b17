package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Commit 624ed7e logged a call under another ID than its retry has after an upgrade (bug 210).
func TestARetryAcrossAnUpgradeUndoesNothing(t *testing.T) {
	put, remove := wideRow(1, 1), oneDelete(1)
	for name, c := range map[string]struct {
		writes []schema.Write // The first is the old build's, and the last bears its ID as the FormerID.
		want   protocol.Verdict
	}{
		"an upsert after a takedown":        {[]schema.Write{put, remove, put}, protocol.MayRepeat},
		"an upsert after another":           {[]schema.Write{put, put, put}, protocol.MayRepeat},
		"a delete after a relisting":        {[]schema.Write{remove, put, remove}, protocol.MayRepeat},
		"an upsert whose row is unchanged":  {[]schema.Write{put, oneDelete(2), put}, protocol.Applied},
		"a takedown that uses the ID again": {[]schema.Write{put, oneDelete(2), remove}, protocol.Applied},
	} {
		s := newSoloShard(t)
		s.step()
		s.submit(1, c.writes[0])
		s.until(func() bool { return len(s.answered) == 1 })
		s.submit(2, c.writes[1])
		s.until(func() bool { return len(s.answered) == 2 })
		former := s.retries[0].id
		s.restart()
		s.submitAttempt(protocol.Attempt{Number: 3, FormerID: former, Write: c.writes[2]})
		s.until(func() bool { return len(s.answered) == 3 })
		if applied := len(s.changes()) == 3; s.verdicts[3] != c.want || applied != (c.want == protocol.Applied) {
			t.Errorf("%s: the verdict is %v, want %v, and %d writes applied", name, s.verdicts[3], c.want, len(s.changes()))
		}
	}
}
