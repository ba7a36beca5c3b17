package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// KindElected is a message from a stream node to a gateway: Elected. It needs compat.Audited.
const KindElected transport.Kind = 242

// Elected says that its sender has begun to lead a shard. It only tells a gateway where to send, and proves nothing to a query.
type Elected struct {
	Shard          catalog.ShardID
	Term, LogEpoch uint64
}

// Encode implements codec.Encoder.
func (m *Elected) Encode(w *codec.Writer) {
	encodeShard(w, m.Shard)
	w.Uint(m.Term)
	w.Uint(m.LogEpoch)
}

// Decode implements codec.Decoder.
func (m *Elected) Decode(r *codec.Reader) { *m = Elected{decodeShard(r), r.Uint(), r.Uint()} }

// Beat is what a leader asks of its followers, in each Raft message. It needs compat.Audited.
type Beat struct {
	// Promised says that the leader will speak again within a few milliseconds, and may be replaced if it does not.
	Promised bool
	// Heir, unless empty, should then replace it, if no other follower has a better log.
	Heir transport.Addr
}
