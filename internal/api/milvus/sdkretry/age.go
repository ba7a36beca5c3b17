package sdkretry

import (
	"cmp"
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

const (
	// UnknownAge is the age that is assumed for a call that nothing dates. It matters only for
	// a gap in a shard's durable record: whatever that record holds counts at any age.
	UnknownAge = time.Hour
	// pythonOverrun is how long after its timeout pymilvus resends unless it stalls: a sleep of 3 s, and time to encode the rows.
	pythonOverrun = 15 * time.Second
	// NodeBackoff is under the Node SDK's shortest sleep, by the rounding of send times.
	NodeBackoff = 17 * time.Millisecond
	// NodeRetrySpan is under the sum of the Node SDK's three sleeps, so it cannot have run out of attempts any sooner.
	NodeRetrySpan = 135 * time.Millisecond
	// inheritedError is how much too early a shard may date the deletes that it has inherited. It puts them
	// before its log's first entry, whose time may be rounded down to an idle tick of 200 ms.
	inheritedError = 250 * time.Millisecond
	// A REST request may have been held by a proxy if its connection has been idle for minIdle.
	minIdle = 200 * time.Millisecond
)

// Age is what is known of the past of one attempt at a write.
type Age struct {
	// Retry is the guard that rests on what is certain.
	shardclient.Retry
	Arrived  time.Time
	Received time.Time     // Arrived, or the start of a stall of this process that it may have waited for
	SendTime hlc.Timestamp // by the client's clock, or 0
	Client   ClientFacts
	SDK      SDK // None unless it resends this call by itself
	// HadRetryID says that Identify found a retry ID, which it may have moved into the fingerprint.
	HadRetryID bool
	// UndatedBy is the SDK of a call that has a retry ID, if nothing says when its first attempt was sent.
	UndatedBy SDK
	IDAge     time.Duration // how old a pymilvus call's retry ID was when this attempt was sent, if it says

	// StalledSince, unless zero, says that the gateway has just stalled, and since when.
	StalledSince time.Time
	Marked       bool // its client says that no earlier attempt can have applied

	// lateSince, unless zero, says that this attempt may have been held up, and since when.
	lateSince time.Time
	// MayBeResentSince, unless zero, says that the call may have had other attempts, and since when.
	MayBeResentSince time.Time
	anyAge           bool          // see protocol.GuardFlags
	connected        hlc.Timestamp // see protocol.GuardFlags.GapsSince
	Retries          int           // the Go SDK's count of earlier attempts
	NodeCall         uint64        // a hash of the Node SDK's identifier and send time; 0 for other clients
	Waiting          bool          // the Node SDK cannot have given the call up, so a challenge would show nothing
	TimedOut         bool          // its caller's timeout had passed when it arrived

	// StickyID is a hash of a retry ID that may be this call's or an earlier one's, or 0. See KeepsRequestID.
	StickyID uint64
	sticky   stickyID
	oldID    bool // see HasOldID; for a call with no send time of its own

	Request   uint64 // a hash that is the same for every attempt at the call
	OfCatalog bool   // the call changes the catalog, and no row
	Takedown  bool   // the call is a delete
	nonce     uint64 // a hash of the value, if any, that its client makes anew for each call
}

// Date reads what a call's metadata and connection say about when it was sent. It must be called as the call arrives.
// serverTimeout is the deadline that the server gives to a call that has none.
func (t *Tracker) Date(ctx context.Context, serverTimeout time.Duration) (call Age, err error) {
	call.Arrived = time.Now()
	call.Retry, err = RetryIDOf(ctx)
	if err != nil {
		return call, err
	}
	identifier, sendTime := header(ctx, "identifier"), header(ctx, "client-request-unixmsec")
	call.SendTime = cmp.Or(millis(sendTime), retryIDMade(ctx))
	client := t.clients.observe(ctx, identifier, call.SendTime, call.Arrived)
	call.Client, call.Earliest = client, call.Arrived.Add(-client.delay)
	if !client.ClockMeasured {
		call.Sent, call.Stated = client.Sent, client.Sent
	}
	if client.PossibleDelay > 0 {
		call.lateSince = call.Arrived.Add(-client.PossibleDelay)
	}
	call.nonce = xxhash.Sum64String(header(ctx, "tidewater-call-nonce"))
	call.Marked = header(ctx, firstattempt.Header) == "true"
	t.allowForPause(ctx, &call)
	deadline, hasDeadline := ctx.Deadline()
	call.TimedOut = hasDeadline && client.delay > 0 && client.delay >= deadline.Sub(call.Arrived)
	if client.delay >= minPause || call.TimedOut {
		// Its client may have timed out or resent it, and then it does not merely race the deletes since.
		call.Strict = true
	}
	if call.Expiry != 0 { // The client's own ID settles whether it has applied, and its send time may be the first attempt's.
		call.TimedOut = false
		call.oldID = sendTime == "" && client.SentAgo > protocol.RaceWindow
		call.allowForLostAttempts(ctx)
		if client.SentAgo+client.slack > protocol.RaceWindow { // Its caller may have given up, which only a challenge shows.
			call.SDK, call.Retries = Of(ctx), GoRetries(ctx)
		}
		return call, nil
	}

	call.SDK, call.Retries = Of(ctx), GoRetries(ctx)
	call.sticky = stickyIDOf(ctx)
	if call.sticky.expiry != 0 {
		call.StickyID = call.sticky.hash
	}
	switch call.SDK {
	case Go:
		if call.Retries > 0 {
			call.MayBeResentSince, call.anyAge = call.Arrived.Add(-UnknownAge), true
			call.connected = connectedSince(identifier)
		}
	case Node:
		call.NodeCall = xxhash.Sum64String(identifier + " " + sendTime)
		// Until its timeout or its last attempt it resends the call or waits for it, and either way the call applies once.
		// A clock that has been slow all along does not count towards the attempts, or no such call could pass unchallenged.
		call.Waiting = !call.lateSince.IsZero() && call.Arrived.Sub(call.lateSince) < deadline.Sub(call.Arrived) &&
			client.SentAgo+client.slack < NodeRetrySpan
		if age := client.SentAgo; age > protocol.SendTimeLife/2 { // The shards may forget its ID before it reaches them, but not its fingerprint.
			call.ResentSince, call.AnyAge = call.Arrived.Add(-age), true
		}
	case Python:
		// It gives every attempt the call's whole timeout, and stops retrying once that has passed. But it
		// checks that before it sleeps and not after, so a process that stalls resends a call at any age.
		timeout := deadline.Sub(call.Arrived)
		call.MayBeResentSince, call.anyAge = call.Arrived.Add(-client.PossibleDelay-timeout-pythonOverrun), true
		if !hasDeadline || timeout > serverTimeout-time.Minute { // That is the gateway's own limit.
			call.MayBeResentSince = call.Arrived.Add(-UnknownAge)
		}
	case Java: // Its deadline limits each attempt, and nothing limits the call.
		call.MayBeResentSince, call.anyAge = call.Arrived.Add(-UnknownAge), true
	case Unknown:
		call.CannotAnswer()
	case None:
		if isUnmarkedStub(ctx) {
			call.ResentSince, call.RepeatsOnly = call.Arrived, true
		}
	}
	return call, nil
}

// CannotAnswer is for a call that may be a retry, and that no challenge could clear. Without a retry ID it is guarded as a retry in every step.
func (c *Age) CannotAnswer() {
	c.SDK = Unknown
	if c.Expiry == 0 {
		c.MayBeResentSince = time.Time{}
		c.ResentSince, c.AnyAge = c.Arrived.Add(-UnknownAge), true
	}
}

// allowForLostAttempts dates a call that has a retry ID, if its SDK gives each attempt a new send time.
// An attempt that never arrived has left no ID behind, so the ID alone does not show that the call is new.
func (c *Age) allowForLostAttempts(ctx context.Context) {
	sdk, made := Of(ctx), retryIDMade(ctx)
	switch {
	case (sdk.BacksOff() || sdk == Unknown) && made != 0:
		// Both times are by the client's clock. The margin spares a relisting that follows its takedown at once.
		c.IDAge = c.SendTime.Time().Sub(made.Time())
		c.Earliest = c.Earliest.Add(-max(c.IDAge-protocol.RaceWindow/2, 0))
	case sdk.BacksOff(), sdk == Unknown, sdk == Go && GoRetries(ctx) > 0:
		c.UndatedBy = sdk
	}
}

// allowForPause accounts for the time that a call may have spent in a socket's buffer while
// this process was not running, and for the time that a proxy may have held a REST request.
func (t *Tracker) allowForPause(ctx context.Context, call *Age) {
	request, overREST := ctx.Value(restArrivalKey{}).(restArrival)
	if overREST {
		call.Earliest = request.started
		switch {
		case request.first && call.SendTime == 0:
			call.mayDateFrom(call.Arrived.Add(-UnknownAge)) // A proxy may connect only once it has the request.
		case request.started.Sub(request.notBefore) >= minIdle && !request.notBefore.IsZero():
			call.mayDateFrom(request.notBefore)
		}
	}
	call.Received = call.Arrived
	if overREST {
		call.Received = request.started
	}
	notBefore := later(request.notBefore, call.stickyIDMade(ctx))
	soonest := later(notBefore, call.soonestArrival())
	if began := t.pauses.justStalled(call.Arrived, soonest); !began.IsZero() {
		call.Received = earlier(call.Received, later(began, soonest))
	}
	call.StalledSince, _ = t.pauses.recent(call.Arrived)
	began, ended := t.pauses.recentAfter(call.Arrived, notBefore)
	if began.IsZero() {
		return
	}
	if !call.Client.ClockMeasured || suspendedBetween(began, ended) { // A client's clock is measured against the monotonic one.
		call.Earliest = earlier(call.Earliest, later(began, notBefore))
	}
	call.Strict = call.Earliest.Before(ended)
	if call.Strict {
		call.mayDateFrom(call.Earliest)
	}
}

// stickyIDMade returns when the retry ID of a call with no send time was made, or zero. Even one that is left over was made before the call was sent.
func (c *Age) stickyIDMade(ctx context.Context) time.Time {
	if c.SendTime != 0 {
		return time.Time{}
	}
	made := stickyIDOf(ctx).made
	made = min(made, correctSendTime(header(ctx, "identifier"), made, c.Arrived)) // The clock may be fast, or its correction late.
	age := c.Arrived.Sub(made.Time())
	if made == 0 || age < 0 {
		return time.Time{}
	}
	return c.Arrived.Add(-age)
}

// soonestArrival returns a time before which the attempt cannot have reached this machine, or zero unless its client's clock has been measured.
// The measurement may itself have been held up, so the wall clock counts too.
func (c *Age) soonestArrival() time.Time {
	if !c.Client.ClockMeasured {
		return time.Time{}
	}
	age := max(c.Client.SentAgo+c.Client.slack, c.Client.PossibleDelay, 0)
	if byWallClock := c.Arrived.Sub(c.SendTime.Time()); byWallClock <= protocol.RaceWindow { // PossibleDelay has any more that is believed.
		age = max(age, byWallClock)
	}
	return c.Arrived.Add(-age - time.Millisecond) // Send times are rounded.
}

func (c *Age) mayDateFrom(t time.Time) {
	if c.lateSince.IsZero() || t.Before(c.lateSince) {
		c.lateSince = t
	}
}

// HasOldID reports whether the call's retry ID was made longer before this attempt than a race lasts.
func (c *Age) HasOldID() bool { return c.oldID || c.IDAge > protocol.RaceWindow }

// StatedAge returns how old the call says that it is.
func (c *Age) StatedAge() time.Duration {
	age := c.Client.SentAgo
	if !c.Client.ClockMeasured {
		age = behindWallClock(c.Client.Sent, c.Arrived)
	}
	return age + max(c.IDAge, 0)
}
