package admission

import (
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

const (
	// A call that holds at most smallCall may use a budget's reserve. Larger ones may
	// not, so no number of them can keep out an ordinary search or delete.
	smallCall    = 1 << 20
	reserveBytes = 32 << 20
	// A caller's small calls may hold callerBytes even of a full budget, so a flood of small calls
	// with one token cannot keep out another's.
	callerBytes = 8 << 20
	// A transfer has stalled if it has not moved a whole piece in stallTime. A piece is at
	// most PieceBytes, so a client that trickles bytes stalls just as a silent one does.
	stallTime  = time.Second
	PieceBytes = 1 << 20
	// A large call cannot evict a small one until that has made no progress for smallGrace.
	smallGrace = 100 * time.Millisecond
	// StallTimeout is how long a stalled transfer lasts if nobody needs its memory.
	StallTimeout = 30 * time.Second
	// A request is bulky if it may be longer than bulkyRequest.
	bulkyRequest = 8 << 20
)

var errEvicted = failure.Overloaded.Errorf("the request was arriving too slowly, and this gateway needed its memory; retry later")

// Budget bounds the memory of one kind of call.
//
// A call waits either for the cluster or for its client, which may never send the rest of
// a request or read a reply. When the budget is full, calls that wait for their clients
// are evicted to make room, beginning with the one that has gone longest without progress.
// Only if that is not enough is the new call refused, in a way that stock clients retry.
// So a client cannot keep memory from others by doing nothing.
type Budget struct {
	name     string
	maxBytes int64
	// replyGrace is how long a reply must have made no progress before it may be evicted.
	replyGrace time.Duration
	// graceBytes, unless zero, is how full the budget may get before replies have no such grace.
	graceBytes int64

	mu             sync.Mutex // guards the fields below, and those of its holds
	bytes          int64
	largeBytes     int64         // the part of bytes that is in holds over smallCall
	largeByCaller  map[int]int64 // that part, for each caller
	smallBytes     map[int]int64 // the rest, for each caller
	oldest, newest *Hold         // of those that wait for a client, by their last progress
	refusals       int64
	evictions      int64
	lastFull       time.Time // when a call was last refused or evicted to make room
}

// Transfer is a request or a reply on its way.
type Transfer interface {
	// Abort ends the transfer, without blocking.
	Abort()
	// Orphaned reports whether its connection has closed, with nobody left to release it.
	Orphaned() bool
}

// Hold is the memory that one call has taken from one budget.
type Hold struct {
	// Caller is the number of the call's token. It must not change while anything is held.
	Caller int

	budget *Budget
	bytes  int64
	// bulky says that it is for a large request that is still arriving.
	bulky bool
	// reply says that the transfer is of a reply.
	reply   bool
	evicted bool

	transfer     Transfer  // or nil, unless the call waits for its client
	progress     time.Time // of the transfer, most recently
	older, newer *Hold
}

// Use gives back all that h holds, and has it draw on b from now on.
func (h *Hold) Use(b *Budget) {
	h.Release()
	h.budget = b
}

// Budget returns the budget that h draws on, or nil.
func (h *Hold) Budget() *Budget { return h.budget }

// Bytes returns how much h holds. It must not be called while h waits for a client, or is growing.
func (h *Hold) Bytes() int64 { return h.bytes }

// Expect says that h is for a request of up to limit bytes, which is about to be read.
func (h *Hold) Expect(limit int) { h.bulky = limit > bulkyRequest }

// Grow raises the hold to total bytes, if it is less. A call whose estimate exceeds the
// budget is charged nearly all of it, so that it can still run, with no other large call.
func (h *Hold) Grow(total int64) error {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	// Large replies can overfill the budget, since they cannot be refused. The reserve then lies beyond them.
	limit := max(b.maxBytes, b.largeBytes+reserveBytes)
	if total > smallCall {
		limit = b.maxBytes - reserveBytes
		total = min(total, limit-reserveBytes)
	}
	switch {
	case h.evicted:
		return errEvicted
	case total <= h.bytes:
		return nil
	case b.makeRoom(h, total, limit), b.takeShare(h, total, limit):
	case total > smallCall || b.smallBytes[h.Caller]+total-h.bytes > callerBytes:
		b.refusals++
		return failure.Overloaded.Errorf("this gateway has %d MiB of %s in flight; retry later", b.bytes>>20, b.name)
	}
	b.resize(h, total)
	return nil
}

// force sets the hold to total bytes, even if that overfills the budget. It is for a reply,
// which cannot be refused, since its write may have been applied.
func (h *Hold) force(total int64) {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.makeRoom(h, total, b.maxBytes)
	b.resize(h, total)
}

// resize records that h holds total bytes. The caller holds mu.
func (b *Budget) resize(h *Hold, total int64) {
	b.count(h.Caller, h.bytes, -1)
	b.count(h.Caller, total, 1)
	h.bytes = total
}

// count adds a hold of some size to the sums, or with a sign of -1 takes it away.
func (b *Budget) count(caller int, size, sign int64) {
	if b.smallBytes == nil {
		b.smallBytes, b.largeByCaller = map[int]int64{}, map[int]int64{}
	}
	b.bytes += sign * size
	switch {
	case size > smallCall:
		b.largeBytes += sign * size
		b.largeByCaller[caller] += sign * size
	case size > 0:
		b.smallBytes[caller] += sign * size
	}
}

// takeShare is the last resort after makeRoom. It evicts the large replies of another caller that has over half
// of the budget, even if they are being read. The caller holds mu.
func (b *Budget) takeShare(h *Hold, total, limit int64) bool {
	more, half := total-h.bytes, (b.maxBytes-reserveBytes)/2
	if total <= smallCall || b.largeByCaller[h.Caller]+more > half {
		return false
	}
	for victim := b.oldest; victim != nil && b.bytes+more > limit; {
		next := victim.newer
		if victim.reply && victim.bytes > smallCall && b.largeByCaller[victim.Caller] > half {
			b.evict(victim)
		}
		victim = next
	}
	return b.bytes+more <= limit
}

// makeRoom evicts calls until h can hold total bytes with the budget no fuller than
// limit, and reports whether it got there. The caller holds mu.
func (b *Budget) makeRoom(h *Hold, total, limit int64) bool {
	target := limit - (total - h.bytes)
	if b.bytes <= target {
		return true
	}
	b.lastFull = time.Now()
	for victim := b.oldest; victim != nil && b.bytes > target; {
		next, idle := victim.newer, b.lastFull.Sub(victim.progress)
		switch {
		case victim == h:
		case victim.reply && idle < b.replyGrace && (b.graceBytes == 0 || b.bytes < b.graceBytes):
			return false // A budget's transfers are all replies or all requests, and the rest are newer.
		case total > smallCall && victim.bytes <= smallCall && idle < smallGrace:
		case victim.reply, idle >= stallTime, !h.bulky, victim.bytes < h.bytes:
			// Among bulky requests that are making progress, the one that is furthest along
			// wins. Otherwise too many at once could evict each other for ever.
			b.evict(victim)
		}
		victim = next
	}
	return b.bytes <= target
}

func (b *Budget) evict(h *Hold) {
	h.transfer.Abort()
	h.evicted = true
	b.evictions++
	b.drop(h)
}

func (b *Budget) drop(h *Hold) {
	b.unlink(h)
	b.resize(h, 0)
}

// Release gives back all that h holds. It may be called more than once.
func (h *Hold) Release() {
	if h.budget == nil {
		return
	}
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	h.budget.drop(h)
}

// Await records that the call now waits for its client, and so may be evicted.
func (h *Hold) Await(t Transfer) {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	h.budget.link(h, t)
}

// Advance records that the transfer has moved another piece, unless it has ended.
func (h *Hold) Advance() {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if t := h.transfer; t != nil {
		b.unlink(h)
		b.link(h, t)
	}
}

// Resume ends the wait for the client. It fails if the call has been evicted.
func (h *Hold) Resume() error {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	h.budget.unlink(h)
	h.bulky = false
	if h.evicted {
		return errEvicted
	}
	return nil
}

func (b *Budget) link(h *Hold, t Transfer) {
	h.transfer, h.progress, h.older = t, time.Now(), b.newest
	if b.newest == nil {
		b.oldest = h
	} else {
		b.newest.newer = h
	}
	b.newest = h
}

func (b *Budget) unlink(h *Hold) {
	if h.transfer == nil {
		return
	}
	if h.older == nil {
		b.oldest = h.newer
	} else {
		h.older.newer = h.newer
	}
	if h.newer == nil {
		b.newest = h.older
	} else {
		h.newer.older = h.older
	}
	h.transfer, h.older, h.newer = nil, nil, nil
}

// Expire evicts the transfers that have stalled for StallTimeout, and releases orphaned ones.
func (b *Budget) Expire(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for h := b.oldest; h != nil && now.Sub(h.progress) >= stallTime; {
		next := h.newer
		if h.transfer.Orphaned() {
			b.drop(h)
		} else if now.Sub(h.progress) >= StallTimeout {
			b.evict(h)
		}
		h = next
	}
}

// Usage is the state of a budget at one moment.
type Usage struct {
	Bytes, Refusals, Evictions int64
	Stalled                    int // calls
	lastFull                   time.Time
}

// Usage counts as stalled the transfers that have made no progress since a time.
func (b *Budget) Usage(stalledBefore time.Time) Usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	u := Usage{Bytes: b.bytes, Refusals: b.refusals, Evictions: b.evictions, lastFull: b.lastFull}
	for h := b.oldest; h != nil && h.progress.Before(stalledBefore); h = h.newer {
		u.Stalled++
	}
	return u
}
