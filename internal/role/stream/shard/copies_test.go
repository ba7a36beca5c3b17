package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 807. Every attempt is marked New, as one is that has passed its challenge.
func TestACopyOfAnAttemptIsRefusedOnlyIfItWouldDoHarm(t *testing.T) {
	type step struct {
		write   schema.Write
		call    uint64
		sending uint32
	}
	list, relist, edit, takeDown := step{wideRow(1, 1), 7, 1}, step{wideRow(1, 1), 7, 2}, step{wideRow(1, 2), 8, 3}, step{oneDelete(1), 9, 4}
	for name, c := range map[string]struct {
		history []step
		unkeyed bool
		want    protocol.Verdict // of the last
	}{
		"nothing has changed":                {[]step{list, list}, false, protocol.Applied},
		"after a takedown":                   {[]step{list, takeDown, list}, false, protocol.Copied},
		"after an edit":                      {[]step{list, edit, list}, false, protocol.Copied},
		"a delete after a relisting":         {[]step{takeDown, list, takeDown}, false, protocol.Copied},
		"a relisting":                        {[]step{list, takeDown, relist}, false, protocol.Applied},
		"the row is listed again as it was":  {[]step{list, takeDown, relist, list}, false, protocol.Applied},
		"after a relisting and its takedown": {[]step{list, takeDown, relist, {oneDelete(1), 9, 5}, list}, false, protocol.Copied},
		"another write sent at that time":    {[]step{list, takeDown, {wideRow(1, 2), 8, 1}}, false, protocol.Applied},
		"auto IDs":                           {[]step{list, {wideRow(2, 1), 7, 1}}, true, protocol.Copied},
		"auto IDs in a new call":             {[]step{list, {wideRow(2, 1), 7, 2}}, true, protocol.Applied},
	} {
		for _, between := range []string{"no commit", "a commit", "a restart"} {
			s := newSoloShard(t)
			for i, x := range c.history {
				flags := protocol.GuardFlags{New: true, Sending: x.sending, Unkeyed: c.unkeyed}
				s.submitAttempt(protocol.Attempt{Number: uint64(i + 1), Write: x.write, Guard: protocol.Guard{Fingerprint: x.call, GuardFlags: flags}})
				last := i == len(c.history)-1
				if between != "no commit" || last {
					s.until(func() bool { return len(s.answered) == i+1 })
				}
				if between == "a restart" && !last {
					s.restart()
				}
			}
			got := s.verdicts[uint64(len(c.history))]
			if got != c.want {
				t.Errorf("%s, with %s between writes: the verdict is %v, want %v", name, between, got, c.want)
			}
		}
	}
}

// BenchmarkCopyCheck times what a new write with a send time adds on a leader whose tables are full: the check, and the record.
func BenchmarkCopyCheck(b *testing.B) {
	l := &leader{Replica: new(Replica)}
	check := lateCheck{leader: l, entry: new(entry)}
	var w write
	next := func() {
		w.Time++
		w.fingerprint, w.sending = uint64(w.Time), uint32(w.Time)
	}
	for range maxGenerations * generationSize {
		next()
		l.record(&w)
	}
	l.sendings.forgotten = w.Time - sendingGenerations*generationSize
	forgotten := l.sendings.forgotten
	var a protocol.Attempt
	for b.Loop() {
		next()
		a.Guard.Fingerprint, a.Guard.Sending = w.fingerprint, w.sending
		l.sendings.forgotten = forgotten // The calls stand still, so the same ones must be searched.
		if check.isHarmfulCopy(&a) {
			b.Fatal("a new write was taken for a copy")
		}
		l.recordSending(&w)
	}
}
