package growing

import (
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// While nothing is sealed, most of a segment's rows may come to be overwritten or deleted. The history
// therefore keeps a bitmap of the entries that are the newest version of their key, and a scan visits only those.

// markLive updates the bitmap for the entries from an index onward, which have just been linked.
func (h *history) markLive(first int) {
	for i := first; i < len(h.entries); i++ {
		word, mask := h.bit(i)
		if word == len(h.live) {
			h.live = append(h.live, 0)
		}
		e := &h.entries[i]
		if e.place >= 0 {
			h.live[word] |= mask
		}
		for older := h.older(i); older >= 0; older = h.older(older) {
			if o := &h.entries[older]; o.hash == e.hash && h.version(o).key() == h.version(e).key() {
				e.replaces = uint32(i - older)
				word, mask := h.bit(older)
				h.live[word] &^= mask
				break
			}
		}
	}
}

// bit returns the place in live of the entry at an index.
func (h *history) bit(i int) (word int, mask uint64) {
	at := int(h.droppedEntries%64) + i
	return at / 64, 1 << (at % 64)
}

// liveRows is the rows of an interval that are live at its end. It is read without the history's lock.
type liveRows struct {
	changes []*Change
	entries []entry  // those of the changes
	words   []uint64 // a bitmap in which entries[i] has the bit offset + i
	offset  int
	first   int // how many entries the history has ever had before entries[0]
	// replaced lists the live rows whose keys have changed since, by their indexes in entries.
	replaced []int
}

// liveRows returns the live rows of changes, which are all those of (after, through]. It returns
// none if a trim has taken some of the changes.
func (s *Segment) liveRows(changes []*Change, after, through hlc.Timestamp) liveRows {
	if len(changes) == 0 {
		return liveRows{}
	}
	s.IndexKeys()
	h := &s.keys
	h.mu.RLock()
	defer h.mu.RUnlock()
	firstChange, first := h.countThrough(after)
	endChange, end := h.countThrough(through)
	if endChange-firstChange != len(changes) || first == end {
		return liveRows{}
	}
	firstWord, firstMask := h.bit(first)
	lastWord, lastMask := h.bit(end - 1)
	l := liveRows{changes: changes, entries: h.entries[first:end], words: slices.Clone(h.live[firstWord : lastWord+1]), offset: bits.TrailingZeros64(firstMask)}
	l.changes = changes[h.changeIndex(&l.entries[0])-firstChange:]
	l.first = int(h.droppedEntries) + first
	l.words[0] &^= firstMask - 1
	l.words[len(l.words)-1] &= lastMask | (lastMask - 1)
	for later := end; later < len(h.entries); later++ {
		i := later - int(h.entries[later].replaces)
		if first <= i && i < end && h.entries[i].place >= 0 {
			word, mask := h.bit(i)
			l.words[word-firstWord] |= mask
			l.replaced = append(l.replaced, i-first)
		}
	}
	return l
}

// countThrough returns how many changes, and how many entries, are at or before t.
func (h *keyTable) countThrough(t hlc.Timestamp) (changes, entries int) {
	changes = sort.Search(len(h.changes), func(i int) bool { return h.changes[i].Time > t })
	return changes, sort.Search(len(h.entries), func(i int) bool { return h.changeIndex(&h.entries[i]) >= changes })
}

// version returns the row of the entry at an index.
func (l *liveRows) version(i int) version {
	return version{l.changes[l.entries[i].change-l.entries[0].change], int(l.entries[i].place)}
}

func (l *liveRows) remove(i int) { l.words[(l.offset+i)/64] &^= 1 << ((l.offset + i) % 64) }

func (l *liveRows) count() (n int64) {
	for _, word := range l.words {
		n += int64(bits.OnesCount64(word))
	}
	return n
}

// runs yields the rows in runs of up to 64 neighbours in one change: the first of each, and how many it has.
func (l *liveRows) runs() iter.Seq2[version, int] {
	return func(yield func(version, int) bool) {
		for w, word := range l.words {
			for word != 0 {
				bit := bits.TrailingZeros64(word)
				i, n := 64*w+bit-l.offset, 1
				for word>>(bit+n)&1 != 0 && l.entries[i+n].change == l.entries[i].change {
					n++
				}
				if !yield(l.version(i), n) {
					return
				}
				word &^= 1<<(bit+n) - 1
			}
		}
	}
}
