package lastwrite

import "math/bits"

const (
	// digestsPerWord gives about two false positives in a hundred.
	digestsPerWord = 6
	// maxFiltered is the count of entries in the largest run that has a filter, which then takes 2.8 MB.
	maxFiltered = 1 << 21
)

// filter is a blocked Bloom filter of a run's digests, with one word for a block. Nearly every lookup is for
// a digest that no run has, and would otherwise read and check a block of each. The nil filter admits all.
type filter []uint64

// newFilter returns an empty filter for up to so many digests, or nil if they are too many.
func newFilter(count int64) filter {
	if count > maxFiltered {
		return nil
	}
	return make(filter, count/digestsPerWord+1)
}

// place returns a digest's word and its bits there. Words rise with the digests of each kind, so a run fills them in order.
func (f filter) place(digest uint64) (word *uint64, mask uint64) {
	at, _ := bits.Mul64(digest<<1, uint64(len(f))) // without callBit
	return &f[at], 1<<(digest&63) | 1<<(digest>>6&63) | 1<<(digest>>12&63) | 1<<(digest>>18&63)
}

func (f filter) add(digest uint64) {
	word, mask := f.place(digest)
	*word |= mask
}

func (f filter) admits(digest uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.place(digest)
	return *word&mask == mask
}
