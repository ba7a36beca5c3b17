package sdkretry

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// WriteKind says what the repetition of a write would do.
type WriteKind int

const (
	Keyed   WriteKind = iota // it would write the same keys again
	Unkeyed                  // it would write others: an insert with auto IDs, or a delete by filter
)

// Identify completes the call's Retry, given a hash of its request.
func (c *Age) Identify(kind WriteKind, content uint64) {
	if c.Takedown || c.OfCatalog { // These must not fail for an earlier call's ID, so they count as having none.
		c.StickyID = 0
	}
	c.Request, c.Unkeyed = content^c.NodeCall^c.StickyID, kind == Unkeyed
	switch {
	case c.Expiry != 0:
		c.HadRetryID = true
		// An ID that is used again for another write must not make that one pass for applied.
		binary.LittleEndian.PutUint64(c.ID[8:], binary.LittleEndian.Uint64(c.ID[8:])^content)
		c.Request ^= codec.Mix(xxhash.Sum64(c.ID[:]) + uint64(c.Expiry))
		c.Unique = c.UndatedBy != None || c.IDAge >= protocol.FirstBackoff || c.sentAgo() >= NodeBackoff
		switch since := c.Arrived.Add(-protocol.MaxRetryLife); {
		case c.Takedown:
			c.Sent = 0 // Dated by its first attempt, it would not stop the inserts that were sent while it was being resent.
		case c.UndatedBy.BacksOff():
			c.SDK, c.MayBeResentSince = c.UndatedBy, since
		case c.UndatedBy != None:
			c.ResentSince = since
		}
	case c.SDK == Node && kind == Keyed:
		binary.LittleEndian.PutUint64(c.ID[:], c.NodeCall)
		binary.LittleEndian.PutUint64(c.ID[8:], content)
		c.Unique = c.sentAgo() >= NodeBackoff
	}
	c.Fingerprint = max(c.Request%protocol.FingerprintLimit, 1)
	if kind == Unkeyed && (c.SDK == Node || c.Expiry != 0) {
		// Attempts at these differ in the keys that they write, so they cannot share an ID. No other call has this fingerprint.
		c.ID, c.Expiry = [16]byte{}, 0
		if c.ResentSince.IsZero() {
			c.ResentSince = c.Earliest.Add(-2 * TransitJitter)
		}
	}
}

// HashSending returns a protocol.GuardFlags.Sending for the attempt. It is zero if the attempt has no send time, or has an ID that already makes it apply once.
func (c *Age) HashSending() uint32 {
	if c.SendTime == 0 || c.Expiry != 0 || c.SDK == Node {
		return 0
	}
	return max(uint32(codec.Mix(codec.Mix(c.Client.identity+uint64(c.Retries))+uint64(c.SendTime)+c.nonce)), 1)
}

// sentAgo returns the best estimate of how long ago the call's send time was, or zero if it has none.
func (c *Age) sentAgo() time.Duration {
	return max(c.Client.SentAgo, c.Client.PossibleDelay)
}

// seemsResent reports whether a call that has an ID is old enough to have had an earlier attempt.
func (c *Age) seemsResent() bool {
	return c.SDK == Node && c.Client.SentAgo >= NodeBackoff || c.IDAge >= protocol.FirstBackoff
}

// AllowForRecreation guards a call whose first attempt may have gone to an earlier collection of the same name. This one has none of its IDs.
func (c *Age) AllowForRecreation(mayBeCreatedAfter func(time.Time) bool) {
	sent := c.Arrived.Add(-max(c.Client.SentAgo, 0) - max(c.IDAge, 0) - inheritedError)
	if c.seemsResent() && c.ResentSince.IsZero() && mayBeCreatedAfter(sent) {
		c.ResentSince = sent
	}
}

// MayRestart reports whether this may be a late or resent attempt that its SDK would replace with a new call, if it were told that the
// schema has changed. That call would show neither its age nor its earlier attempts.
func (c *Age) MayRestart() bool {
	return c.seemsResent() || c.SDK == Go && c.Retries > 0 || c.UndatedBy == Go || c.Client.PossibleDelay > protocol.RaceWindow
}

// WorstCase returns the guard of the first step.
func (c *Age) WorstCase() shardclient.Retry {
	retry := c.Retry
	if !c.MayBeResentSince.IsZero() {
		retry.ResentSince, retry.AnyAge = c.MayBeResentSince, c.anyAge
	}
	retry.GapsSince = c.connected
	if !c.lateSince.IsZero() {
		retry.Earliest, retry.Late = earlier(retry.Earliest, c.lateSince), true
	}
	// A part that has an ID can be sent again safely.
	retry.CheckFirst = retry.ID == [16]byte{} && (retry.Late || !retry.ResentSince.IsZero())
	return retry
}

// BelievedSlack returns how much a client's requests are believed to have slowed down by. Past a limit, its clock was set back instead.
func (c *Age) BelievedSlack() time.Duration {
	limit := protocol.MaxSendAge
	if c.OfCatalog { // Only Node's inserts and upserts have the long timeout.
		limit = protocol.SendTimeLife
	}
	if c.Client.slack > limit {
		return 0
	}
	return c.Client.slack
}
