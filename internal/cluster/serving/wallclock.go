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

// ExpiryTime returns the time by which the expiry of a collection's rows is judged. Nothing else may be used for that.
// It is zero for a collection that has never had a TTL, whose calls thus never wait for a vote.
func (h *Host) ExpiryTime(def *catalog.Collection) time.Time {
	if !def.StampsRows() {
		return time.Time{}
	}
	now, _ := h.wall.Now()
	return now
}

// KnownExpiryTime is ExpiryTime if that would not wait, and otherwise reports false.
func (h *Host) KnownExpiryTime(def *catalog.Collection) (now time.Time, ok bool) {
	if !def.StampsRows() {
		return time.Time{}, true
	}
	return h.wall.Peek()
}

// StampTime returns the time from which a new row's TTL counts. It is ExpiryTime plus the clock's doubt. While no vote has checked
// that, it is no earlier than the logs' time: a row that is stamped by a slow clock is lost.
func (h *Host) StampTime(def *catalog.Collection) time.Time {
	now, checked := h.wall.Now()
	if checked {
		return now.Add(h.wall.Doubt())
	}
	return slices.MaxFunc([]time.Time{now, h.LogTime(def).Time()}, time.Time.Compare)
}

// FreshExpiryTime is ExpiryTime after a new vote, for a change of TTL, whose time is kept for good.
func (h *Host) FreshExpiryTime() time.Time {
	h.wall.Vote()
	now, _ := h.wall.Now()
	return now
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
	if len(voters) == 0 { // as for a gateway that has started while etcd is down
		voters = h.State.LogMembers()
	}
	slices.Sort(voters)
	return voters[:min(len(voters), maxClockVoters)]
}

func (h *Host) clockWitnesses() (gateways, others []transport.Addr) {
	if !h.State.Catalog().Allows(compat.Attributed) {
		return nil, nil
	}
	for _, m := range h.Meta.Members() {
		switch {
		case !m.Alive || m.Addr == h.Net.Self():
		case m.Has(meta.GatewayRole):
			gateways = append(gateways, m.Addr)
		case !m.Has(meta.StreamRole) && len(others) < maxClockVoters:
			others = append(others, m.Addr)
		}
	}
	return gateways, others
}

func (h *Host) askClock(ctx context.Context, voter transport.Addr) (protocol.ClockReading, error) {
	return protocol.ClockMethod.Call(ctx, h.Net, voter, struct{}{})
}
