package query

import (
	"context"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// maxKeyCalls is room for every gateway, each of which makes one or two at a time.
const maxKeyCalls = 128

// keys tells a gateway's directory which keys some regions have gained.
func (s *Server) keys(_ context.Context, ask protocol.AskKeys) (_ protocol.Keys, err error) {
	defer s.node.Panics.Recover(s.node.State.Catalog().NameOf(ask.Collection), "listing the keys", &err)
	v, err := s.follower(ask.Collection).pin(ask.Stamp)
	if err != nil {
		return protocol.Keys{}, err
	}
	defer v.unpin()
	return v.Keys(&ask), nil
}
