package schema

import "github.com/parcelbright/tidewater/internal/base/codec"

// Write is one shard's part of a client's call. It applies atomically: first
// the deletes, then the rows, each replacing any earlier row with its key.
type Write struct {
	Deletes []Key
	Rows    Rows
	// Tags is empty, or holds for each row the cell that the writer found
	// nearest. A tag is a hint: its cell may be gone by the time it is read.
	Tags []Tag
}

// DeleteCause says why keys were deleted. Logs and the record of takedowns store it, from compat.Attributed on.
// Only imports and switches treat the causes differently.
type DeleteCause uint8

// The causes of a delete.
const (
	Takedown DeleteCause = iota // by key, or a cause that was not recorded
	Expiry                      // the purge of rows that a TTL had hidden
	Truncate
	ByFilter // or the drop of a partition: a takedown, as is one by key
)

// Clears reports whether such a delete only clears rows away, and so is no takedown.
func (c DeleteCause) Clears() bool { return c == Expiry || c == Truncate }

// Tag names a cell of the sealed side.
type Tag struct {
	Region uint32
	Cell   uint32
}

// Size returns roughly how many bytes x takes when encoded.
func (x *Write) Size() int {
	size := x.Rows.Size() + keyBytes*len(x.Deletes)
	for _, key := range x.Deletes {
		size += len(key.Str)
	}
	return size
}

// heldKeyBytes is about the memory that a deleted key takes beside its text: a Key, and its place in a log entry.
const heldKeyBytes = 32

// DeleteMemory returns roughly how much memory x's deletes take while they are unsealed.
func (x *Write) DeleteMemory() int {
	size := heldKeyBytes * len(x.Deletes)
	for _, key := range x.Deletes {
		size += len(key.Str)
	}
	return size
}

// Split returns each shard's part of a write that has no tags. The parts share four allocations.
func (x *Write) Split(shards int) []Write {
	if shards == 1 {
		return []Write{*x}
	}
	counts := make([]struct{ deletes, rows int }, shards)
	for _, key := range x.Deletes {
		counts[key.Shard(shards)].deletes++
	}
	for _, key := range x.Rows.Keys {
		counts[key.Shard(shards)].rows++
	}
	parts := make([]Write, shards)
	keys, vectors, attrs := make([]Key, len(x.Deletes)+x.Rows.Len()), make([]float32, len(x.Rows.Vectors)), make([][]byte, x.Rows.Len())
	for i, n := range counts {
		parts[i].Deletes = takeRoom(&keys, n.deletes)
		parts[i].Rows = Rows{Keys: takeRoom(&keys, n.rows), Vectors: takeRoom(&vectors, n.rows*x.Rows.Dim()), Attrs: takeRoom(&attrs, n.rows)}
	}
	for _, key := range x.Deletes {
		part := &parts[key.Shard(shards)]
		part.Deletes = append(part.Deletes, key)
	}
	for i, key := range x.Rows.Keys {
		parts[key.Shard(shards)].Rows.Append(x.Rows.Row(i))
	}
	return parts
}

// takeRoom cuts an empty slice with a capacity of n from the front of free. It is nil if n is 0.
func takeRoom[T any](free *[]T, n int) (room []T) {
	if n > 0 {
		room, *free = (*free)[:0:n], (*free)[n:]
	}
	return room
}

// Encode implements codec.Encoder.
func (x *Write) Encode(w *codec.Writer) {
	EncodeKeys(w, x.Deletes)
	x.Rows.Encode(w)
	EncodeTags(w, x.Tags)
}

// Decode implements codec.Decoder.
func (x *Write) Decode(r *codec.Reader) { new(WriteDecoder).Decode(r, x) }

// EncodeTags writes a list of tags.
func EncodeTags(w *codec.Writer, tags []Tag) {
	w.Count(len(tags))
	for _, tag := range tags {
		w.Uint(uint64(tag.Region))
		w.Uint(uint64(tag.Cell))
	}
}

// DecodeTags reads what EncodeTags wrote.
func DecodeTags(r *codec.Reader) []Tag { return new(WriteDecoder).decodeTags(r) }
