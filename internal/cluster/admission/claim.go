package admission

import (
	"context"
	"math"
)

// Claim ties a call to its caller's shares, for the limits that it meets below the API. They find it as
// the value of ClaimKey in the call's context. A nil or zero Claim is treated as if there were one caller.
type Claim struct {
	Limiter *Limiter // that has let the call in
	Caller  int      // as that knows it

	// These are set for a batch.
	shares *Shares
	share  *share
	turn   chan struct{}
}

// ClaimKey is the key of a *Claim in a context.
type ClaimKey struct{}

func claimOf(ctx context.Context) *Claim {
	c, _ := ctx.Value(ClaimKey{}).(*Claim)
	return c
}

// isWithinShare reports whether the caller has less than its share of a limit that other callers' calls have filled.
func (c *Claim) isWithinShare(kind Kind, limit float64) bool {
	if c == nil || c.Limiter == nil {
		return false
	}
	c.Limiter.mu.Lock()
	defer c.Limiter.mu.Unlock()
	g := c.Limiter.gateOf(kind)
	return len(g.byCaller) > 1 && g.isWithinShare(c.Caller, int(limit))
}

// width returns how many of the call's searches may be under way.
func (c *Claim) width() int {
	if c == nil || c.share == nil {
		return math.MaxInt
	}
	return int(c.share.width.Load())
}

// IsPaced reports whether the call is a batch that has fewer slots than it would if its caller were alone.
func (c *Claim) IsPaced() bool { return c.width() < slotsPerBatch }

// Release ends a batch, or its wait. It may be called more than once.
func (c *Claim) Release() {
	if c.share != nil {
		c.shares.endBatch(c.share, c.turn)
		c.share = nil
	}
}
