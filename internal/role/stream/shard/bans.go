package shard

import (
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Every replica keeps all its shard's bans in memory, so that an election builds nothing. A snapshot holds only the last of them.
// It drops only sealed writes, and a seal stores their bans in the ledger, so a replica that has skipped some loads them from there.

// LoadBans starts to read a shard's part of the ledger of bans, and returns at once. A later event must call done, with a set
// that was read after the call and that has the expected records. A further call may cancel this one.
type LoadBans func(expected []ban.Record, done func(*ban.Set))

// heldBans is what a replica knows of its shard's bans.
type heldBans struct {
	set ban.Set
	// incomplete says that set may lack sealed records. It still has those of every write in the segment.
	incomplete bool
	expected   []ban.Record // some of those that it lacks
	// skips counts the times that the set has become incomplete, and requested is that count at the last call of LoadBans.
	skips, requested int
}

// banMark says that the log gained records at some time.
type banMark struct {
	time hlc.Timestamp
	// last has one of them, or none if they are unknown. A ledger that lacks it has been rolled back, or has lost a file.
	last []ban.Record
}

// banMarks has a mark for each write with bans that a snapshot may yet end at, and the one before those, by rising time.
type banMarks []banMark

func (m banMarks) newest() banMark {
	if len(m) == 0 {
		return banMark{}
	}
	return m[len(m)-1]
}

func (m banMarks) asOf(t hlc.Timestamp) banMarks {
	n, _ := slices.BinarySearchFunc(m, t, func(x banMark, t hlc.Timestamp) int { return after(x.time, t) })
	return m[:n]
}

// trim drops the marks that no snapshot from t on needs.
func (m banMarks) trim(t hlc.Timestamp) banMarks {
	return slices.Delete(m, 0, max(len(m.asOf(t))-1, 0))
}

// Encode implements codec.Encoder. It writes only the newest mark.
func (m *banMarks) Encode(w *codec.Writer) {
	w.Uint64(uint64(m.newest().time))
	ban.Encode(w, m.newest().last)
}

// Decode implements codec.Decoder.
func (m *banMarks) Decode(r *codec.Reader) { *m = banMarks{{hlc.Timestamp(r.Uint64()), ban.Decode(r)}} }

// applyBans takes the next write in the log.
func (s *state) applyBans(c *growing.Change) {
	if len(c.Bans) > 0 {
		s.bans.set.Add(c.Bans...)
		s.banMarks = append(s.banMarks, banMark{c.Time, []ban.Record{c.Bans[len(c.Bans)-1]}})
	}
}

// reloadBans starts the set again, because the replica has skipped sealed writes that may have had bans.
func (s *state) reloadBans(expected []ban.Record) {
	s.bans.set, s.bans.incomplete, s.bans.expected = ban.Set{}, true, expected
	s.bans.skips++
	s.bans.set.Add(growing.Bans(s.segment.Since(0))...)
}

// skipBansThrough takes the entry at t of a forced log, which may lack the sealed writes up to floor.
// Any marks up to there may be of writes that the old log never committed, and that are therefore never sealed.
func (s *state) skipBansThrough(floor, t hlc.Timestamp) {
	for i := range s.banMarks.asOf(floor) {
		s.banMarks[i].last = nil
	}
	if s.banMarks.newest().time < t {
		s.banMarks = append(s.banMarks, banMark{time: t})
	}
	s.reloadBans(nil)
}

// BannedUnconfirmed returns the banned keys among the rows that an order to force would commit. A deposed leader may have proposed
// those rows without knowing of the bans, so the order must delete them. Sealed is the ledger's set, or nil if it cannot be read.
func (r *Replica) BannedUnconfirmed(order *protocol.Force, sealed *ban.Set) ([]schema.Key, error) {
	replay := state{stagedKeys: slices.Clone(r.stagedKeys)}
	if r.staged != nil {
		replay.staged = new(strings.Builder)
		replay.staged.WriteString(r.staged.String())
	}
	var unsealed ban.Set
	unsealed.Add(order.Bans...)
	var keys []schema.Key
	commit := r.Log.Report().Commit
	for _, held := range r.Log.Unapplied() {
		if len(held.Data) == 0 {
			continue
		}
		var e entry
		r.must(held.Index, codec.Unmarshal(held.Data, &e))
		r.must(held.Index, replay.unstage(&e))
		for i := range e.writes {
			unsealed.Add(e.writes[i].Bans...)
			if held.Index > commit {
				keys = append(keys, e.writes[i].Rows.Keys...)
			}
		}
	}
	if len(keys) > 0 && sealed == nil {
		return nil, failure.Unavailable.Errorf("%s has unconfirmed rows, and cannot read the bans that they must be checked against", r.Self)
	}
	bans := ban.Union{sealed, &r.bans.set, &unsealed}
	return slices.DeleteFunc(keys, func(key schema.Key) bool { return !bans.Banned(key) }), nil
}

// requestBans asks for the sealed records, if the set lacks some and they have not been asked for.
func (r *Replica) requestBans() {
	if r.bans.requested == r.bans.skips {
		return
	}
	request := r.bans.skips
	r.bans.requested = request
	r.LoadBans(r.bans.expected, func(sealed *ban.Set) {
		if r.bans.skips == request {
			sealed.Merge(&r.bans.set)
			r.bans.set, r.bans.incomplete = *sealed, false
		}
	})
}

// BanRepair describes a ledger that may have lost records.
type BanRepair struct {
	Stored *ban.Set
	Sealed hlc.Timestamp // the ledger has been given every record up to this time
	// Short says that it has fewer records than its tallies, and Uncounted that it has no tally.
	Short, Uncounted bool
	// Note is for the bans whose own the replica no longer has.
	Note ban.Note
}

// LostBans returns the sealed records that the replica knows of and the ledger lacks.
func (r *Replica) LostBans(ledger BanRepair) []ban.Record {
	var unsealed, found ban.Set
	unsealed.Add(growing.Bans(r.segment.Since(ledger.Sealed))...)
	candidates := growing.Bans(r.segment.Since(0)) // These come first, since they have their notes.
	for _, x := range r.bans.expected {
		// Its absence may be all that shows a rollback. So it stays absent unless the tallies show the
		// loss too, or an operator has given the lost records up, by deleting the tallies and repeating this one.
		repeated := slices.ContainsFunc(candidates, func(y ban.Record) bool { return y.Key == x.Key })
		if r.bans.incomplete && (ledger.Short || ledger.Uncounted && repeated) {
			candidates = append(candidates, x)
		}
	}
	var lost []ban.Record
	consider := func(x ban.Record) {
		if !ledger.Stored.Has(x) && !unsealed.Has(x) && !found.Has(x) {
			found.Add(x)
			lost = append(lost, x)
		}
	}
	for _, x := range candidates {
		consider(x)
	}
	ofLift := ledger.Note
	ofLift.Root, ofLift.Collection = "", ""
	for x := range r.bans.set.All() {
		x.Note = &ledger.Note
		if x.Lifted {
			x.Note = &ofLift
		}
		consider(x)
	}
	return lost
}

// Bans returns how many keys the replica knows to have ever been banned, and whether it knows of all.
// Until it does, it takes no inserts as a leader.
func (r *Replica) Bans() (keys int, complete bool) { return r.bans.set.Keys(), !r.bans.incomplete }

// BanRecords returns how many different bans and lifts the replica knows of, sealed or not, and their checksum.
func (r *Replica) BanRecords() (int, ban.Checksum) { return r.bans.set.Len(), r.bans.set.Checksum() }
