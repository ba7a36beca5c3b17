package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

var testVersionField = schema.VersionFieldOf("version")

// deleteAt sends what a gateway does for a versioned delete of a key.
func (s *recordedShard) deleteAt(key, version int64, absent bool) {
	s.t.Helper()
	a := protocol.Attempt{Number: uint64(len(s.answered) + 1), Write: oneDelete(key), Takedown: true, Condition: protocol.Condition{UnchangedSince: s.newest}}
	a.Guard.Version = protocol.Version{Field: testVersionField, Value: version, Absent: absent}
	s.submitAttempt(a)
	if verdict := s.await(a.Number); verdict != protocol.Applied {
		s.t.Fatalf("a delete of key %d at version %d got %v", key, version, verdict)
	}
}

// versionedInsert returns what a gateway sends for a versioned upsert of a key that it has found in some state.
func (s *recordedShard) versionedInsert(key, version int64, field schema.VersionField, found schema.Presence) protocol.Attempt {
	edit := schema.Edit{Ops: []schema.FieldOp{{}}, Version: schema.VersionTest{Compare: schema.GreaterOrEqualVersion}, OnMissing: schema.InsertMissing}
	edit.Patches.Append(schema.Row{Key: schema.Key{Int: key}, Vector: []float32{1}, Attrs: schema.WithAttr(nil, 0, schema.Value{Type: schema.Int64, Int: version})})
	edited, _ := edit.Apply(func(schema.Key) (schema.Row, schema.Presence) { return schema.Row{}, found }, math.MaxInt)
	a := protocol.Attempt{
		Number: uint64(len(s.answered) + 1), Write: schema.Write{Rows: edited.Rows},
		Edit: &protocol.Edit{Edit: edit, ReadAt: s.newest, Skipped: edited.Skipped, Missing: edited.Missing},
	}
	a.Guard.Version.Field = field
	return a
}

// lists reports whether an edit wrote its row.
func (s *recordedShard) lists(a protocol.Attempt) bool {
	s.t.Helper()
	s.submitAttempt(a)
	if verdict := s.await(a.Number); verdict != protocol.Applied {
		s.t.Fatalf("an edit got %v", verdict)
	}
	changes := s.changes()
	return changes[len(changes)-1].Rows.Len() > 0
}

func TestADeletedKeyKeepsItsVersionWhateverTheShardForgets(t *testing.T) {
	versions := []int64{math.MinInt64, -7, -1, 0, 1, 5, 1 << 62, math.MaxInt64 - 1, math.MaxInt64}
	for seed := range uint64(6) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newRecordedShard(t, nil)
		listed, deletedAt, relistings := map[int64]bool{}, map[int64]int64{}, 0
		for range 300 {
			key, version := random.Int64N(40), versions[random.IntN(len(versions))]
			last, deleted := deletedAt[key]
			switch roll := random.IntN(40); {
			case roll == 0:
				s.try(oneDelete(key), protocol.Guard{})
				listed[key], deletedAt[key] = false, schema.FinalVersion
			case roll == 1:
				s.seal(true)
				s.recentWrites.forgetAll(s.newest)
			case roll == 2: // It is as if the replica had started from a snapshot.
				s.seal(true)
				s.versions = forgottenThrough(s.versions.newest())
			case roll == 3: // The collection is dropped and made anew.
				s = newRecordedShard(t, s)
				clear(listed)
			case roll < 20:
				if listed[key] && deleted {
					version = max(version, last) // A key's versions never fall.
				}
				s.deleteAt(key, version, !listed[key])
				if !deleted || version > last {
					deletedAt[key] = version
				}
				listed[key] = false
			case !listed[key] && version > math.MinInt64:
				listed[key] = s.lists(s.versionedInsert(key, version, testVersionField, schema.Absent))
				if listed[key] != (!deleted || version > last) {
					t.Fatalf("seed %d: key %d was deleted at %d (%v), and version %d listed it: %v", seed, key, last, deleted, version, listed[key])
				}
				if listed[key] && deleted {
					relistings++
				}
			}
		}
		if relistings == 0 || s.lookups == 0 {
			t.Errorf("seed %d had %d relistings and %d lookups", seed, relistings, s.lookups)
		}
	}
}

func TestOnlyAHigherVersionOfTheSameFieldListsAKeyAgain(t *testing.T) {
	s := newRecordedShard(t, nil)
	s.deleteAt(1, 5, true)
	if s.lists(s.versionedInsert(1, 9, schema.VersionFieldOf("price"), schema.Absent)) {
		t.Error("a version in another field outranked the delete")
	}
	if s.lists(s.versionedInsert(1, 9, 0, schema.Absent)) {
		t.Error("an edit that names no field outranked the delete")
	}
	if s.lists(s.versionedInsert(1, 9, testVersionField, schema.TakenDown)) {
		t.Error("a row that has expired since the delete was replaced")
	}
	if !s.lists(s.versionedInsert(1, 6, testVersionField, schema.Absent)) {
		t.Error("a higher version was skipped")
	}
}

func TestALateUpsertIsJudgedByItsVersionAlone(t *testing.T) {
	s := newRecordedShard(t, nil)
	sent := s.newest
	s.deleteAt(1, 5, true)
	s.wait(time.Second)
	late := s.versionedInsert(1, 6, testVersionField, schema.Absent)
	late.Guard.Since, late.Guard.Strict = sent, true
	if !s.lists(late) {
		t.Error("it was skipped")
	}
}

func TestASnapshotSaysWhetherThereWereVersionedDeletes(t *testing.T) {
	s := newRecordedShard(t, nil)
	forgotten := func() bool {
		var restored memory
		if err := codec.Unmarshal(codec.Marshal(s.memory.asOf(0, s.newest)), &restored); err != nil {
			t.Fatal(err)
		}
		return restored.versions.table.forgotten != 0
	}
	s.try(oneDelete(1), protocol.Guard{})
	if forgotten() {
		t.Error("a shard that has had none would ask its record for them")
	}
	s.deleteAt(2, 5, true)
	if !forgotten() {
		t.Error("a replica that starts from the snapshot would take the delete for one with no version")
	}
}

func TestALogEntryHasItsDeletesVersions(t *testing.T) {
	w := write{}
	w.Time, w.Write, w.Carried = 5, oneDelete(1), "entries"
	w.Versions = &schema.DeleteVersions{Field: testVersionField, Values: []int64{-3}}
	var e entry
	if err := codec.Unmarshal(codec.Marshal(&entry{time: 5, writes: []write{w}}), &e); err != nil {
		t.Fatal(err)
	}
	if got := e.writes[0]; got.Carried != w.Carried || got.Versions.Field != testVersionField || !slices.Equal(got.Versions.Values, w.Versions.Values) {
		t.Errorf("it was read as %+v", got)
	}
}
