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
