package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// An insert with auto IDs and its retry have different keys, so only the fingerprint shows that they are one call.
func TestARetryThatSharesAnEntryWithItsFirstAttemptIsStopped(t *testing.T) {
	s := newSoloShard(t)
	s.runFor(tidyEvery)
	guard := protocol.Guard{ResentSince: s.newest, Fingerprint: 77, GuardFlags: protocol.GuardFlags{Unkeyed: true}}
	s.submitAttempt(protocol.Attempt{Number: 1, Write: wideRow(1, 1), Guard: guard})
	s.submitAttempt(protocol.Attempt{Number: 2, Write: wideRow(2, 1), Guard: guard})
	s.until(func() bool { return len(s.answered) == 2 })
	if s.verdicts[1] != protocol.Applied || s.verdicts[2] != protocol.Superseded {
		t.Errorf("the verdicts are %v, and the log has %d writes", s.verdicts, len(s.changes()))
	}
}
