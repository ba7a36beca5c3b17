package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
)

// Condition makes a write conditional, key by key. The shard applies the deletes and
// rows whose keys meet it, and lists the other keys in the Outcome as skipped. The zero
// value is met by every key.
//
// A shard may also skip a key that it cannot check, because its log has been trimmed past
// UnchangedSince or the check would take too long. The writer treats every skipped key
// alike: it reads the key again at a newer snapshot, and decides afresh.
type Condition struct {
	// UnchangedSince is the snapshot that the writer read. A key meets the condition if it
	// has been neither written nor deleted after it.
	UnchangedSince hlc.Timestamp
	// OrMatches, unless nil, also accepts a changed key whose newest row passes this filter.
	// Without it, a key that is rewritten more often than once a round trip is always skipped.
	// A delete whose Guard is Unkeyed is not refused if its call has ended since. It loses OrMatches. See also GuardFlags.Began.
	OrMatches *filter.Expr
	// AutoIDs says that the write inserts rows whose keys no other such write has. The shard may then
	// check it against only the rows that clients gave keys to, so that concurrent inserts do not crowd each other out.
	AutoIDs bool
	// FromClient says that a client chose UnchangedSince. It may then be much older, so the shard also consults its tables of
	// recent writes. It may also be no snapshot of this log at all, and then no key meets the condition.
	FromClient bool
}

// Set reports whether the write is conditional.
func (c *Condition) Set() bool { return c.UnchangedSince != 0 }

// Encode implements codec.Encoder.
func (c *Condition) Encode(w *codec.Writer) {
	w.Uint(uint64(c.UnchangedSince))
	if c.Set() {
		c.OrMatches.Encode(w)
		w.Bool(c.AutoIDs)
		w.Bool(c.FromClient)
	}
}

// Decode implements codec.Decoder.
func (c *Condition) Decode(r *codec.Reader) {
	*c = Condition{UnchangedSince: hlc.Timestamp(r.Uint())}
	if c.Set() {
		c.OrMatches = filter.Decode(r)
		c.AutoIDs, c.FromClient = r.Bool(), r.Bool()
	}
}
