package ops

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
)

// account is the memory that a call holds in a gateway's budgets, and what it has taken of its caller's quotas and shares.
type account struct {
	Budgets *admission.Budgets
	Request admission.Hold // for the request, and what is decoded or built from it
	Claim   admission.Claim

	metered bool     // Layer.Charge has let it pass
	paid    *receipt // nil unless a quota applies

	charged int64          // to Request, before any cap that the budget applies
	result  admission.Hold // for the rows of a read
	names   int64          // bytes of the request's field names that the reply will repeat
}

// isCharged is false on the status port, and for the cluster's own work.
func (c *Call) isCharged() bool { return c != nil && c.Budgets != nil }

// DrawOn gives a call its budgets, and says which caller's share of them it takes. It comes before any charge.
func (c *Call) DrawOn(b *admission.Budgets, caller int) {
	c.Claim.Caller = caller
	c.Budgets, c.Request.Caller, c.result.Caller = b, caller, caller
	c.result.Use(&b.Results)
}

// Open charges the call to its operation's budget, with a request of so many bytes if that has arrived already.
func (c *Call) Open(bytes int) error {
	c.Request.Use(c.Op.budget(c.Budgets))
	return c.ReserveBuffer(bytes)
}

// ReserveBuffer charges the call for the buffer of its request, in place of any smaller one.
func (c *Call) ReserveBuffer(bytes int) error {
	c.charged = admission.CallBytes + int64(bytes)
	return c.Request.Grow(c.charged)
}

// Reserve charges the call for more memory that its request is about to take. It also
// fails if the caller has left, so that a long parse ends early.
func (c *Call) Reserve(bytes int64) error {
	if !c.isCharged() {
		return nil
	}
	if c.Err() != nil {
		return EndedInParsing(c)
	}
	c.charged = max(c.charged, admission.CallBytes) + bytes
	return c.Request.Grow(c.charged)
}

// EndedInParsing returns the error of a call whose context has ended before it has had any effect.
func EndedInParsing(ctx context.Context) error {
	return failure.Unavailable.Errorf("the call ended before it had been parsed: %v", ctx.Err())
}

// ReserveScratch charges the call, beside its request, for memory that one of its steps takes and
// the next reuses. It is safe for concurrent use.
func (c *Call) ReserveScratch(bytes int64) error {
	if !c.isCharged() {
		return nil
	}
	return c.Request.Grow(c.charged + bytes)
}

// Mark is a point in a call's account.
type Mark int64

// Mark returns the present point, for Rewind.
func (c *Call) Mark() Mark {
	if !c.isCharged() {
		return 0
	}
	return Mark(c.charged)
}

// Rewind takes the account back, so that a request which is parsed again uses the memory that it has, and is not charged for it twice.
func (c *Call) Rewind(to Mark) {
	if c.isCharged() {
		c.charged = int64(to)
	}
}

// BeginScan moves the call to the budget of long reads, which frees its place among the searches.
func (c *Call) BeginScan() error {
	if !c.isCharged() {
		return nil
	}
	return c.moveTo(&c.Budgets.Scans)
}

// BeginFilterDelete moves the call to a budget of its own. Its scans may take minutes, and must not use up the memory of deletes by key.
func (c *Call) BeginFilterDelete() error {
	if !c.isCharged() {
		return nil
	}
	return c.moveTo(&c.Budgets.FilterDeletes)
}

func (c *Call) moveTo(b *admission.Budget) error {
	if c.Request.Budget() == b {
		return nil
	}
	c.Request.Use(b)
	c.charged = max(c.charged, admission.ScanBytes)
	return c.Request.Grow(c.charged)
}

// ReserveResult charges the call for total bytes of results. It is safe for concurrent use.
func (c *Call) ReserveResult(total int64) error {
	if !c.isCharged() || c.names+total <= admission.CallBytes {
		return nil
	}
	return c.result.Grow(c.names + total)
}

// ReserveNames charges the call's results for the names of its output fields, before any row is read.
func (c *Call) ReserveNames(names []string) error {
	if !c.isCharged() {
		return nil
	}
	c.names = 0
	for _, name := range names {
		c.names += int64(len(name))
	}
	return c.ReserveResult(0)
}

// Release gives back the memory of the request and of its results, and a batch's turn.
func (c *Call) Release() {
	c.Claim.Release()
	c.Request.Release()
	if c.result.Bytes() > 0 { // Nobody else changes it, since it is never evicted.
		c.result.Release()
	}
}
