package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// restartWithClockMoved restarts the replica, and runs it until it has forgotten what seems to have expired.
func (s *soloShard) restartWithClockMoved(d time.Duration) {
	s.now.Wall = s.now.Wall.Add(d)
	s.restart()
	s.runFor(2 * tidyEvery)
}

func (s *soloShard) verdictOf(attempt protocol.Attempt) protocol.Verdict {
	answered := len(s.answered)
	s.Request(s.now, "gateway", &protocol.Request{Holder: 1, Attempts: []protocol.Attempt{attempt}})
	s.until(func() bool { return len(s.answered) > answered })
	return s.verdicts[attempt.Number]
}

// A key is deleted, and the log's clock is then put two minutes forward by a restart.
func TestALeapAcrossARestartDoesNotHideADelete(t *testing.T) {
	for name, c := range map[string]struct {
		age          time.Duration
		watchedLeap  bool
		sendTimeOnly bool
		want         protocol.Verdict
	}{
		"an insert from before the restart":  {10 * time.Second, false, false, protocol.Superseded},
		"the same, dated by its send time":   {10 * time.Second, false, true, protocol.Superseded},
		"an insert from after the restart":   {time.Second, false, false, protocol.Applied},
		"the gateway saw that time did pass": {10 * time.Second, true, false, protocol.Applied},
	} {
		s := newSoloShard(t)
		s.verdictOf(protocol.Attempt{Number: 1, ID: [16]byte{1}, Expiry: hlc.At(s.now.Wall.Add(time.Minute)), Write: oneDelete(1)})
		before := s.newest
		s.restartWithClockMoved(2 * time.Minute)
		now := hlc.At(s.now.Wall)
		insert := protocol.Attempt{Number: 2, ID: [16]byte{2}, Expiry: now.Add(time.Minute), Write: wideRow(1, 1), Guard: protocol.Guard{Watched: now}}
		if c.watchedLeap {
			insert.Guard.Watched = before
		}
		if c.sendTimeOnly {
			insert.Sent = now.Add(-c.age)
		} else {
			insert.Guard.Since = now.Add(-c.age)
		}
		if got := s.verdictOf(insert); got != c.want {
			t.Errorf("%s: the verdict is %v, want %v", name, got, c.want)
		}
	}
}

func TestALeapAcrossARestartDoesNotExpireAnID(t *testing.T) {
	s := newSoloShard(t)
	for range 2 {
		s.verdictOf(protocol.Attempt{Number: 1, ID: [16]byte{1}, Expiry: hlc.At(s.now.Wall.Add(time.Minute)), Write: oneDelete(1)})
		s.restartWithClockMoved(2 * time.Minute)
	}
	if n := len(s.changes()); n != 1 {
		t.Errorf("the write applied %d times", n)
	}
}

// The clocks go back so far that the mark of forgotten IDs must be set aside, or no new ID would work.
func TestAForgottenIDDoesNotApplyAgainWhenTheClocksGoBack(t *testing.T) {
	s := newSoloShard(t)
	attempt := func(id byte, life time.Duration) protocol.Attempt {
		return protocol.Attempt{Number: 1, ID: [16]byte{id}, ClientExpiry: true, Expiry: hlc.At(s.now.Wall.Add(life)), Write: oneDelete(1)}
	}
	old := attempt(1, time.Second)
	s.verdictOf(old)
	s.verdictOf(attempt(2, 20*time.Second))
	s.runFor(22 * time.Second)
	s.now.Wall = old.Expiry.Time().Add(-maxRetryLife)
	s.runFor(2 * tidyEvery)
	if got := s.verdictOf(old); got != protocol.Expired {
		t.Errorf("the verdict on the forgotten ID is %v", got)
	}
	if got := s.verdictOf(attempt(3, time.Minute)); got != protocol.Applied {
		t.Errorf("the verdict on a new ID is %v", got)
	}
}

// Bug 493: by then the table of calls has forgotten the ID too.
func TestTheRecordStopsAForgottenIDWhenTheClocksGoBack(t *testing.T) {
	s := newRecordedShard(t, nil)
	verdictOf := func(id byte, expiry time.Time) protocol.Verdict {
		number := uint64(len(s.answered) + 1)
		s.Request(s.now, "gateway", &protocol.Request{Holder: 1, Attempts: []protocol.Attempt{{
			Number: number, ID: [16]byte{15: id}, ClientExpiry: true, Expiry: hlc.At(expiry), Write: wideRow(1, 1), Guard: protocol.Guard{Fingerprint: uint64(id)},
		}}})
		return s.await(number)
	}
	expiry := s.now.Wall.Add(time.Second)
	verdictOf(1, expiry)
	verdictOf(2, expiry.Add(20*time.Second))
	s.seal(true)
	s.wait(365 * 24 * time.Hour)
	s.runFor(2 * time.Minute)
	if _, found := s.calls.find(hashID([16]byte{15: 1}), 0); found {
		t.Fatal("the table still has the ID")
	}
	s.now.Wall = expiry.Add(-maxRetryLife)
	s.runFor(2 * tidyEvery)
	if got := verdictOf(1, expiry); got != protocol.Expired {
		t.Errorf("the verdict on the forgotten ID is %v", got)
	}
	if got := verdictOf(3, expiry); got != protocol.Applied {
		t.Errorf("the verdict on a new ID is %v", got)
	}
}

func TestGapsAreBoundedAndOutliveASnapshot(t *testing.T) {
	start := hlc.At(time.Unix(1e9, 0))
	m := memory{newest: start}
	for range 2 * maxGaps {
		m.noteGap(m.newest.Add(time.Minute))
		m.newest = m.newest.Add(time.Minute + time.Second)
	}
	var restored memory
	if err := codec.Unmarshal(codec.Marshal(m.asOf(0, m.newest)), &restored); err != nil || !slices.Equal(restored.gaps, m.gaps) {
		t.Fatalf("the snapshot has the gaps %v: %v", restored.gaps, err)
	}
	if got := m.gaps.rewind(m.newest.Add(-2*maxGaps*time.Second), hlc.Max); len(m.gaps) > maxGaps || got > start {
		t.Errorf("with %d gaps, a call as old as the log is dated %v after its start", len(m.gaps), got.Time().Sub(start.Time()))
	}
}
