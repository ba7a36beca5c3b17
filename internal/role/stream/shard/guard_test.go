package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/test/regression"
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
		s.submitAttempt(protocol.Attempt{Number: 2, Write: wideRow(1, 1), Guard: protocol.Guard{Since: sent, GuardFlags: protocol.GuardFlags{Strict: c.strict}}})
		s.until(func() bool { return len(s.answered) == 2 })
		if s.verdicts[2] != c.want {
			t.Errorf("%s: the verdict is %v, want %v", name, s.verdicts[2], c.want)
		}
	}
}

func TestADryRunChangesNothing(t *testing.T) {
	s := newSoloShard(t)
	guard := protocol.Guard{Since: hlc.At(s.now.Wall), GuardFlags: protocol.GuardFlags{Strict: true, DryRun: true}}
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

func TestTheGuardStopsExactlyWhatWouldUndoALaterWrite(t *testing.T) {
	const call = 7
	put, remove := wideRow(1, 1), oneDelete(1)
	type step struct {
		write schema.Write
		guard protocol.Guard
	}
	first := func(w schema.Write) step { return step{w, protocol.Guard{Fingerprint: call, ResentSince: 1}} }
	other := func(w schema.Write) step { return step{write: w} }
	bulk := other(deleteRange(0, 1000, maxKeysPerWrite+1).Write)
	resent, late := protocol.Guard{Fingerprint: call, ResentSince: 1}, protocol.Guard{Since: 1, GuardFlags: protocol.GuardFlags{Late: true}}
	with := func(flags protocol.GuardFlags) protocol.Guard {
		return protocol.Guard{Fingerprint: call, ResentSince: 1, GuardFlags: flags}
	}
	future := hlc.Timestamp(1 << 62)
	for name, c := range map[string]struct {
		before []step
		last   step
		want   protocol.Verdict
	}{
		"a retry whose first attempt was lost":     {[]step{other(put)}, step{put, resent}, protocol.Applied},
		"a retry that changes nothing":             {[]step{first(put)}, step{put, resent}, protocol.Applied},
		"a retry over a later upsert":              {[]step{first(put), other(put)}, step{put, resent}, protocol.Superseded},
		"a retry of twins":                         {[]step{first(put), first(put), other(remove)}, step{put, resent}, protocol.SupersededTwins},
		"a retry with auto IDs":                    {[]step{first(put)}, step{put, with(protocol.GuardFlags{Unkeyed: true})}, protocol.Superseded},
		"a retry into a restored collection":       {nil, step{put, with(protocol.GuardFlags{Restored: true})}, protocol.Superseded},
		"a retry of any age":                       {[]step{other(remove)}, step{put, protocol.Guard{ResentSince: future, GuardFlags: protocol.GuardFlags{AnyAge: true}}}, protocol.Superseded},
		"a resent delete whose row is still gone":  {[]step{first(remove), other(remove)}, step{remove, resent}, protocol.Applied},
		"a resent delete after a bulk delete":      {[]step{first(remove), bulk, other(put)}, step{remove, resent}, protocol.Superseded},
		"a first takedown after a bulk delete":     {[]step{bulk, other(put)}, step{remove, resent}, protocol.Applied},
		"a first attempt that its retry overtook":  {[]step{first(put), other(put)}, step{put, protocol.Guard{Fingerprint: call, Since: 1}}, protocol.Superseded},
		"the same, from a call that is shown new":  {[]step{first(put), other(put)}, step{put, protocol.Guard{Fingerprint: call, Since: 1, GuardFlags: protocol.GuardFlags{New: true}}}, protocol.Applied},
		"a late upsert over a later one":           {[]step{other(put)}, step{put, late}, protocol.Superseded},
		"a late delete over a later insert":        {[]step{other(put)}, step{remove, late}, protocol.Superseded},
		"a late delete that follows other deletes": {[]step{other(remove)}, step{remove, late}, protocol.Applied},
	} {
		s := newSoloShard(t)
		s.step()
		steps := append(c.before, c.last)
		for i, x := range steps {
			s.submitAttempt(protocol.Attempt{Number: uint64(i + 1), Write: x.write, Guard: x.guard})
			s.until(func() bool { return len(s.answered) == i+1 })
		}
		if got := s.verdicts[uint64(len(steps))]; got != c.want {
			t.Errorf("%s: the verdict is %v, want %v", name, got, c.want)
		}
	}
}

// A snapshot of 624ed7e kept fingerprints among the tombstones, and had none for most calls.
func TestAnOlderSnapshotHasForgottenItsCalls(t *testing.T) {
	cut := replay(t, nil, sampleLog()).asOf(60, 60)
	encoded := codec.Marshal(cut)
	encoded = encoded[:len(encoded)-1] // That is the end of the extensions.
	for format, rest := range map[byte][]byte{callsFormat: nil, upgradeMarkFormat: {50, 1}} {
		encoded[0] = format
		if s := replay(t, append(encoded, rest...), nil); s.calls.forgotten != 0 {
			t.Errorf("after a snapshot in format %d, calls are forgotten up to %v", format, s.calls.forgotten)
		}
	}
	encoded = encoded[:len(encoded)-len(codec.Marshal(&cut.calls))-8-len(codec.Marshal(&cut.gaps))]
	encoded[0] = firstFormat
	s := replay(t, encoded, nil)
	if _, found := s.tombstones.find(schema.Key{Int: 1}.Hash(), 0); !found || s.calls.forgotten != 60 {
		t.Errorf("the tombstone is found: %v; calls are forgotten up to %v", found, s.calls.forgotten)
	}
}

// The guard is the one that a gateway gives a call that nothing dates.
func TestARetryOverAnHourAfterAForgottenTakedown(t *testing.T) {
	s := newSoloShard(t)
	for i, write := range []schema.Write{oneDelete(1), deleteRange(0, 1000, maxKeysPerWrite+1).Write} {
		s.submit(uint64(i+1), write)
		s.until(func() bool { return len(s.answered) == i+1 })
	}
	s.stepAfter(time.Hour + time.Minute)
	s.runFor(time.Second)
	guard := protocol.Guard{ResentSince: hlc.At(s.now.Wall.Add(-time.Hour)), GuardFlags: protocol.GuardFlags{AnyAge: true}}
	s.submitAttempt(protocol.Attempt{Number: 3, Write: wideRow(1, 1), Guard: guard})
	s.until(func() bool { return len(s.answered) == 3 })
	if s.verdicts[3] == protocol.Applied {
		regression.Fatalf(t, 138, "the retry brought back a row that was taken down")
	}
}

// Bug 146. A row is written after the snapshot of a delete by filter, and passes the filter.
func TestARecheckSparesNewRowsOnceItsCallHasEnded(t *testing.T) {
	all, err := filter.Parse("id >= 0", &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, ended := range []bool{false, true} {
		s := newSoloShard(t)
		apply := func(a protocol.Attempt) {
			a.Number = uint64(len(s.answered) + 1)
			s.submitAttempt(a)
			s.until(func() bool { return len(s.answered) == int(a.Number) })
			if s.verdicts[a.Number] != protocol.Applied {
				t.Fatalf("the verdict on write %d is %v", a.Number, s.verdicts[a.Number])
			}
		}
		apply(protocol.Attempt{Write: wideRow(1, 0)})
		at := s.newest
		if ended {
			apply(protocol.Attempt{Takedown: true, Guard: protocol.Guard{Fingerprint: 7}})
		}
		for range 2 { // The first recheck must not count as the end of the call.
			apply(protocol.Attempt{Write: wideRow(1, 0)})
			apply(protocol.Attempt{
				Takedown: true, Write: oneDelete(1), Condition: protocol.Condition{UnchangedSince: at, OrMatches: all},
				Guard: protocol.Guard{Since: at, Fingerprint: 7, GuardFlags: protocol.GuardFlags{Unkeyed: true}},
			})
			changes := s.changes()
			if deleted := len(changes[len(changes)-1].Deletes) > 0; deleted == ended {
				t.Errorf("the call had ended: %v; the row was deleted: %v", ended, deleted)
			}
		}
	}
}

// Bug 221.
func TestSendTimesAreComparedWhileTheLogsClockIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		deleteSent, insertSent time.Duration // ahead of the log
		want                   protocol.Verdict
	}{
		"a held insert":             {2 * time.Second, time.Second, protocol.Superseded},
		"a relisting":               {2 * time.Second, 2 * time.Second, protocol.Applied},
		"a moderator's wrong clock": {time.Hour, 0, protocol.Applied},
	} {
		s := newRecordedShard(t, nil)
		stated := func(ahead time.Duration) protocol.Guard {
			return protocol.Guard{GuardFlags: protocol.GuardFlags{Stated: hlc.At(s.now.Wall.Add(ahead))}}
		}
		s.try(oneDelete(1), stated(c.deleteSent))
		var restored memory
		err := codec.Unmarshal(codec.Marshal(s.asOf(s.newest, s.newest)), &restored)
		if err != nil || restored.tombstones.tail[0] != s.tombstones.tail[0] {
			t.Errorf("%s: a snapshot has the tombstones %v in place of %v: %v", name, restored.tombstones.tail, s.tombstones.tail, err)
		}
		if got := s.try(wideRow(1, 1), stated(c.insertSent)); got != c.want {
			t.Errorf("%s: the verdict is %v, want %v", name, got, c.want)
		}
	}
}
