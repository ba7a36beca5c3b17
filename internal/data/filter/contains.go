package filter

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// anyElement reports whether an element of an Array or of a JSON array passes a test.
func (r *row) anyElement(array schema.Value, test func(schema.Value) bool) bool {
	if array.Type == schema.Array && r.meter.spend(arrayByteWork*len(array.Bytes)) {
		for v := range array.Elements() {
			if test(v) {
				return true
			}
		}
	} else if isArray(array) && r.meter.spend(jsonByteWork*len(array.Bytes)) {
		for item, rest := nextJSON(array.Bytes[1:]); item != nil; item, rest = nextJSON(rest) {
			if test(r.parseElement(item)) {
				return true
			}
		}
	}
	return false
}

// parseElement is fromJSON for an element of an array, with its work counted.
func (r *row) parseElement(item []byte) schema.Value {
	r.meter.spend(jsonElementWork)
	return r.fromJSON(item)
}

func (r *row) containsAny(array schema.Value, set []schema.Value) bool {
	return r.anyElement(array, func(v schema.Value) bool { return r.meter.spend(lookupWork(set)) && r.isListed(set, v) })
}

// containsAll reads the array once for the set's scalars, and once for each of the lists that end the set.
func (r *row) containsAll(array schema.Value, set []schema.Value) bool {
	scalars := sort.Search(len(set), func(i int) bool { return set[i].Type == schema.Array })
	if scalars > 0 && !r.containsScalars(array, set[:scalars]) {
		return false
	}
	for i := scalars; i < len(set); i++ {
		if !r.containsAny(array, set[i:i+1]) {
			return false
		}
	}
	return array.Type == schema.Array || isArray(array)
}

// containsScalars reports whether the array has every value of a set that is not empty, and has no lists.
func (r *row) containsScalars(array schema.Value, set []schema.Value) bool {
	if len(set) > len(array.Bytes) { // An element takes at least a byte.
		return false
	}
	var few [64]bool // so that a usual set needs no allocation
	seen, unseen := few[:], len(set)
	if len(set) > len(few) {
		seen = make([]bool, len(set))
	}
	return r.anyElement(array, func(v schema.Value) bool {
		r.meter.spend(lookupWork(set))
		if i, found := slices.BinarySearchFunc(set, v, compare); found && !seen[i] {
			seen[i] = true
			unseen--
		}
		return unseen == 0
	})
}

// lookupWork is the cost of a search of a set beyond its first comparison, which is counted with the element.
func lookupWork(set []schema.Value) int { return comparisonWork * bits.Len(uint(len(set)/2)) }
