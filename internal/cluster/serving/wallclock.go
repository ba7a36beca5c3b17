package serving

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// maxClockVoters outvote two wrong clocks. Every gateway asks the same nodes, so that all get the same time.
	maxClockVoters = 5
	clockVoteEvery = time.Second
)

// ExpiryTime returns the time by which a collection's rows are stamped, and their expiry is judged. Nothing else may
// be used for either. It is zero for a collection that has never had a TTL, whose calls thus never wait for a vote.
func (h *Host) ExpiryTime(def *catalog.Collection) time.Time {
	if !def.StampsRows() {
		return time.Time{}
	}
	return h.wall.Now()
}

// FreshExpiryTime is ExpiryTime after a new vote, for a change of TTL, whose time is kept for good.
func (h *Host) FreshExpiryTime() time.Time {
	h.wall.Vote()
	return h.wall.Now()
}

func (h *Host) keepClockCorrected(ctx context.Context) {
	for wait.Sleep(ctx, clockVoteEvery) == nil {
		if slices.ContainsFunc(h.State.Catalog().Collections, (*catalog.Collection).StampsRows) {
			h.wall.Vote()
		}
	}
}

func (h *Host) clockVoters() (voters []transport.Addr) {
	if !h.State.Catalog().Allows(compat.Fenced) {
		return nil
	}
	for _, m := range h.Meta.Members() {
		if m.Serves(meta.StreamRole) {
			voters = append(voters, m.Addr)
		}
	}
	slices.Sort(voters)
	return voters[:min(len(voters), maxClockVoters)]
}

func (h *Host) askClock(ctx context.Context, voter transport.Addr) (protocol.ClockReading, error) {
	return protocol.ClockMethod.Call(ctx, h.Net, voter, struct{}{})
}
