package shard

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 338.
func TestAnAuditOnlyDeleteChangesNothing(t *testing.T) {
	s := newSoloShard(t)
	s.runFor(tidyEvery)
	before := s.newest
	s.submitAttempt(protocol.Attempt{Number: 1, Write: oneDelete(1), Audit: "why", Guard: protocol.Guard{GuardFlags: protocol.GuardFlags{AuditOnly: true}}})
	s.until(func() bool { return len(s.answered) == 1 })
	s.restart()
	if c := s.changes()[0]; len(c.Deletes) > 0 || !slices.Equal(c.AuditOnly, []schema.Key{{Int: 1}}) || c.Audit != "why" {
		t.Errorf("the change is %+v", c)
	}
	s.submitAttempt(protocol.Attempt{Number: 2, Write: wideRow(1, 1), Guard: protocol.Guard{Since: before, GuardFlags: protocol.GuardFlags{Strict: true}}})
	s.until(func() bool { return len(s.answered) == 2 })
	if s.verdicts[2] != protocol.Applied {
		t.Errorf("a listing that was on its way got the verdict %v", s.verdicts[2])
	}
}
