package ops

import (
	"context"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// kindOf has the only kind of operation that is charged in each unit. So no read or write that a takedown makes on its way meets a quota.
var kindOf = [...]admission.Kind{
	catalog.SearchedVectors: admission.Read, catalog.Queries: admission.Read, catalog.InsertedBytes: admission.Insert,
}

// Meter holds one gateway's callers to their quotas and shares, and counts what they use.
type Meter struct {
	Usage
	quotas admission.Quotas
	shares *admission.Shares
}

// NewMeter returns a meter that has counted nothing.
func NewMeter(d Directory) *Meter {
	return &Meter{Usage: Usage{directory: d, rows: map[usageKey]*usageRow{}}, shares: admission.NewShares()}
}

// receipt is what a call has been charged to its quotas.
type receipt struct {
	limits [2]admission.Limit // the user's and the collection's
	amount float64
}

// Charge counts a call's use of a collection, or refuses it for a quota. A call is charged only once, however often it
// is decoded. It blocks only for a batch of searches, which waits for its caller's turn.
func (l *Layer) Charge(ctx context.Context, def *catalog.Collection, unit catalog.Unit, amount int) error {
	c, m := From(ctx), l.Meter
	if c == nil || m == nil || c.metered || c.Op.Kind != kindOf[unit] {
		return nil
	}
	weight, paid := 1, receipt{amount: float64(amount)}
	if u := l.Users.current(c.Principal.login); u != nil {
		weight = u.weight
		paid.limits[0] = admission.Limit{Key: protocol.QuotaKey{User: u.id, Unit: unit}, Rate: u.quota.Rate(unit)}
	}
	paid.limits[1] = admission.Limit{Key: protocol.QuotaKey{Collection: def.ID, Unit: unit}, Rate: def.Properties.Quota.Rate(unit)}
	if paid.limits[0].Rate+paid.limits[1].Rate > 0 {
		if i := m.quotas.Take(paid.limits[:], paid.amount, time.Now()); i >= 0 {
			m.count(c, def, unit, 0, 1)
			return c.errOverQuota(paid.limits[i])
		}
		c.paid = new(paid)
	}
	c.metered = true
	switch {
	case l.Guard == nil || c.Op.Kind != admission.Read: // Without security there is one caller.
	case unit == catalog.SearchedVectors && admission.IsBatch(amount):
		if err := m.shares.BeginBatch(ctx, &c.Claim, c.Principal.Name, weight); err != nil {
			l.Refund(c)
			m.count(c, def, unit, 0, 1)
			return err
		}
	default:
		m.shares.NoteRead(c.Principal.Name, weight, c.Opened)
	}
	m.count(c, def, unit, amount, 0)
	return nil
}

// Count is Charge for a unit that has no quota.
func (l *Layer) Count(ctx context.Context, def *catalog.Collection, unit catalog.Unit, amount int) {
	if c := From(ctx); c != nil && l.Meter != nil {
		l.Meter.count(c, def, unit, amount, 0)
	}
}

// Refund gives back the quota of a call that has done nothing, and that its client will send again.
func (l *Layer) Refund(c *Call) {
	if c.paid != nil {
		l.Meter.quotas.Refund(c.paid.limits[:], c.paid.amount)
		c.paid = nil
	}
}

func (c *Call) errOverQuota(limit admission.Limit) error {
	whose := "the collection"
	if limit.Key.User != 0 {
		whose = c.Principal.Name
	}
	return failure.Overloaded.Errorf("%s has a quota of %s %v a second; retry later", whose, strconv.FormatFloat(limit.Rate, 'f', -1, 64), limit.Key.Unit)
}

// exchangeTimeout keeps a silent gateway from delaying the next exchange, which may go to another.
const exchangeTimeout = time.Second

// Run exchanges this gateway's demand for the others', until ctx ends. A gateway with no quota in use and no known caller sends nothing.
func (m *Meter) Run(ctx context.Context, exchange func(context.Context, protocol.Demand) (protocol.Demand, error)) {
	for wait.Sleep(ctx, admission.ExchangeEvery) == nil {
		callers, lately := m.shares.Active(time.Now())
		own := protocol.Demand{Rates: m.quotas.Demand(time.Now()), Callers: callers}
		if !lately && len(own.Rates) == 0 {
			continue
		}
		call, cancel := context.WithTimeout(ctx, exchangeTimeout)
		others, err := exchange(call, own)
		cancel()
		if err == nil {
			m.quotas.Hear(others.Rates, time.Now())
			m.shares.Hear(others.Callers, time.Now())
		}
	}
}
