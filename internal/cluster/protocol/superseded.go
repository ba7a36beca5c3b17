package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// KindSuperseded is the kind of SupersededMethod.
const KindSuperseded transport.Kind = 86

// SupersededMethod has a gateway apply the takedowns that a forced recovery gave up. It is safe to repeat. It needs compat.Attributed.
var SupersededMethod = Control[SupersededWrites, struct{}](KindSuperseded)

// SupersededWrites is some writes of a log that a forced recovery has replaced. Lifts come first, and then the oldest.
type SupersededWrites struct {
	Shard  catalog.ShardID
	Writes []MirroredWrite
}
