package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

func TestAnImportSkipsAKeyWhoseLastChangeIsALaterTakedown(t *testing.T) {
	const asOf = 20
	key := schema.Key{Int: 1}
	put := func(at hlc.Timestamp) (w write) {
		w.Time = at
		w.Rows.Append(schema.Row{Key: key, Vector: []float32{1}})
		return w
	}
	remove := func(at hlc.Timestamp, cause schema.DeleteCause) write {
		return write{Change: growing.Change{Time: at, Write: schema.Write{Deletes: []schema.Key{key}}, Cause: cause}}
	}
	recorded := func(past lastwrite.KeyPast, through hlc.Timestamp) *lastwrite.Answer {
		read := lastwrite.Coverage{Read: true, Through: through}
		return &lastwrite.Answer{Keys: []lastwrite.KeyPast{past}, OfDeletesAndCalls: read, OfWritten: read}
	}
	withGap, withoutWrites := recorded(lastwrite.KeyPast{}, 50), recorded(lastwrite.KeyPast{Deleted: 30}, 50)
	withGap.PastDeletesLost, withoutWrites.OfWritten = asOf+1, lastwrite.Coverage{}
	for name, c := range map[string]struct {
		committed, pending []write
		forgotten          hlc.Timestamp
		past               *lastwrite.Answer
		verdict            protocol.Verdict
		skipped            bool
	}{
		"an earlier takedown":       {committed: []write{remove(asOf, schema.Takedown)}},
		"a later takedown":          {committed: []write{remove(30, schema.Takedown)}, skipped: true},
		"an uncommitted filter":     {pending: []write{remove(70, schema.ByFilter)}, skipped: true},
		"an expiry":                 {committed: []write{remove(30, schema.Expiry)}},
		"an uncommitted truncate":   {pending: []write{remove(70, schema.Truncate)}},
		"a takedown after expiry":   {committed: []write{remove(30, schema.Expiry), remove(31, schema.Takedown)}, skipped: true},
		"an uncommitted relisting":  {committed: []write{remove(30, schema.Takedown)}, pending: []write{put(70)}},
		"a second takedown":         {committed: []write{remove(30, schema.Takedown), put(31)}, pending: []write{remove(70, schema.Takedown)}, skipped: true},
		"an unread record":          {forgotten: 50, verdict: protocol.Busy},
		"a record that falls short": {forgotten: 50, past: recorded(lastwrite.KeyPast{}, 40), verdict: protocol.Busy},
		"a record with a gap":       {forgotten: 50, past: withGap, verdict: protocol.Superseded},
		"unread relistings":         {forgotten: 50, past: withoutWrites, verdict: protocol.Busy},
		"a recorded takedown":       {forgotten: 50, past: recorded(lastwrite.KeyPast{Deleted: 30, Written: 25}, 50), skipped: true},
		"a recorded relisting":      {forgotten: 50, past: recorded(lastwrite.KeyPast{Deleted: 30, Written: 35}, 50)},
		"a recorded truncate":       {forgotten: 50, past: recorded(lastwrite.KeyPast{Deleted: 30, Cleared: true}, 50)},
		"a takedown since the lookup": {
			forgotten: 50, past: recorded(lastwrite.KeyPast{Deleted: 30, Cleared: true}, 50), pending: []write{remove(70, schema.Takedown)}, skipped: true,
		},
	} {
		l := &leader{Replica: &Replica{state: *replay(t, nil, []entry{{time: 60, writes: c.committed}})}}
		if c.forgotten != 0 {
			l.recentWrites.forgetAll(c.forgotten)
		}
		check := lateCheck{leader: l, entry: &entry{time: 80, writes: c.pending}, past: c.past}
		batch := &protocol.Attempt{Write: put(0).Write}
		batch.Guard.AsOf = asOf
		verdict := check.judgeImport(batch)
		if verdict != c.verdict || (len(check.leftOut) == 1) != c.skipped || check.needs.any != (verdict == protocol.Busy) {
			t.Errorf("%s: the verdict is %v, %v is left out, and the record is needed for %+v", name, verdict, check.leftOut, check.needs)
		}
	}
}

func TestADryRunOfACopyListsAKeyThatWasWrittenSince(t *testing.T) {
	const asOf = 20
	put := func(at hlc.Timestamp) (w write) {
		w.Time = at
		w.Rows.Append(schema.Row{Key: schema.Key{Int: 1}, Vector: []float32{1}})
		return w
	}
	recorded := func(written, lost hlc.Timestamp) *lastwrite.Answer {
		read := lastwrite.Coverage{Read: true, Lost: lost, Through: 50}
		return &lastwrite.Answer{Keys: []lastwrite.KeyPast{{Deleted: 40, Cleared: true, Written: written}}, OfDeletesAndCalls: read, OfWritten: read}
	}
	withoutWrites := recorded(0, 0)
	withoutWrites.OfWritten = lastwrite.Coverage{}
	for name, c := range map[string]struct {
		committed []write
		past      *lastwrite.Answer
		verdict   protocol.Verdict
		listed    bool
	}{
		"an earlier write":         {committed: []write{put(asOf)}},
		"a later write":            {committed: []write{put(30)}, listed: true},
		"an earlier write, purged": {past: recorded(asOf, 0)},
		"a later write, purged":    {past: recorded(30, 0), listed: true},
		"a gap in the record":      {past: recorded(0, 30), listed: true},
		"unread writes":            {past: withoutWrites, verdict: protocol.Busy},
	} {
		l := &leader{Replica: &Replica{state: *replay(t, nil, []entry{{time: 60, writes: c.committed}})}}
		if c.past != nil {
			l.recentWrites.forgetAll(50)
		}
		check := lateCheck{leader: l, entry: &entry{time: 80}, past: c.past}
		ask := &protocol.Attempt{Write: schema.Write{Deletes: put(0).Rows.Keys}}
		ask.Guard.AsOf, ask.Guard.OfCopy, ask.Guard.DryRun = asOf, true, true
		verdict := check.judgeImport(ask)
		if verdict != c.verdict || (len(check.leftOut) == 1) != c.listed || check.needs.written != (verdict == protocol.Busy) {
			t.Errorf("%s: the verdict is %v, %v is listed, and the record is needed for %+v", name, verdict, check.leftOut, check.needs)
		}
	}
}

func TestABatchWithAutoIDsIsSkippedWholeAndUnrecorded(t *testing.T) {
	batch := &protocol.Attempt{}
	batch.Guard.AsOf, batch.Guard.Unkeyed = 1, true
	for key := range int64(3) {
		batch.Write.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: []float32{1}})
	}
	w := write{fingerprint: 7, skipped: []schema.Key{{Int: 1}}}
	w.Write = without(batch.Write, w.skipped)
	new(lateCheck).trimImport(&w, batch)
	if w.Rows.Len() != 0 || len(w.skipped) != 3 || w.fingerprint != 0 {
		t.Errorf("the write has %d rows, skips %v, and records the call %d", w.Rows.Len(), w.skipped, w.fingerprint)
	}
}
