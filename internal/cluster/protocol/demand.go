package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// KindDemand is the kind of DemandMethod.
const KindDemand transport.Kind = 252

// DemandMethod tells one gateway what another's clients are asking for, and returns what those of all the rest are. It needs compat.Retained.
var DemandMethod = Control[DemandReport, Demand](KindDemand)

// DemandReport is one gateway's Demand.
type DemandReport struct {
	From   transport.Addr
	Demand Demand
}

// Demand is what some gateways' clients have asked for lately.
type Demand struct {
	Rates   []QuotaDemand
	Callers []ActiveCaller
}

// QuotaKey names one limit of a user's quota, or else of a collection's.
type QuotaKey struct {
	User       uint64
	Collection catalog.ID
	Unit       catalog.Unit
}

// QuotaDemand is how many units a second are asked of a quota, refused ones included.
type QuotaDemand struct {
	Key  QuotaKey
	Rate float64
}

// ActiveCaller is a user or a token that is reading.
type ActiveCaller struct {
	Name   string
	Weight int
	// Interactive says that it makes reads other than batches.
	Interactive bool
}
