package shard

import (
	"iter"
	"slices"
	"sort"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// retry says that the write with some ID has been applied.
type retry struct {
	id           [16]byte
	time, expiry hlc.Timestamp
	skipped      []schema.Key // see write.skipped
	clientExpiry bool         // see protocol.Attempt
}

// retryList holds retries by rising time. A busy shard has some 200,000, and a thirtieth of them expire each second.
// They lie in blocks that know when their first one expires, so that forgetting those neither reads nor moves the rest.
// The zero value is empty.
type retryList struct {
	blocks []retryBlock // none is empty
	count  int
}

// retriesPerBlock take 64 KB, and a few microseconds to search.
const retriesPerBlock = 1024

type retryBlock struct {
	retries []retry
	// No retry expires before these: by the log's time, and by the clients'.
	firstExpiry, firstClientExpiry hlc.Timestamp
}

func (b *retryBlock) noteExpiry(x *retry) {
	if x.clientExpiry {
		b.firstClientExpiry = min(b.firstClientExpiry, x.expiry)
	} else {
		b.firstExpiry = min(b.firstExpiry, x.expiry)
	}
}

// add takes a retry that is later than all the others.
func (l *retryList) add(x retry) {
	if n := len(l.blocks); n == 0 || len(l.blocks[n-1].retries) == retriesPerBlock {
		// The first block grows by appends, since most shards are nearly idle.
		l.blocks = append(l.blocks, retryBlock{make([]retry, 0, min(n, 1)*retriesPerBlock), hlc.Max, hlc.Max})
	}
	b := &l.blocks[len(l.blocks)-1]
	b.retries = append(b.retries, x)
	b.noteExpiry(&x)
	l.count++
}

// all yields the retries in order. The caller may put off their expiries.
func (l *retryList) all() iter.Seq[*retry] {
	return func(yield func(*retry) bool) {
		for _, b := range l.blocks {
			for i := range b.retries {
				if !yield(&b.retries[i]) {
					return
				}
			}
		}
	}
}

// locate returns how many blocks begin at or before t, and the retries of the last of them that are no later than t.
func (l *retryList) locate(t hlc.Timestamp) (blocks int, last []retry) {
	blocks = sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].retries[0].time > t })
	if blocks == 0 {
		return 0, nil
	}
	last = l.blocks[blocks-1].retries
	return blocks, last[:sort.Search(len(last), func(i int) bool { return last[i].time > t })]
}

// at returns the retry of the write stamped t, or nil.
func (l *retryList) at(t hlc.Timestamp) *retry {
	if _, last := l.locate(t); len(last) > 0 && last[len(last)-1].time == t {
		return &last[len(last)-1]
	}
	return nil
}

// through returns the retries at or before t. The result shares their memory, so it can only be read, and only until l.expire is called.
func (l *retryList) through(t hlc.Timestamp) retryList {
	blocks, last := l.locate(t)
	cut := retryList{blocks: slices.Clone(l.blocks[:blocks])}
	if blocks > 0 {
		cut.blocks[blocks-1].retries = last
	}
	for _, b := range cut.blocks {
		cut.count += len(b.retries)
	}
	return cut
}

// expire removes the retries that expire before the log's time, or for a client's ID the wall clock's. It shows each to leaving.
func (l *retryList) expire(logTime, wall hlc.Timestamp, leaving func(*retry)) {
	for i := range l.blocks {
		b := &l.blocks[i]
		if b.firstExpiry >= logTime && b.firstClientExpiry >= wall {
			continue
		}
		kept := b.retries[:0]
		b.firstExpiry, b.firstClientExpiry = hlc.Max, hlc.Max
		for j := range b.retries {
			x := &b.retries[j]
			if x.clientExpiry && x.expiry < wall || !x.clientExpiry && x.expiry < logTime {
				leaving(x)
				l.count--
			} else {
				b.noteExpiry(x)
				kept = append(kept, *x)
			}
		}
		clear(b.retries[len(kept):])
		b.retries = kept
		if len(kept) < cap(kept)/4 { // A few long-lived IDs must not hold a whole block's memory.
			b.retries = slices.Clone(kept)
		}
	}
	l.blocks = slices.DeleteFunc(l.blocks, func(b retryBlock) bool { return len(b.retries) == 0 })
}
