package growing

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const causesTag = codec.Tag(1)

// EncodeCauses ends a message with the causes of its changes, unless all are schema.Takedown.
func EncodeCauses(w *codec.Writer, changes []*Change) {
	if !slices.ContainsFunc(changes, func(c *Change) bool { return c.Cause != schema.Takedown }) {
		return
	}
	w.Extension(causesTag, func() {
		for _, c := range changes {
			w.Byte(byte(c.Cause))
		}
	})
}

// DecodeCauses reads what EncodeCauses wrote.
func DecodeCauses(r *codec.Reader, changes []*Change) {
	r.TrailingExtensions(func(tag codec.Tag) bool {
		if tag != causesTag {
			return false
		}
		for _, c := range changes {
			c.Cause = schema.DeleteCause(r.Byte())
		}
		return true
	})
}
