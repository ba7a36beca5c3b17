package schema

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// VersionField stands for the name of the field that holds rows' versions. Only the
// versions of one field are compared. It is zero if a write has none.
type VersionField uint32

// VersionFieldOf returns what stands for a field's name.
func VersionFieldOf(name string) VersionField { return VersionField(xxhash.Sum64String(name)) | 1 }

// FinalVersion is the version of a delete that was given none. No versioned write outranks it.
const FinalVersion = math.MaxInt64

// DeleteVersions has the version at which a write deletes each of its keys.
type DeleteVersions struct {
	Field  VersionField
	Values []int64 // in the order of Write.Deletes
}

// Encode implements codec.Encoder.
func (v *DeleteVersions) Encode(w *codec.Writer) {
	w.Uint32(uint32(v.Field))
	w.Count(len(v.Values))
	for _, value := range v.Values {
		w.Int(value)
	}
}

// Decode implements codec.Decoder.
func (v *DeleteVersions) Decode(r *codec.Reader) {
	v.Field = VersionField(r.Uint32())
	v.Values = make([]int64, r.Count(1))
	for i := range v.Values {
		v.Values[i] = r.Int()
	}
}

// Tombstone returns the row that stands for a key which is DeletedAtVersion.
func (e *Edit) Tombstone(version int64) Row {
	return Row{Attrs: WithAttr(nil, e.Ops[e.Version.Op].Attr, Value{Type: Int64, Int: version})}
}

// outranks reports whether a patch is newer than a Tombstone. A tie goes to the delete, whatever the comparison.
func (e *Edit) outranks(patch, tombstone Row) bool {
	attr := e.Ops[e.Version.Op].Attr
	return Attr(patch.Attrs, attr).Int > Attr(tombstone.Attrs, attr).Int
}
