package gateway

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// maxDemandCalls has room for a call from every gateway of a large cluster.
const maxDemandCalls = 1024

// ExchangeDemand reports this gateway's demand, and returns that of the others. The first live gateway by name pools them.
// It keeps nothing that the next round of reports does not replace, so it needs no election.
func (g *Gateway) ExchangeDemand(ctx context.Context, own protocol.Demand) (protocol.Demand, error) {
	if !g.Allows(compat.Retained) {
		return protocol.Demand{}, nil
	}
	report := protocol.DemandReport{From: g.Net.Self(), Demand: own}
	for _, m := range g.Meta.Members() {
		if m.Addr == report.From {
			break
		}
		if m.Serves(meta.GatewayRole) {
			return protocol.DemandMethod.Call(ctx, g.Net, m.Addr, report)
		}
	}
	return g.poolDemand(ctx, report)
}

func (g *Gateway) poolDemand(_ context.Context, report protocol.DemandReport) (protocol.Demand, error) {
	return g.demands.Exchange(report, time.Now()), nil
}
