package cluster

import (
	"math/rand/v2"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// maxRelays leaves a choice when one is the peer itself, and another is down.
const maxRelays = 4

// Relays returns a few stream nodes, for a detour between a gateway and a leader. They
// have processors to spare, and open links to both. They are drawn at random, so that
// no one of them carries all of a leader's replication streams.
func (s *State) Relays() []transport.Addr {
	relays := logMembers(s.Catalog())
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays[:min(len(relays), maxRelays)]
}
