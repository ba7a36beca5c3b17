package bench

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// A ledger knows every row that was ever sent, and when the calls that wrote
// and ended it were sent and acknowledged. That is enough to say, of any query,
// which rows it had to see and which it must not.
//
// Rows are numbered as the workload numbers them. A listing's ID is the number
// of its first row; a replacement gives the ID a later row. No ID has two
// writes in flight, and none is written after its delete, so the order of an
// ID's writes is never in doubt.
//
// One goroutine plans writes. Any may acknowledge them and read. The slices
// hold no pointers, so the collector ignores them, and grow only between runs.
type ledger struct {
	rows     []row
	writes   []write
	rowCount atomic.Uint32 // rows in use
	live     atomic.Int64  // rows planned, less those replaced or deleted
	planned  writeNumber   // the next write's
}

// A row is one vector's time under one ID.
type row struct {
	ID       uint32
	Previous uint32 // the row that this one replaced
	Latest   uint32 // in an ID's first row, its newest; atomic
	Put      writeNumber
	End      writeNumber // the delete or replacement; atomic
}

type writeNumber = uint32

// Writes from before the present run are all one of these.
const (
	neverSent writeNumber = iota
	longSettled
	inDoubt // it failed, and may have been applied or not
	firstWrite
)

// A write is one call that inserts, replaces or deletes rows. Times run from
// the start of the run.
type write struct {
	sent      time.Duration // or a little earlier
	acked     atomic.Int64  // a time.Duration, or 0 until then
	timestamp atomic.Uint64
}

func newLedger(loaded int) *ledger { return ledgerOf(loadedRows(loaded, 0)) }

// loadedRows returns the rows that loading leaves, with room for some more and
// then as many again. Room costs nothing until it is used, and copying gigabytes
// takes seconds. So does first touching them, unless several threads share it.
func loadedRows(loaded, room int) []row {
	const chunk = 1 << 22
	rows := make([]row, loaded, 2*loaded+room)
	var fillers sync.WaitGroup
	for first := 0; first < loaded; first += chunk {
		fillers.Go(func() {
			for n := uint32(first); n < uint32(min(first+chunk, loaded)); n++ {
				rows[n] = row{ID: n, Latest: n, Put: longSettled}
			}
		})
	}
	fillers.Wait()
	return rows
}

// ledgerOf returns a ledger of rows that name only writes below firstWrite.
func ledgerOf(rows []row) *ledger {
	l := &ledger{rows: rows}
	l.rowCount.Store(uint32(len(rows)))
	for _, r := range rows {
		if r.End == neverSent {
			l.live.Add(1)
		}
	}
	return l
}

// begin makes room for a run of at most so many writes.
func (l *ledger) begin(writes int) {
	l.rows = slices.Grow(l.rows, writes*rowsPerCall)
	l.rows = l.rows[:cap(l.rows)]
	l.writes, l.planned = make([]write, int(firstWrite)+writes), firstWrite
	l.writes[neverSent].sent = 1<<63 - 1
	l.writes[longSettled].acked.Store(int64(-time.Hour))
}

// finish forgets the times of a run's writes, and keeps their outcomes.
func (l *ledger) finish() {
	outcome := func(w writeNumber) writeNumber {
		if w == neverSent {
			return neverSent
		} else if l.acknowledged(w) {
			return longSettled
		}
		return inDoubt
	}
	l.rows = l.rows[:l.rowCount.Load()]
	for n := range l.rows {
		r := &l.rows[n]
		r.Put, r.End = outcome(r.Put), outcome(r.End)
	}
}

func (l *ledger) plan(at time.Duration) writeNumber {
	l.writes[l.planned].sent = at
	l.planned++
	return l.planned - 1
}

// insert gives the next row a new ID, and returns the row's number.
func (l *ledger) insert(w writeNumber) uint32 {
	n := l.rowCount.Load()
	l.rows[n] = row{ID: n, Latest: n, Put: w}
	l.rowCount.Add(1)
	l.live.Add(1)
	return n
}

// replace gives the next row an existing ID, and returns the row's number.
func (l *ledger) replace(w writeNumber, id uint32) uint32 {
	n, old := l.rowCount.Load(), l.latest(id)
	l.rows[n] = row{ID: id, Previous: old, Put: w}
	l.rowCount.Add(1)
	atomic.StoreUint32(&l.rows[id].Latest, n)
	atomic.StoreUint32(&l.rows[old].End, w)
	return n
}

// delete ends an ID, and returns the number of its last row.
func (l *ledger) delete(w writeNumber, id uint32) uint32 {
	n := l.latest(id)
	atomic.StoreUint32(&l.rows[n].End, w)
	l.live.Add(-1)
	return n
}

func (l *ledger) acknowledge(w writeNumber, at time.Duration, timestamp hlc.Timestamp) {
	l.writes[w].timestamp.Store(uint64(timestamp))
	l.writes[w].acked.Store(int64(at))
}

func (l *ledger) acknowledged(w writeNumber) bool { return l.writes[w].acked.Load() != 0 }
func (l *ledger) latest(id uint32) uint32         { return atomic.LoadUint32(&l.rows[id].Latest) }
func (l *ledger) end(n uint32) writeNumber        { return atomic.LoadUint32(&l.rows[n].End) }

func (l *ledger) isID(id int64) bool {
	return id >= 0 && id < int64(l.rowCount.Load()) && int64(l.rows[id].ID) == id
}

func (l *ledger) isLive(id uint32) bool {
	return l.isID(int64(id)) && l.end(l.latest(id)) == neverSent
}

// isWritable reports whether id is live, with no write in flight or in doubt.
func (l *ledger) isWritable(id uint32) bool {
	return l.isLive(id) && l.acknowledged(l.rows[l.latest(id)].Put)
}

// A horizon divides the writes, for one query, into those that it owes, those
// that it cannot have seen, and those between, which it may show or not.
type horizon struct {
	ackedBefore time.Duration // it owes what was acknowledged before this...
	snapshot    hlc.Timestamp // ...or is stamped at or below this
	replied     time.Duration
}

func (l *ledger) owes(h horizon, w writeNumber) bool {
	acked := time.Duration(l.writes[w].acked.Load())
	timestamp := hlc.Timestamp(l.writes[w].timestamp.Load())
	return acked != 0 && (acked < h.ackedBefore || timestamp != 0 && timestamp <= h.snapshot)
}

func (l *ledger) mayShow(h horizon, w writeNumber) bool { return l.writes[w].sent < h.replied }

// surelyLive reports whether a query had to consider row n.
func (l *ledger) surelyLive(h horizon, n uint32) bool {
	return l.owes(h, l.rows[n].Put) && !l.mayShow(h, l.end(n))
}

// surelyListed reports whether a query had to consider some row of id, whichever that was.
func (l *ledger) surelyListed(h horizon, id uint32) bool {
	return l.isID(int64(id)) && l.owes(h, l.rows[id].Put) && !l.mayShow(h, l.end(l.latest(id)))
}

// possiblyLive yields the rows of id that a query was allowed to return.
func (l *ledger) possiblyLive(h horizon, id uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for n := l.latest(id); !l.owes(h, l.end(n)); n = l.rows[n].Previous {
			if l.mayShow(h, l.rows[n].Put) && !yield(n) || n == id {
				return
			}
		}
	}
}
