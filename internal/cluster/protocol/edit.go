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
}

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
	w.Bool(e != nil)
	if e == nil {
		return
	}
	e.Edit.Encode(w)
	w.Uint64(uint64(e.ReadAt))
	schema.EncodeKeys(w, e.Skipped)
	schema.EncodeKeys(w, e.Missing)
}

// DecodeEdit reads what Edit.Encode wrote.
func DecodeEdit(r *codec.Reader) *Edit {
	if !r.Bool() {
		return nil
	}
	e := new(Edit)
	e.Edit.Decode(r)
	e.ReadAt, e.Skipped, e.Missing = hlc.Timestamp(r.Uint64()), schema.DecodeKeys(r), schema.DecodeKeys(r)
	return e
}
