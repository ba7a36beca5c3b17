package shard

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// soloShard is a shard of one replica, with a clock and a disk that the test drives.
type soloShard struct {
	*Replica
	Observer
	t        testing.TB
	fs       *raftlog.MemFS
	store    blob.Store
	now      Now
	stalled  bool // the disk completes no write
	write    *raftlog.Write
	verdicts map[uint64]protocol.Verdict
	answered []uint64 // attempts, in order
}

func (s *soloShard) Elected(uint64)                                        {}
func (s *soloShard) TakedownHeld(time.Duration)                            {}
func (s *soloShard) Suspecting(transport.Addr, time.Duration)              {}
func (s *soloShard) Yielding(transport.Addr, time.Duration, time.Duration) {}
func (s *soloShard) Fleeing(transport.Addr, int, int)                      {}
func (s *soloShard) Spreading(transport.Addr, int, int)                    {}
func (s *soloShard) Link(transport.Addr) transport.Link                    { return transport.Link{} }
func (s *soloShard) Gateways() []transport.Addr                            { return nil }
func (s *soloShard) Trimming(uint64)                                       {}

func newSoloShard(t testing.TB) *soloShard {
	s := &soloShard{t: t, fs: raftlog.NewMemFS(), store: blob.NewMemory(), now: Now{time.Second, time.Unix(1e9, 0)}, verdicts: map[uint64]protocol.Verdict{}}
	s.restart()
	return s
}

func (s *soloShard) restart() {
	log, err := raftlog.Open(s.t.Context(), raftlog.Config{
		Shard: "s", Self: "a", Founders: []transport.Addr{"a"}, FS: s.fs, Store: s.store, Rand: rand.New(rand.NewPCG(1, uint64(s.now.Elapsed))),
	})
	if err != nil {
		s.t.Fatal(err)
	}
	s.write = nil
	s.Replica = New(Config{Self: "a", Log: log, Send: s.receive, MaxBacklog: 1 << 30, Links: s, Observer: s}, s.now)
	s.until(func() bool { return s.leader != nil })
}

func (s *soloShard) receive(_ transport.Addr, _ transport.Lane, kind transport.Kind, body []byte) {
	var reply protocol.Reply
	if kind == protocol.KindReply && codec.Unmarshal(body, &reply) == nil {
		for _, o := range reply.Outcomes {
			s.verdicts[o.Number], s.answered = o.Verdict, append(s.answered, o.Number)
		}
	}
}

func (s *soloShard) step() { s.stepAfter(roundEvery) }

func (s *soloShard) stepAfter(d time.Duration) {
	s.now = Now{s.now.Elapsed + d, s.now.Wall.Add(d)}
	if s.write != nil && !s.stalled {
		s.write.Do()
		s.Log.Written(s.write)
		s.write = nil
	}
	if write, _ := s.Step(s.now); write != nil {
		s.write = write
	}
}

func (s *soloShard) until(done func() bool) {
	s.t.Helper()
	for steps := 0; !done(); steps++ {
		if steps == 1000 {
			s.t.Fatalf("gave up waiting; the verdicts are %v", s.verdicts)
		}
		s.step()
	}
}

func (s *soloShard) runFor(d time.Duration) {
	for range d / roundEvery {
		s.step()
	}
}

// submit sends a write as a gateway would.
// Bug 147: if a row's auto ID had been taken by an upsert, all the other rows went into one entry.
func TestAStagedInsertStaysStagedWhenItSkipsARow(t *testing.T) {
	s := newSoloShard(t)
	s.submit(1, oneDelete(9))
	s.until(func() bool { return len(s.answered) == 1 })
	autoIDs := protocol.Condition{UnchangedSince: s.newest, AutoIDs: true}
	s.submit(2, wideRow(2, 10))
	s.until(func() bool { return len(s.answered) == 2 })
	var large schema.Write
	for key := range int64(4) {
		one := wideRow(key, 5<<20)
		one.Rows.Vectors[0] = float32(key)
		large.Rows.Append(one.Rows.Row(0))
	}
	s.submitAttempt(protocol.Attempt{Number: 3, Write: large, Condition: autoIDs})
	s.until(func() bool {
		if s.leader.proposedBytes > 2*maxEntryBytes {
			t.Fatalf("%d bytes were proposed at once", s.leader.proposedBytes)
		}
		return len(s.answered) == 3
	})
	for _, when := range []string{"before", "after"} {
		rows, skipped := s.changes()[2].Rows, slices.Collect(s.retries.all())[2].skipped
		if !slices.Equal(rows.Keys, []schema.Key{{Int: 0}, {Int: 1}, {Int: 3}}) || !slices.Equal(rows.Vectors, []float32{0, 1, 3}) ||
			!slices.Equal(rows.Attrs[2], large.Rows.Attrs[3]) || !slices.Equal(skipped, []schema.Key{{Int: 2}}) {
			t.Errorf("%s a restart the write has the keys %v and the vectors %v, and skipped %v", when, rows.Keys, rows.Vectors, skipped)
		}
		s.restart()
	}
}

func (s *soloShard) submit(number uint64, w schema.Write) {
	s.submitAttempt(protocol.Attempt{Number: number, Write: w})
}

func (s *soloShard) submitAttempt(attempt protocol.Attempt) { s.submitFrom(1, attempt) }

func (s *soloShard) submitFrom(gateway protocol.Holder, attempt protocol.Attempt) {
	var req protocol.Request
	attempt.ID, attempt.Expiry = [16]byte{byte(attempt.Number)}, hlc.At(s.now.Wall.Add(time.Minute))
	if err := codec.Unmarshal(codec.Marshal(&protocol.Request{Holder: gateway, Attempts: []protocol.Attempt{attempt}}), &req); err != nil {
		s.t.Fatal(err)
	}
	s.Request(s.now, "gateway", &req)
}

func (s *soloShard) changes() []*growing.Change {
	changes, _ := s.segment.Changes(s.segment.Bounds())
	return changes
}

func wideRow(key int64, size int) schema.Write {
	attrs := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(key)}).Read(attrs)
	return schema.Write{Rows: schema.Rows{Keys: []schema.Key{{Int: key}}, Vectors: []float32{1}, Attrs: [][]byte{attrs}}}
}

func oneDelete(key int64) schema.Write { return schema.Write{Deletes: []schema.Key{{Int: key}}} }

func TestALargeInsertAppliesOnceAndWholeWithoutHoldingUpOtherWrites(t *testing.T) {
	s, large := newSoloShard(t), wideRow(1, 20<<20)
	s.submit(1, large)
	s.submit(1, large) // a repeat
	s.step()
	s.submit(2, oneDelete(2))
	s.submit(3, wideRow(3, 100))
	s.until(func() bool {
		if s.leader.proposedBytes > 2*maxEntryBytes {
			t.Fatalf("%d bytes were proposed at once", s.leader.proposedBytes)
		}
		return len(s.answered) == 4
	})
	if s.answered[0] != 2 || s.answered[1] != 3 || s.verdicts[1] != protocol.Applied {
		t.Errorf("answered %v with %v", s.answered, s.verdicts)
	}
	// Trimming what came before the insert's last entry must leave all of its chunks.
	s.runFor(time.Second)
	s.SetFloor(s.changes()[1].Time)
	s.runFor(idleTrimEvery + tidyEvery)
	s.restart()
	changes := s.changes()
	if last := changes[len(changes)-1]; len(changes) > 3 || !bytes.Equal(last.Rows.Attrs[0], large.Rows.Attrs[0]) {
		t.Errorf("after a restart there are %d writes, and the last has %d bytes", len(changes), last.Size())
	}
}

func TestOneGatewaysBacklogDoesNotDelayAnothersLargeInsert(t *testing.T) {
	const backlog, other = 50, 100
	s := newSoloShard(t)
	s.ChunkBytes = 100
	for number := uint64(1); number <= backlog; number++ {
		s.submitFrom(1, protocol.Attempt{Number: number, Write: wideRow(int64(number), 300)})
	}
	s.step()
	s.submitFrom(2, protocol.Attempt{Number: other, Write: wideRow(other, 300)})
	s.until(func() bool { return len(s.answered) == backlog+1 })
	ahead := slices.Index(s.answered, other)
	if ahead != 1 || s.verdicts[other] != protocol.Applied {
		t.Errorf("the insert got verdict %v after %d of the backlog; only the one being staged may go first", s.verdicts[other], ahead)
	}
	if !slices.IsSorted(slices.Delete(s.answered, ahead, ahead+1)) {
		t.Errorf("one gateway's inserts were reordered: %v", s.answered)
	}
}

func TestABacklogOfLargeInsertsIsStagedWithoutPauses(t *testing.T) {
	const backlog = 50
	s := newSoloShard(t)
	s.ChunkBytes = 100
	for number := uint64(1); number <= backlog; number++ {
		s.submit(number, wideRow(int64(number), 300))
	}
	began := s.now.Elapsed
	for len(s.answered) < backlog-1 {
		s.stepAfter(10 * time.Microsecond)
		if s.now.Elapsed > began+2*roundEvery {
			t.Fatalf("%d of %d inserts were answered in %v, on a disk that takes no time", len(s.answered), backlog, 2*roundEvery)
		}
	}
}

func TestALargeDeleteIsStagedAndAppliesWhole(t *testing.T) {
	s, large := newSoloShard(t), schema.Write{Deletes: make([]schema.Key, 1_000_000)}
	for i := range large.Deletes {
		large.Deletes[i].Int = int64(i)
	}
	s.submit(1, large)
	s.until(func() bool { return len(s.stagedKeys) > 0 })
	s.restart()
	s.runFor(time.Second)
	if s.Staging() || len(s.changes()) > 0 {
		t.Fatal("a half-staged delete outlived its leader")
	}

	s.SetRoom(0) // Deletes need none.
	s.submit(1, large)
	s.submit(1, large) // a repeat
	s.step()
	s.submit(2, oneDelete(-1))
	s.until(func() bool {
		if s.leader.proposedBytes > maxUncommittedKeyChunks*keyChunkBytes {
			t.Fatalf("%d bytes were proposed at once", s.leader.proposedBytes)
		}
		return len(s.answered) == 3
	})
	s.restart()
	changes := s.changes()
	if s.answered[0] != 2 || len(changes) != 2 || !slices.Equal(changes[1].Deletes, large.Deletes) {
		t.Errorf("answered %v, and after a restart there are %d writes", s.answered, len(changes))
	}
}

func TestAStagedInsertIsRememberedLikeAnyOther(t *testing.T) {
	s := newSoloShard(t)
	guard := protocol.Guard{Since: hlc.At(s.now.Wall), Fingerprint: 7, GuardFlags: protocol.GuardFlags{Strict: true, Unkeyed: true}}
	s.submitAttempt(protocol.Attempt{Number: 1, Write: wideRow(1, 5<<20), Guard: guard, ClientExpiry: true})
	s.until(func() bool { return len(s.answered) == 1 })
	s.restart()
	if !slices.Collect(s.retries.all())[0].clientExpiry {
		t.Error("the client's retry ID will expire by the log's clock")
	}
	// An insert with auto IDs has other keys when it is resent.
	s.submitAttempt(protocol.Attempt{Number: 2, Write: wideRow(2, 5<<20), Guard: guard})
	s.until(func() bool { return len(s.answered) == 2 })
	if s.verdicts[1] != protocol.Applied || s.verdicts[2] != protocol.Superseded {
		t.Errorf("an insert and its repetition got the verdicts %v", s.verdicts)
	}
}

func TestAHalfStagedInsertIsDiscardedByTheNextLeader(t *testing.T) {
	s := newSoloShard(t)
	s.submit(1, wideRow(1, 20<<20))
	s.until(func() bool { return s.Staging() })
	s.restart()
	s.runFor(time.Second)
	if s.staged != nil || len(s.changes()) > 0 {
		t.Fatalf("staging goes on: %v, and %d writes applied", s.staged != nil, len(s.changes()))
	}
	s.submit(2, wideRow(2, 10<<20))
	s.until(func() bool { return len(s.changes()) == 1 })
}

func TestInsertsCannotTakeTheCapacityOfDeletes(t *testing.T) {
	s, insert := newSoloShard(t), wideRow(1, 3<<20)
	s.stalled = true
	for number := uint64(1); len(s.answered) == 0; number++ {
		s.submit(number, insert)
		s.step()
	}
	if s.verdicts[s.answered[0]] != protocol.Busy {
		t.Fatalf("the verdicts are %v", s.verdicts)
	}
	s.submit(200, oneDelete(2))
	s.step()
	s.stalled = false
	s.until(func() bool { _, ok := s.verdicts[200]; return ok })
	before := 0
	for _, c := range s.changes() {
		if len(c.Deletes) > 0 {
			break
		}
		before += c.Size()
	}
	if s.verdicts[200] != protocol.Applied || before > maxUncommittedInserts+2*maxEntryBytes {
		t.Errorf("the delete got verdict %v, behind %d bytes of inserts", s.verdicts[200], before)
	}
}
