package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

const (
	// A replica keeps at most maxGenerations tables of generationSize tombstones, about 25 MB.
	// At 15,000 deletes a second over 8 shards, that is over five minutes of them.
	generationSize, maxGenerations = 56_000, 12
	// tombstoneLife is how long a tombstone is kept if there is room. It only frees the memory of idle shards.
	tombstoneLife = 24 * time.Hour
	// snapshotTombstones is how many of the newest tombstones a Raft snapshot holds, in under 64 KB.
	snapshotTombstones = 4096
	// maxKeysPerWrite is the largest delete whose keys are recorded. A larger one
	// only raises the low-water mark, so that applying it does not stall the Raft goroutine.
	maxKeysPerWrite = 4 * generationSize
)

// tombstones records when keys were last deleted, so that a leader can refuse an insert
// that was sent before the delete. It holds 64-bit hashes, and a collision can only cause
// a refusal. recentWrites keeps inserted keys and calls in tables of the same kind.
//
// Every replica maintains the table as it applies the log, so an election builds nothing.
// Its size is bounded: the oldest generation is dropped whole, and a low-water mark says
// how far back the table is complete. A leader looks up the rest in the durable record, and refuses what it cannot check.
type tombstones struct {
	// forgotten is the low-water mark. Every tombstone after it is in generations.
	forgotten   hlc.Timestamp
	generations []generation // oldest first

	// tail lists, by rising time, every tombstone after tailFloor. Snapshots are cut from it.
	tail      []tombstone
	tailFloor hlc.Timestamp
}

// generation holds the tombstones of one stretch of the log.
type generation struct {
	byHash         *timesByHash
	oldest, newest hlc.Timestamp
}

type tombstone struct {
	hash uint64
	deleteTimes
}

// deleteTimes says when a delete was stamped, and when it was sent (see write.deleteSent).
type deleteTimes struct{ time, sent hlc.Timestamp }

// callBegan reads the record of a delete by filter in the table of calls. It returns the latest snapshot
// at which such a call began, of those that have ended, or zero if the record does not say.
func (d deleteTimes) callBegan() hlc.Timestamp {
	if d.sent == d.time {
		return 0
	}
	return d.sent
}

// record adds the tombstones of the next write in the log.
func (t *tombstones) record(w *write) {
	if len(w.Deletes) > maxKeysPerWrite {
		t.forgetAll(w.Time)
		return
	}
	times := deleteTimes{w.Time, w.deleteSent()}
	for _, key := range w.Deletes {
		t.add(tombstone{key.Hash(), times})
	}
}

func (t *tombstones) add(x tombstone) {
	if t.needsGeneration(x.time) {
		if len(t.generations) == maxGenerations {
			t.dropOldest()
		}
		room := 0
		if n := len(t.generations); n > 0 {
			room = len(t.generations[n-1].byHash.entries)
		}
		t.generations = append(t.generations, generation{byHash: newTimesByHash(room), oldest: x.time})
	}
	g := &t.generations[len(t.generations)-1]
	g.byHash.put(x)
	g.newest = x.time

	if len(t.tail) == 2*snapshotTombstones {
		t.tailFloor = t.tail[snapshotTombstones-1].time
		t.tail = slices.Delete(t.tail, 0, snapshotTombstones)
	}
	t.tail = append(t.tail, x)
}

// needsGeneration reports whether the newest generation is full, or so old that it could
// never expire if deletes kept trickling into it.
func (t *tombstones) needsGeneration(now hlc.Timestamp) bool {
	if len(t.generations) == 0 {
		return true
	}
	g := &t.generations[len(t.generations)-1]
	return g.byHash.holds(generationSize) || now > g.oldest.Add(tombstoneLife)
}

func (t *tombstones) forgetAll(now hlc.Timestamp) { *t = tombstones{forgotten: now, tailFloor: now} }

func (t *tombstones) dropOldest() {
	t.forgotten = max(t.forgotten, t.generations[0].newest)
	t.generations = slices.Delete(t.generations, 0, 1)
}

// expire drops the generations that have outlived tombstoneLife.
func (t *tombstones) expire(now hlc.Timestamp) {
	for len(t.generations) > 0 && t.generations[0].newest.Add(tombstoneLife) < now {
		t.dropOldest()
	}
	if len(t.generations) == 0 {
		t.tail, t.tailFloor = nil, t.forgotten
	}
}

// find returns the newest tombstone with a hash, if it is after since.
func (t *tombstones) find(hash uint64, since hlc.Timestamp) (deleteTimes, bool) {
	for i := len(t.generations) - 1; i >= 0 && t.generations[i].newest > since; i-- {
		if times, ok := t.generations[i].byHash.get(hash); ok {
			return times, times.time > since
		}
	}
	return deleteTimes{}, false
}

// asOf returns what a snapshot of the entry at a time keeps. The result can only be encoded.
func (t *tombstones) asOf(at hlc.Timestamp) tombstones {
	end := sort.Search(len(t.tail), func(i int) bool { return t.tail[i].time > at })
	cut := tombstones{tail: t.tail[:end], tailFloor: min(t.tailFloor, at)}
	if extra := end - snapshotTombstones; extra > 0 {
		cut.tail, cut.tailFloor = t.tail[extra:end], t.tail[extra-1].time
	}
	return cut
}

// Encode implements codec.Encoder. It writes only the tail.
func (t *tombstones) Encode(w *codec.Writer) {
	w.Uint64(uint64(t.tailFloor))
	w.Count(len(t.tail))
	last := t.tailFloor
	for _, x := range t.tail {
		w.Uint64(x.hash)
		w.Uint(uint64(x.time - last))
		w.Uint(uint64(x.time - x.sent)) // If sent is later, this wraps round, and so does Decode.
		last = x.time
	}
}

// Decode implements codec.Decoder.
func (t *tombstones) Decode(r *codec.Reader) {
	last := hlc.Timestamp(r.Uint64())
	*t = tombstones{forgotten: last, tailFloor: last}
	for range r.Count(10) {
		hash := r.Uint64()
		last += hlc.Timestamp(r.Uint())
		t.add(tombstone{hash, deleteTimes{last, last - hlc.Timestamp(r.Uint())}})
	}
}
