package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// tagSpent is a trailing extension of the reply to a ReadSealed. It needs compat.Retained.
const tagSpent = codec.Tag(1)

// Spent is how long a query node had a read. The rest of the round trip went on the links and their queues.
type Spent struct{ Queued, Working time.Duration }

// Append adds s to a reply that is otherwise complete.
func (s Spent) Append(w *codec.Writer) {
	w.Extension(tagSpent, func() {
		w.Uint(uint64(s.Queued.Microseconds()))
		w.Uint(uint64(s.Working.Microseconds()))
	})
}

// ReadSpent reads the extensions that end a reply. It returns the zero value if the node did not say.
func ReadSpent(r *codec.Reader) (s Spent) {
	r.TrailingExtensions(func(tag codec.Tag) bool {
		if tag != tagSpent {
			return false
		}
		s.Queued = time.Duration(r.Uint()) * time.Microsecond
		s.Working = time.Duration(r.Uint()) * time.Microsecond
		return true
	})
	return s
}
