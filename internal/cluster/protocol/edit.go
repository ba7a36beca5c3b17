package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Edit makes an Attempt one shard's part of a partial update. The gateway has applied the patches to the rows as
// they were at ReadAt, and the attempt's Write holds the results. The leader applies them again to any
// key that has changed since, so the edit takes effect at its place in the log and never conflicts.
//
// The Outcome's Skipped has the key of each patch that did not apply.
type Edit struct {
	schema.Edit
	ReadAt hlc.Timestamp
	// Skipped and Missing are those of the schema.Edited at ReadAt.
	Skipped, Missing []schema.Key
	// Inherits makes the attempt an upsert, with no patches. Its rows are whole, but have the integer attribute Inherited from
	// the rows that they replaced at ReadAt. The leader corrects that for the keys that have changed. It needs compat.Stamped.
	// An import's rows also inherit the time of any later listing: see GuardFlags.ListedAtAttr. Inherited is -1 if that is all.
	Inherits  bool
	Inherited int
}

// These begin an encoded Edit.
const (
	noEdit byte = iota
	patchingEdit
	inheritingEdit
)

// Size returns roughly how many bytes e takes when encoded. It may be nil.
func (e *Edit) Size() int {
	if e == nil {
		return 0
	}
	skipped, missing := schema.Write{Deletes: e.Skipped}, schema.Write{Deletes: e.Missing}
	return e.Patches.Size() + skipped.Size() + missing.Size()
}

// Encode implements codec.Encoder. The edit may be nil.
func (e *Edit) Encode(w *codec.Writer) {
	if e == nil {
		w.Byte(noEdit)
		return
	}
	if e.Inherits {
		w.Byte(inheritingEdit)
		w.Byte(byte(e.Inherited))
		w.Uint64(uint64(e.ReadAt))
		return
	}
	w.Byte(patchingEdit)
	e.Edit.Encode(w)
	w.Uint64(uint64(e.ReadAt))
	schema.EncodeKeys(w, e.Skipped)
	schema.EncodeKeys(w, e.Missing)
}

// DecodeEdit reads what Edit.Encode wrote.
func DecodeEdit(r *codec.Reader) *Edit {
	switch r.Byte() {
	case noEdit:
		return nil
	case inheritingEdit:
		return &Edit{Inherits: true, Inherited: int(int8(r.Byte())), ReadAt: hlc.Timestamp(r.Uint64())}
	case patchingEdit:
	default:
		r.FailTooNew("a kind of edit")
	}
	e := new(Edit)
	e.Edit.Decode(r)
	e.ReadAt, e.Skipped, e.Missing = hlc.Timestamp(r.Uint64()), schema.DecodeKeys(r), schema.DecodeKeys(r)
	return e
}
