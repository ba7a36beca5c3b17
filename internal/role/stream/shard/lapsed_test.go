package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// Bug 858.
func TestALapsedInsertRacesOnlyUnacknowledgedDeletes(t *testing.T) {
	for name, c := range map[string]struct {
		acknowledged []int64 // the keys whose deletes were acknowledged after the insert was sent
		fed          bool    // the insert's gateway had confirmed those
		age          time.Duration
		want         protocol.Verdict
	}{
		"a race":                 {want: protocol.Applied},
		"beside another key's":   {acknowledged: []int64{8}, fed: true, want: protocol.Applied},
		"too old for a race":     {age: 2 * raceWindow, want: protocol.Superseded},
		"after one it missed":    {acknowledged: []int64{7}, want: protocol.Superseded},
		"after one it confirmed": {acknowledged: []int64{7}, fed: true, want: protocol.Superseded},
	} {
		s := newSoloShard(t)
		s.runFor(time.Second)
		s.verdictOf(protocol.Attempt{Number: 1, Write: wideRow(7, 1)})
		s.runFor(10 * time.Millisecond)
		guard := protocol.Guard{Since: hlc.At(s.now.Wall.Add(-c.age - time.Millisecond)), GuardFlags: protocol.GuardFlags{Lapsed: true}}
		for _, key := range c.acknowledged {
			s.submitFrom(2, protocol.Attempt{Number: 102, Write: oneDelete(key), Takedown: true})
			s.until(func() bool { return len(s.answered) == 2 })
			if missed := &s.leader.gateways[0].missed; *missed <= guard.Since {
				t.Errorf("%s: the leader has not noted that a gateway missed the delete", name)
			} else if c.fed {
				*missed = 0
			}
		}
		s.submitFrom(2, protocol.Attempt{Number: 103, Write: oneDelete(7), Takedown: true})
		s.submitFrom(1, protocol.Attempt{Number: 104, Write: wideRow(7, 1), Guard: guard})
		s.until(func() bool { return len(s.answered) == 3+len(c.acknowledged) })
		if got := s.verdicts[104]; got != c.want {
			t.Errorf("%s: the verdict is %v, want %v", name, got, c.want)
		}
	}
}

// A gateway that stalls after it has passed an insert on cannot mark it as Lapsed.
func TestAnInsertThatStalledInARevokedGatewayUndoesNoAcknowledgedDelete(t *testing.T) {
	for revoked, want := range map[protocol.Holder]protocol.Verdict{1: protocol.Superseded, 3: protocol.Applied} {
		s := newSoloShard(t)
		s.runFor(time.Second)
		s.verdictOf(protocol.Attempt{Number: 1, Write: wideRow(7, 1)})
		s.runFor(10 * time.Millisecond)
		guard := protocol.Guard{Since: hlc.At(s.now.Wall.Add(-time.Millisecond))}
		s.submitFrom(2, protocol.Attempt{Number: 2, Write: oneDelete(7), Takedown: true})
		s.until(func() bool { return len(s.answered) == 2 })
		s.revocations = append(s.revocations, revocation{revoked, s.newest})
		s.runFor(raceWindow / 2)
		s.submitFrom(1, protocol.Attempt{Number: 3, Write: wideRow(7, 1), Guard: guard})
		s.until(func() bool { return len(s.answered) == 3 })
		if got := s.verdicts[3]; got != want {
			t.Errorf("with gateway %d revoked, the verdict is %v, want %v", revoked, got, want)
		}
	}
}
