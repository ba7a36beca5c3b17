package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
)

func TestAnInsertThatWaitedForALeaderMayRaceADelete(t *testing.T) {
	for name, c := range map[string]struct {
		deleteSent time.Duration // after the insert was
		lag        time.Duration // of the insert behind the delete, at the new leader
		strict     bool
		want       protocol.Verdict
	}{
		"sent together":           {10 * time.Millisecond, 0, false, protocol.Applied},
		"the delete is later":     {500 * time.Millisecond, 0, false, protocol.Superseded},
		"the insert is held up":   {10 * time.Millisecond, time.Second, false, protocol.Superseded},
		"the insert may be stale": {10 * time.Millisecond, 0, true, protocol.Superseded},
	} {
		s := newSoloShard(t)
		sent := hlc.At(s.now.Wall)
		s.runFor(time.Second)
		s.restart()
		s.submitAttempt(protocol.Attempt{Number: 1, Write: oneDelete(1), Sent: sent.Add(c.deleteSent)})
		s.runFor(c.lag)
		s.submitAttempt(protocol.Attempt{Number: 2, Write: wideRow(1, 1), Guard: protocol.Guard{Since: sent, Strict: c.strict}})
		s.until(func() bool { return len(s.answered) == 2 })
		if s.verdicts[2] != c.want {
			t.Errorf("%s: the verdict is %v, want %v", name, s.verdicts[2], c.want)
		}
	}
}

func TestADryRunChangesNothing(t *testing.T) {
	s := newSoloShard(t)
	guard := protocol.Guard{Since: hlc.At(s.now.Wall), Strict: true, DryRun: true}
	s.step()
	s.submit(1, oneDelete(1))
	s.submitAttempt(protocol.Attempt{Number: 2, Write: oneDelete(1), Guard: guard})
	s.submitAttempt(protocol.Attempt{Number: 3, Write: oneDelete(2), Guard: guard})
	s.until(func() bool { return len(s.answered) == 3 })
	if s.verdicts[2] != protocol.Superseded || s.verdicts[3] != protocol.Applied || len(s.changes()) != 1 {
		t.Errorf("the verdicts are %v, and %d writes applied", s.verdicts, len(s.changes()))
	}
}

func TestAnElectionDoesNotLetAnInsertUndoAnEarlierTakedown(t *testing.T) {
	s := newSoloShard(t)
	sent := hlc.At(s.now.Wall)
	s.runFor(50 * time.Millisecond)
	s.submit(1, oneDelete(1))
	s.until(func() bool { return len(s.answered) == 1 })
	s.runFor(4 * time.Second)
	s.restart()
	s.submitAttempt(protocol.Attempt{Number: 2, Write: wideRow(1, 1), Guard: protocol.Guard{Since: sent}})
	s.until(func() bool { return len(s.answered) == 2 })
	if s.verdicts[1] != protocol.Applied || s.verdicts[2] != protocol.Superseded {
		t.Errorf("the delete's verdict is %v and the insert's is %v", s.verdicts[1], s.verdicts[2])
	}
}
