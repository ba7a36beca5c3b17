package milvus

import (
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
)

const (
	// A call that holds at most smallCall may use a budget's reserve. Larger ones may
	// not, so no number of them can keep out an ordinary search or delete.
	smallCall    = 1 << 20
	reserveBytes = 32 << 20
	// A transfer has stalled if it has not moved a whole piece in stallTime. A piece is at
	// most pieceBytes, so a client that trickles bytes stalls just as a silent one does.
	stallTime  = time.Second
	pieceBytes = 1 << 20
	// A large call cannot evict a small one until that has made no progress for smallGrace.
	smallGrace = 100 * time.Millisecond
	// stallTimeout is how long a stalled transfer lasts if nobody needs its memory.
	stallTimeout = 30 * time.Second
	// A request is bulky if it may be longer than bulkyRequest.
	bulkyRequest = 8 << 20
)

var errEvicted = failure.Overloaded.Errorf("the request was arriving too slowly, and this gateway needed its memory; retry later")

// budget bounds the memory of one kind of call.
//
// A call waits either for the cluster or for its client, which may never send the rest of
// a request or read a reply. When the budget is full, calls that wait for their clients
// are evicted to make room, beginning with the one that has gone longest without progress.
// Only if that is not enough is the new call refused, in a way that stock clients retry.
// So a client cannot keep memory from others by doing nothing.
type budget struct {
	name     string
	maxBytes int64
	// replyGrace is how long a reply must have made no progress before it may be evicted.
	// That closes its connection, which other calls may share.
	replyGrace time.Duration

	mu             sync.Mutex // guards the fields below, and those of its holds
	bytes          int64
	oldest, newest *hold // of those that wait for a client, by their last progress
	refusals       int64
	evictions      int64
	lastFull       time.Time // when a call was last refused or evicted to make room
}

// transfer is a request or a reply on its way.
type transfer interface {
	// abort ends the transfer, without blocking.
	abort()
	// orphaned reports whether its connection has closed, with nobody left to release it.
	orphaned() bool
}

// hold is the memory that one call has taken from one budget.
type hold struct {
	budget *budget
	bytes  int64
	// bulky says that it is for a large request that is still arriving.
	bulky bool
	// reply says that the transfer is of a reply.
	reply   bool
	evicted bool

	transfer     transfer  // or nil, unless the call waits for its client
	progress     time.Time // of the transfer, most recently
	older, newer *hold
}

// grow raises the hold to total bytes, if it is less. A call whose estimate exceeds the
// budget is charged nearly all of it, so that it can still run, with no other large call.
func (h *hold) grow(total int64) error {
	b := h.budget
	limit := b.maxBytes
	if total > smallCall {
		limit -= reserveBytes
		total = min(total, limit-reserveBytes)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case h.evicted:
		return errEvicted
	case total <= h.bytes:
		return nil
	case !b.makeRoom(h, total, limit):
		b.refusals++
		return failure.Overloaded.Errorf("this gateway has %d MiB of %s in flight; retry later", b.bytes>>20, b.name)
	}
	b.bytes += total - h.bytes
	h.bytes = total
	return nil
}

// force sets the hold to total bytes, even if that overfills the budget. It is for a reply,
// which cannot be refused, since its write may have been applied.
func (h *hold) force(total int64) {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.makeRoom(h, total, b.maxBytes)
	b.bytes += total - h.bytes
	h.bytes = total
}

// makeRoom evicts calls until h can hold total bytes with the budget no fuller than
// limit, and reports whether it got there. The caller holds mu.
func (b *budget) makeRoom(h *hold, total, limit int64) bool {
	target := limit - (total - h.bytes)
	if b.bytes <= target {
		return true
	}
	b.lastFull = time.Now()
	for victim := b.oldest; victim != nil && b.bytes > target; {
		next, idle := victim.newer, b.lastFull.Sub(victim.progress)
		switch {
		case victim == h:
		case victim.reply && idle < b.replyGrace:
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

func (b *budget) evict(h *hold) {
	h.transfer.abort()
	h.evicted = true
	b.evictions++
	b.drop(h)
}

func (b *budget) drop(h *hold) {
	b.unlink(h)
	b.bytes -= h.bytes
	h.bytes = 0
}

// release gives back all that h holds. It may be called more than once.
func (h *hold) release() {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	h.budget.drop(h)
}

// await records that the call now waits for its client, and so may be evicted.
func (h *hold) await(t transfer) {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	h.budget.link(h, t)
}

// advance records that the transfer has moved another piece, unless it has ended.
func (h *hold) advance() {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if t := h.transfer; t != nil {
		b.unlink(h)
		b.link(h, t)
	}
}

// resume ends the wait for the client. It fails if the call has been evicted.
func (h *hold) resume() error {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	h.budget.unlink(h)
	h.bulky = false
	if h.evicted {
		return errEvicted
	}
	return nil
}

func (b *budget) link(h *hold, t transfer) {
	h.transfer, h.progress, h.older = t, time.Now(), b.newest
	if b.newest == nil {
		b.oldest = h
	} else {
		b.newest.newer = h
	}
	b.newest = h
}

func (b *budget) unlink(h *hold) {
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

// expire evicts the transfers that have stalled for stallTimeout, and releases orphaned ones.
func (b *budget) expire(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for h := b.oldest; h != nil && now.Sub(h.progress) >= stallTime; {
		next := h.newer
		if h.transfer.orphaned() {
			b.drop(h)
		} else if now.Sub(h.progress) >= stallTimeout {
			b.evict(h)
		}
		h = next
	}
}

// usage is the state of a budget at one moment.
type usage struct {
	bytes, refusals, evictions int64
	stalled                    int // calls
	lastFull                   time.Time
}

// usage counts as stalled the transfers that have made no progress since a time.
func (b *budget) usage(stalledBefore time.Time) usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	u := usage{bytes: b.bytes, refusals: b.refusals, evictions: b.evictions, lastFull: b.lastFull}
	for h := b.oldest; h != nil && h.progress.Before(stalledBefore); h = h.newer {
		u.stalled++
	}
	return u
}
