package segment

import "math/bits"

// filterBitsPerKey rules out 98% of the keys that a filter lacks.
const filterBitsPerKey = 16

// keyFilter is a Bloom filter of keys' seeded hashes, a power of two long. It suits
// a replay because nearly all of the changed keys are some other region's.
type keyFilter []uint64

func newKeyFilter(keys int) keyFilter {
	return make(keyFilter, max(1, filterBitsPerKey<<bits.Len(uint(keys))/64))
}

// bits returns the word that a hash falls in, and its two bits there.
func (f keyFilter) bits(hash uint64) (word *uint64, mask uint64) {
	return &f[hash>>12&uint64(len(f)-1)], 1<<(hash&63) | 1<<(hash>>6&63)
}

func (f keyFilter) add(hash uint64) {
	word, mask := f.bits(hash)
	*word |= mask
}

func (f keyFilter) mayHave(hash uint64) bool {
	word, mask := f.bits(hash)
	return *word&mask == mask
}
