package shard

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

func banOf(number uint64, w schema.Write) protocol.Attempt {
	order := ban.Order{ID: ban.ID(number)}
	return protocol.Attempt{Number: number, Takedown: true, Write: w, Bans: order.Records(w.Deletes), BanMode: protocol.DeleteBanned}
}

func TestABanOvertakesAStagedInsert(t *testing.T) {
	for mode, want := range map[protocol.BanMode][]schema.Key{protocol.RefuseBanned: nil, protocol.SkipBanned: {{Int: 2}}} {
		s := newSoloShard(t)
		w := wideRow(1, 12<<20)
		w.Rows.Append(schema.Row{Key: schema.Key{Int: 2}, Vector: []float32{1}})
		s.submitAttempt(protocol.Attempt{Number: 1, Write: w, BanMode: mode})
		s.until(s.Staging)
		s.submitAttempt(banOf(2, oneDelete(1)))
		s.until(func() bool { return len(s.answered) == 2 })
		var written []schema.Key
		for _, c := range s.changes() {
			written = append(written, c.Rows.Keys...)
		}
		if !slices.Equal(written, want) || (s.verdicts[1] == protocol.Banned) != (want == nil) || s.Staging() {
			t.Errorf("mode %d wrote %v, with the verdicts %v", mode, written, s.verdicts)
		}
	}
}

func TestASnapshotHoldsOnlyTheLastBan(t *testing.T) {
	s := newSoloShard(t)
	many := banOf(1, deleteRange(0, 0, 5000).Write)
	s.submitAttempt(many)
	s.until(func() bool { return len(s.answered) == 1 })
	cut := s.asOf(s.newest, s.newest)
	snapshot := codec.Marshal(cut)
	cut.banMarks = nil
	if extra := len(snapshot) - len(codec.Marshal(cut)); extra > 64 {
		t.Errorf("the bans add %d bytes to the snapshot", extra)
	}
	if fresh := replay(t, snapshot, nil); !fresh.bans.incomplete || fresh.bans.expected[0].Key != many.Bans[4999].Key {
		t.Errorf("a replica that starts from the snapshot has %+v", fresh.bans)
	}
	if err := s.restore(snapshot); err != nil || s.bans.incomplete || s.bans.set.Keys() != 5000 {
		t.Errorf("a replica that had every ban keeps %d, with the error %v", s.bans.set.Keys(), err)
	}
}

func TestForcingALogDeletesItsUnconfirmedRowsThatAreBanned(t *testing.T) {
	s := newSoloShard(t)
	s.runFor(tidyEvery)
	s.stalled = true
	for key := range int64(3) {
		s.submit(uint64(key+1), wideRow(key, 1))
	}
	s.runFor(5 * roundEvery)
	var sealed ban.Set
	sealed.Add(banOf(1, oneDelete(0)).Bans...)
	order := &protocol.Force{Bans: banOf(2, oneDelete(2)).Bans}
	if keys, err := s.BannedUnconfirmed(order, &sealed); err != nil || !slices.Equal(keys, []schema.Key{{Int: 0}, {Int: 2}}) {
		t.Errorf("the banned keys are %v, with the error %v", keys, err)
	}
	if _, err := s.BannedUnconfirmed(order, nil); err == nil {
		t.Error("the rows passed although the ledger could not be read")
	}
}
