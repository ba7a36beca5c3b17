package query

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// maxKeyCalls is room for every gateway, each of which makes one or two at a time.
const maxKeyCalls = 128

// keys tells a gateway's directory which keys some regions have gained.
func (s *Server) keys(_ context.Context, body []byte) (_ []byte, err error) {
	var ask protocol.AskKeys
	if err := codec.Unmarshal(body, &ask); err != nil {
		return nil, failure.Invalid.Errorf("asking for keys: %w", err)
	}
	defer s.node.Panics.Recover(s.node.State.Catalog().NameOf(ask.Collection), "listing the keys", &err)
	v, err := s.follower(ask.Collection).pin(ask.Stamp)
	if err != nil {
		return nil, err
	}
	defer v.unpin()
	return codec.Marshal(new(v.Keys(&ask))), nil
}
