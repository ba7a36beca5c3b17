package shard

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// numberedShard gives each attempt its own number and ID.
type numberedShard struct {
	*soloShard
	sent uint64
}

func (s *numberedShard) send(a protocol.Attempt) uint64 {
	s.sent++
	a.Number, a.Expiry = s.sent, hlc.At(s.now.Wall.Add(briefRetryLife))
	binary.LittleEndian.PutUint64(a.ID[:], s.sent)
	s.Request(s.now, "gateway", &protocol.Request{Holder: 1, Attempts: []protocol.Attempt{a}})
	return s.sent
}

// drain returns how many rounds it takes to answer every attempt.
func (s *numberedShard) drain() (rounds int) {
	s.until(func() bool {
		rounds++
		return len(s.answered) == int(s.sent)
	})
	return rounds
}

func rowsFrom(first, n int64) (w schema.Write) {
	for key := range n {
		w.Rows.Append(schema.Row{Key: schema.Key{Int: first + key}, Vector: []float32{1}})
	}
	return w
}

func editOf(key int64, readAt hlc.Timestamp) protocol.Attempt {
	w := rowsFrom(key, 1)
	return protocol.Attempt{Write: w, Edit: &protocol.Edit{Edit: schema.Edit{Patches: w.Rows}, ReadAt: readAt}}
}

// Bug 349. Each edit scanned every write since its snapshot, so a few of them used up a round.
func TestEditsDoNotSlowTheDrainingOfABacklog(t *testing.T) {
	s := numberedShard{soloShard: newSoloShard(t)}
	s.runFor(time.Second)
	readAt := s.newest
	for i := range int64(10_000) {
		s.send(protocol.Attempt{Write: rowsFrom(4*i, 4)})
		if i%10 == 0 {
			s.send(editOf(i, readAt))
		}
	}
	if rounds := s.drain(); rounds > 10 {
		t.Errorf("a backlog that fits in one entry took %d rounds", rounds)
	}
	for number, verdict := range s.verdicts {
		if verdict != protocol.Applied {
			t.Fatalf("attempt %d got the verdict %v", number, verdict)
		}
	}
}

func TestPlainWritesDoNotWaitBehindCostlyEdits(t *testing.T) {
	s := numberedShard{soloShard: newSoloShard(t)}
	s.runFor(time.Second)
	readAt := s.newest
	s.send(protocol.Attempt{Write: rowsFrom(0, maxCheckedKeys/2)})
	s.drain()
	var lastEdit uint64
	for key := range int64(20) {
		lastEdit = s.send(editOf(key, readAt))
	}
	insert, takedown := s.send(protocol.Attempt{Write: rowsFrom(-1, 1)}), s.send(protocol.Attempt{Write: oneDelete(-2)})
	answered := func(number uint64) bool {
		_, found := s.verdicts[number]
		return found
	}
	s.until(func() bool { return answered(insert) && answered(takedown) })
	if answered(lastEdit) {
		t.Error("the plain writes waited for every edit")
	}
	s.drain()
}

func TestARoundDoesNotWalkTheWritesThatItLeaves(t *testing.T) {
	var q writeQueue
	insert := &protocol.Attempt{Write: rowsFrom(1, 1)}
	for range 10_000 {
		q.push(submission{Attempt: insert}, false)
	}
	q.push(submission{Attempt: &protocol.Attempt{Write: oneDelete(1)}}, false)
	visited, taken := 0, 0
	for range q.take(func(s *submission) bool { visited++; return !s.inserts() }) {
		taken++
	}
	if visited != 2 || taken != 1 || q.countSmall() != 10_000 {
		t.Errorf("it visited %d writes, took %d and left %d", visited, taken, q.countSmall())
	}
}

func TestTheTablesFindWhatAScanOfTheLogFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(349, 1))
	someKeys := func(n int) (keys []schema.Key) {
		for range n {
			keys = append(keys, schema.Key{Int: random.Int64N(40)})
		}
		return keys
	}
	for trial := range 500 {
		writes := make([]write, 30)
		for i := range writes {
			w := &writes[i]
			w.Change = growing.Change{Time: hlc.Timestamp(i + 1), Write: schema.Write{Deletes: someKeys(random.IntN(3))}}
			for _, key := range someKeys(random.IntN(3)) {
				w.Rows.Append(schema.Row{Key: key, Vector: []float32{random.Float32()}})
			}
		}
		l := &leader{Replica: &Replica{state: *replay(t, nil, []entry{{time: 15, writes: writes[:15]}})}}
		l.proposals = []proposal{{writes: writes[15:20]}, {}, {writes: writes[20:25]}}
		c := lateCheck{leader: l, entry: &entry{time: 30, writes: writes[25:]}}
		keys, since := someKeys(8), hlc.Timestamp(random.IntN(15))
		if trial%2 == 0 { // Another key with the same hash was written last.
			l.inserts.add(tombstone{keys[0].Hash(), deleteTimes{15, 15}})
		}
		all, _, _ := l.changesAfter(since, c.entry)
		last, _, ok := c.lastChanges(since, maxCheckedKeys, keys)
		if got, want := changedRows(keys, last), changedRows(keys, all); !ok || !reflect.DeepEqual(got, want) {
			t.Fatalf("trial %d found %v, want %v", trial, got, want)
		}
	}
}

// Bug 1441. Each of these scanned every write since its snapshot.
func TestNoCheckIsDearerForHavingWaited(t *testing.T) {
	const waitedFor = 100_000 // keys
	later := write{Change: growing.Change{Time: 20, Write: rowsFrom(100, waitedFor)}}
	l := &leader{Replica: &Replica{state: *replay(t, nil, []entry{{time: 20, writes: []write{later}}})}}
	l.upserts.note(&growing.Change{Time: 10}, true)
	l.upserts.note(&later.Change, false)
	c, own := lateCheck{leader: l, entry: &entry{time: 20}}, rowsFrom(0, 10)
	upsert := &protocol.Attempt{Write: own, Edit: &protocol.Edit{Inherits: true, ReadAt: 10}}

	if edit, verdict := c.rebaseUpsert(upsert); verdict != protocol.Applied || edit.work > own.Rows.Len() {
		t.Errorf("an upsert that keeps its partitions got %v, for %d of work", verdict, edit.work)
	}
	w := write{Change: growing.Change{Write: own}}
	if work := c.applyCondition(&w, &protocol.Condition{UnchangedSince: 10, AutoIDs: true}); len(w.skipped) > 0 || work > own.Rows.Len() {
		t.Errorf("an insert with auto IDs skipped %v, for %d of work", w.skipped, work)
	}
	w = write{Change: growing.Change{Write: rowsFrom(99, 2)}}
	if c.applyCondition(&w, &protocol.Condition{UnchangedSince: 10, AutoIDs: true}); len(w.skipped) != 1 || w.skipped[0].Int != 100 {
		t.Errorf("with one of its IDs upserted, an insert skipped %v", w.skipped)
	}
	l.inserts.forgetAll(20)
	if _, verdict := c.rebaseEdit(new(editOf(1, 10)), &proposal{}); verdict != protocol.Stale {
		t.Errorf("an edit that only a long scan could check got %v", verdict)
	}
}
