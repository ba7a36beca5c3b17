package schema

// KeyRange is the keys that fall on one of some number of shards.
type KeyRange struct{ Shard, Of int }

// RangeOf returns the one of some number of ranges that has the keys with a hash.
func RangeOf(hash uint64, of int) KeyRange { return KeyRange{int((hash >> 32) * uint64(of) >> 32), of} }

// Contains reports whether the key is in the range.
func (r KeyRange) Contains(key Key) bool { return key.Shard(r.Of) == r.Shard }

// Overlaps reports whether some key could be in both ranges.
func (r KeyRange) Overlaps(other KeyRange) bool {
	return r.Shard*other.Of < (other.Shard+1)*r.Of && other.Shard*r.Of < (r.Shard+1)*other.Of
}

// SplitInto adds each of x's deletes and rows to the part for its shard, and keeps their order.
// There is one part for each shard.
func (x *Write) SplitInto(parts []Write) {
	for _, key := range x.Deletes {
		part := &parts[key.Shard(len(parts))]
		part.Deletes = append(part.Deletes, key)
	}
	for i, key := range x.Rows.Keys {
		part := &parts[key.Shard(len(parts))]
		part.Rows.Append(x.Rows.Row(i))
		if len(x.Tags) > 0 || len(part.Tags) > 0 {
			// A part may get rows with tags and rows without. The zero tag names no cell.
			part.Tags = append(part.Tags, make([]Tag, part.Rows.Len()-len(part.Tags))...)
		}
		if len(x.Tags) > 0 {
			part.Tags[len(part.Tags)-1] = x.Tags[i]
		}
	}
}
