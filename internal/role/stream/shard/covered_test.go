package shard

import (
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 195. In each story, "A" is the attempt's first snapshot, "b" and "e" are the first snapshot and the end of an identical call,
// "B" and "E" those of another, and "?" the end of one that does not say when it began. "+" writes the row, and "-" deletes it.
// The attempt then tries to delete the row.
func TestADeleteByFilterSkipsWhatAnIdenticalCallCovers(t *testing.T) {
	all, err := filter.Parse("id >= 0", &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	const owed, covered, stopped = "owed", "covered", "stopped"
	for story, want := range map[string]string{
		"+ A +":               owed,
		"+ A b - e +":         covered,
		"A b e +":             covered,
		"+ b A - e +":         covered, // The retry overtook the attempt's first snapshot.
		"b e A +":             covered,
		"b + A - e +":         covered,
		"b + A e":             owed, // The other call did not see the row.
		"b + A + e +":         owed,
		"b e + A":             owed,
		"b + A B - E + e":     covered,
		"b A B E + restore e": covered,
		"b B + A E e":         owed,
		"A b e ? +":           covered,
		"+ A ? +":             stopped,
		"b + A e trim":        stopped,
		"+ A b - e trim +":    covered,
	} {
		s := newSoloShard(t)
		submit := func(a protocol.Attempt) protocol.Verdict {
			a.Number = uint64(len(s.answered) + 1)
			s.submitAttempt(a)
			s.until(func() bool { return len(s.answered) == int(a.Number) })
			return s.verdicts[a.Number]
		}
		snapshots := map[string]hlc.Timestamp{}
		for event := range strings.FieldsSeq(story) {
			switch event {
			case "+":
				submit(protocol.Attempt{Write: wideRow(1, 0)})
			case "-":
				submit(protocol.Attempt{Takedown: true, Write: oneDelete(1)})
			case "A", "b", "B":
				submit(protocol.Attempt{Write: wideRow(2, 0)})
				snapshots[event] = s.newest
			case "e", "E", "?":
				began := snapshots[map[string]string{"e": "b", "E": "B"}[event]]
				submit(protocol.Attempt{Takedown: true, Guard: protocol.Guard{Fingerprint: 7, GuardFlags: protocol.GuardFlags{Began: began}}})
			case "trim":
				s.segment.Trim(s.newest)
			case "restore":
				if err := codec.Unmarshal(codec.Marshal(&s.calls), &s.calls); err != nil {
					t.Fatal(err)
				}
			}
		}
		guard := protocol.Guard{Fingerprint: 7, GuardFlags: protocol.GuardFlags{Unkeyed: true, Began: snapshots["A"]}}
		ask := guard
		ask.Since, ask.DryRun = s.newest, true
		got := stopped
		if submit(protocol.Attempt{Takedown: true, Guard: ask}) == protocol.Applied {
			submit(protocol.Attempt{Takedown: true, Write: oneDelete(1), Guard: guard, Condition: protocol.Condition{UnchangedSince: s.newest, OrMatches: all}})
			changes := s.changes()
			got = covered
			if slices.Contains(changes[len(changes)-1].Deletes, schema.Key{Int: 1}) {
				got = owed
			}
		}
		if got != want {
			t.Errorf("%s: the outcome is %q, and should be %q", story, got, want)
		}
	}
}
