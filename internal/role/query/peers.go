package query

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file gets from other nodes what would cost the object store too much.

const (
	// courierPatience covers a courier's reading of the delta, and its other callers.
	courierPatience = 3 * time.Second
	// pagePatience covers the opening of a link to a lender, on a network where that is slow.
	pagePatience = 10 * time.Second
)

// parcel implements sealed.Courier, through the nodes that the last Prepare named.
func (f *follower) parcel(ctx context.Context, delta view.Delta, regions []view.RegionID) *segment.Share {
	f.mu.Lock()
	couriers := f.couriers
	f.mu.Unlock()
	for _, courier := range couriers {
		var share *segment.Share
		body, err := callWithin(ctx, f.node.Net, courier, courierPatience, protocol.ParcelMethod, protocol.AskParcel{Delta: delta, Regions: regions})
		if err == nil {
			share, err = segment.Unpack(body, delta)
		}
		if err == nil {
			f.metrics.parcels.Inc()
			return share
		}
		f.metrics.failures.WithLabelValues("courier").Inc()
	}
	return nil
}

// borrow loads a region as it is in v, a published view, from the first of its other
// owners that has it.
func (f *follower) borrow(ctx context.Context, spec view.Region, v *view.View, metric vector.Metric) (*sealed.Region, error) {
	errs := failure.Unavailable.Errorf("no owner lent region %d", spec.ID)
	for _, owner := range spec.Owners {
		if owner == f.node.Net.Self() {
			continue
		}
		r, err := f.shelf.Borrow(ctx, &spec, v, metric, func(cursor uint64) (page protocol.Page, err error) {
			ask := protocol.AskPage{Collection: v.Collection, Stamp: v.Stamp, Region: spec.ID, Cursor: cursor, Loan: true}
			return callWithin(ctx, f.node.Net, owner, pagePatience, protocol.PageMethod, ask)
		})
		if err == nil {
			f.metrics.borrowed.Inc()
			f.unread.Store(spec.File, nil)
			return r, nil
		}
		errs = errors.Join(errs, err)
	}
	return nil, errs
}

func callWithin[Request, Reply any](ctx context.Context, net *transport.Network, to transport.Addr, timeout time.Duration, method protocol.Method[Request, Reply], request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return method.Call(ctx, net, to, request)
}
