package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

// unboundedGuard judges pymilvus calls as a shard would that forgot nothing. It counts writes in place of time.
type unboundedGuard struct {
	now, hourAgo      int
	deleted, inserted map[schema.Key]int
	applied           map[uint64]int
}

func (m *unboundedGuard) supersedes(w schema.Write, call uint64) bool {
	at := m.applied[call]
	return slices.ContainsFunc(w.Rows.Keys, func(key schema.Key) bool {
		return m.deleted[key] > min(m.inserted[key], m.hourAgo) || at != 0 && max(m.inserted[key], m.deleted[key]) > at
	}) || slices.ContainsFunc(w.Deletes, func(key schema.Key) bool { return at != 0 && m.inserted[key] > at })
}

func (m *unboundedGuard) apply(w schema.Write, call uint64) {
	m.now++
	m.applied[call] = m.now
	for _, key := range w.Rows.Keys {
		m.inserted[key] = m.now
	}
	for _, key := range w.Deletes {
		m.deleted[key] = m.now
	}
}

// A write may be refused needlessly only if its lookup fails, or if other writes overtake it. It must never be let through.
func TestTheGuardAgreesWithOneThatForgetsNothing(t *testing.T) {
	for seed := range uint64(40) {
		s, random := newRecordedShard(t, nil), rand.New(rand.NewPCG(seed, 1))
		store := &unlistableStore{Store: s.store}
		s.where.Store = store
		s.attach()
		m := unboundedGuard{deleted: map[schema.Key]int{}, inserted: map[schema.Key]int{}, applied: map[uint64]int{}}
		pick := func() (schema.Write, uint64) {
			key, version := random.Int64N(6), random.IntN(3)
			if version == 0 {
				return oneDelete(key), uint64(3*key + 1)
			}
			return wideRow(key, version), uint64(3*key+1) + uint64(version)
		}
		newCall := func() {
			w, call := pick()
			s.try(w, protocol.Guard{Fingerprint: call})
			m.apply(w, call)
		}
		forget := func() { s.table(table(random.IntN(int(tables)))).forgetAll(s.newest) }
		for step := range 60 {
			switch n := random.IntN(100); {
			case n < 25:
				newCall()
			case n < 40:
				forget()
			case n < 48:
				s.seal(true)
			case n < 50: // A seal that is never published.
				floor, newest := s.segment.Bounds()
				if err := s.where.AddSealed(t.Context(), floor, newest, s.changes()); err != nil {
					t.Fatal(err)
				}
			case n < 54:
				s.wait([]time.Duration{2 * time.Hour, 2 * tombstoneLife}[random.IntN(2)])
				m.hourAgo = m.now
			case n < 56:
				s.runFor(idleTrimEvery)
				s.restart()
				s.attach()
			case n < 58:
				s, m.inserted = newRecordedShard(t, s), map[schema.Key]int{}
			default:
				w, call := pick()
				lookUp, disturbed := s.LookUp, n >= 80
				store.down.Store(n >= 92)
				var deliver func()
				s.LookUp = func(q lastwrite.Query, done func(lastwrite.Answer)) {
					lookUp(q, func(answer lastwrite.Answer) {
						if disturbed && random.IntN(3) == 0 {
							answer = lastwrite.Answer{Failed: true}
						}
						deliver = func() { done(answer) }
					})
				}
				number := uint64(250 - step) // Those of try count up from 1.
				s.submitAttempt(protocol.Attempt{Number: number, Write: w, Guard: s.pymilvus(call), Takedown: len(w.Deletes) > 0})
				s.until(func() bool {
					if len(s.asked) > 0 && len(s.leader.proposals) == 0 {
						asked := s.asked[0]
						s.asked = s.asked[1:]
						asked()
						if disturbed {
							newCall()
							forget()
						}
						deliver()
					}
					_, ok := s.verdicts[number]
					return ok
				})
				s.LookUp = lookUp
				if store.down.Swap(false) {
					s.attach() // The last one would pause before it tried the store again.
				}
				got, want := s.verdicts[number] != protocol.Applied, m.supersedes(w, call)
				if got != want && (want || !disturbed) {
					t.Fatalf("seed %d: call %d has the verdict %v, in %+v", seed, call, s.verdicts[number], m)
				}
				if !got {
					m.apply(w, call)
				}
			}
		}
	}
}
