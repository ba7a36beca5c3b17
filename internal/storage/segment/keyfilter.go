package segment

import "math/bits"

// filterBitsPerKey rules out 98% of the keys that a filter lacks.
const filterBitsPerKey = 16

// KeyFilter is a Bloom filter of keys' seeded hashes, a power of two long. It suits
// a replay because nearly all of the changed keys are some other region's.
type KeyFilter []uint64

// NewKeyFilter returns an empty filter with room for so many keys.
func NewKeyFilter(keys int) KeyFilter {
	return make(KeyFilter, max(1, filterBitsPerKey<<bits.Len(uint(keys))/64))
}

// bits returns the word that a hash falls in, and its two bits there.
func (f KeyFilter) bits(hash uint64) (word *uint64, mask uint64) {
	return &f[hash>>12&uint64(len(f)-1)], 1<<(hash&63) | 1<<(hash>>6&63)
}

// Add adds the key that has a seeded hash.
func (f KeyFilter) Add(hash uint64) {
	word, mask := f.bits(hash)
	*word |= mask
}

// MayHave reports whether the key that has a seeded hash may have been added.
func (f KeyFilter) MayHave(hash uint64) bool {
	word, mask := f.bits(hash)
	return *word&mask == mask
}
