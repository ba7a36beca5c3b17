package sdkretry

import (
	"context"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/peer"

	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// TransitJitter is the variation in a request's transit time that is not counted as delay.
	TransitJitter = 20 * time.Millisecond
	// Requests that are all late by the same time, to within stepTolerance, for StepAfter, show
	// that the client's clock has been set back, or that its link has become slow. Either may be so
	// from then on, so that lateness is no longer certain, and stays possible.
	stepTolerance, StepAfter = 100 * time.Millisecond, 2 * time.Second
	// Every time zone differs from UTC by a multiple of zoneUnit.
	zoneUnit = 15 * time.Minute
)

// clientTable remembers the offset of each gRPC client's clock. With the
// offset, a request's send time shows how long it was delayed, however wrong that clock is.
// A client that has been forgotten is treated as a new one, which is the cautious choice.
type clientTable struct {
	mu      sync.Mutex // guards clients
	clients bounded.Map[uint64, clientState]
}

type clientState struct {
	peer  net.Addr
	clock clientClock
}

// clientClock relates a client's wall clock to this process's monotonic clock.
type clientClock struct {
	// The fastest request so far was sent at sent, by the client's clock, and arrived at arrived.
	sent, arrived time.Time
	// measured is false until sent can be relied on. It may be set before that, in an unknown time zone.
	measured bool
	// Every request since lateSince has been late by about lateBy.
	lateSince time.Time
	lateBy    time.Duration
	// slack is how much slower the request at sent was than the fastest ever, unless the clock was set back.
	slack time.Duration
}

// ClientFacts is what the table can say about one request.
type ClientFacts struct {
	Key           uint64
	identity      uint64 // Key, unless that is only its connection's address, which a proxy's copy need not share
	ClockMeasured bool
	delay         time.Duration // if ClockMeasured
	// PossibleDelay is at least delay. It also has whatever could be due to a slow clock or to a slow link.
	PossibleDelay time.Duration
	slack         time.Duration // see clientClock
	SentAgo       time.Duration // the best estimate of the delay, however short
	Sent          hlc.Timestamp // the send time, corrected if possible; for use unless ClockMeasured
}

// A client repeats its identifier to every gateway, so the identifier carries the offset of its
// clock, in milliseconds and modulo zoneUnit. From the top, its 53 bits (as many as a JavaScript
// number holds) are a tag that says so and names the SDK, 24 random bits, and 20 for the offset.
// Only its send time dates a Node call, so that SDK's offset takes 30 of those bits, and is modulo nodeOffsetCycle.
// The Go SDK holds 63 bits, and never changes its identifier. The top ten give the day of its Connect, modulo dayCycle and plus one.
const (
	offsetTag, offsetTagShift = 0x1d5, 44 // the tag of None, which the others follow
	nodeOffsetCycle           = 12 * day
	dayShift, dayCycle        = 53, 1023
	// maxClockLead is how far ahead of this gateway's clock a corrected send time may be.
	// The rest of the cycle is left for delays.
	maxClockLead = time.Minute
)

// arrival is when a call arrived, and when any pause of this process that it may have waited for began.
type arrival struct{ at, pausedSince time.Time }

func (t *Tracker) arrivalNow() arrival {
	now := time.Now()
	began, _ := t.pauses.recent(now)
	return arrival{now, began}
}

// undelayed returns when a call would have arrived but for a pause. Measuring a clock by the real
// arrival would make it seem slow, and hide as much delay in the client's next writes. If the
// send time does not fall within the pause, the call is taken to have waited for all of it.
func (a arrival) undelayed(sent time.Time) time.Time {
	if a.pausedSince.IsZero() {
		return a.at
	}
	late := time.Duration(modulo(a.at.UnixMilli()-sent.UnixMilli(), zoneUnit)) * time.Millisecond
	return later(a.at.Add(-late), a.pausedSince)
}

// connect records a Connect call, and returns the client's identifier. Node, Java and Go give a
// send time, and pymilvus its local time.
func (t *clientTable) connect(ctx context.Context, kind SDK, version string, sent hlc.Timestamp, localTime string, a arrival) int64 {
	state, identifier := clientState{peer: peerOf(ctx)}, rand.Int64N(1<<offsetTagShift)
	if sent != 0 {
		state.clock = clientClock{sent: sent.Time(), arrived: a.undelayed(sent.Time()), measured: true}
	} else if local, err := time.Parse(time.DateTime, localTime); err == nil {
		state.clock = clientClock{sent: local, arrived: a.undelayed(local)}
	}
	if kind != None || !state.clock.sent.IsZero() { // With no clock, the offset is zero.
		cycle, mask := offsetField(kind)
		offset := modulo(state.clock.arrived.UnixMilli()-state.clock.sent.UnixMilli(), cycle)
		identifier = (offsetTag+int64(kind))<<offsetTagShift | identifier&^mask | offset
	}
	if kind == Go {
		identifier |= (dayOf(a.at)%dayCycle + 1) << dayShift
	}
	identifier = markRelease(identifier, kind, version)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clients.Put(xxhash.Sum64String(strconv.FormatInt(identifier, 10)), state)
	return identifier
}

// measureConnection measures a client's clock by a call that it makes before it has an identifier,
// and files the result under the connection's address. The Node SDK does not wait for Connect to
// return, so its first write may bear no identifier either.
func (t *clientTable) measureConnection(ctx context.Context, a arrival) {
	from, sent := peerOf(ctx), millis(header(ctx, "client-request-unixmsec"))
	if from == nil || sent == 0 || header(ctx, "identifier") != "" {
		return
	}
	key := xxhash.Sum64String(from.String())
	t.mu.Lock()
	defer t.mu.Unlock()
	state, _ := t.clients.Take(key)
	if state.peer != from || !state.clock.measured {
		state = clientState{peer: from, clock: clientClock{sent: sent.Time(), arrived: a.undelayed(sent.Time()), measured: true}}
	}
	t.clients.Put(key, state)
}

// parseIdentifier returns an identifier's number, and its SDK if it has the tag.
func parseIdentifier(identifier string) (n int64, kind SDK, tagged bool) {
	n, _ = strconv.ParseInt(identifier, 10, 64)
	if tag := n%(1<<dayShift)>>offsetTagShift - offsetTag; tag >= 0 && tag < int64(sdks) && SDK(tag) != retiredSDK {
		return n, SDK(tag), true
	}
	return n, None, false
}

const day = 24 * time.Hour

func dayOf(t time.Time) int64 { return t.Unix() / int64(day/time.Second) }

// connectedSince returns a time before a Go client's first call. For an identifier of an earlier build that is the start of time.
func connectedSince(identifier string) hlc.Timestamp {
	n, _, _ := parseIdentifier(identifier)
	if n>>dayShift <= 0 {
		return 1
	}
	tomorrow := dayOf(time.Now()) + 1 // The gateway that issued it may have a clock that is ahead.
	issued := tomorrow - (tomorrow-(n>>dayShift-1))%dayCycle
	return hlc.At(time.Unix(0, 0).Add(time.Duration(issued)*day - UnknownAge))
}

// correctSendTime moves a send time onto the clock of the gateway that issued an identifier.
func correctSendTime(identifier string, sent hlc.Timestamp, now time.Time) hlc.Timestamp {
	n, kind, tagged := parseIdentifier(identifier)
	if sent == 0 || !tagged {
		return sent
	}
	cycle, mask := offsetField(kind)
	latest, offset := now.Add(maxClockLead).UnixMilli(), n&mask
	return hlc.At(time.UnixMilli(latest - modulo(latest-sent.Time().UnixMilli()-offset, cycle)))
}

// offsetField returns the modulus of the offset in an SDK's identifiers, and the bits that hold it.
func offsetField(kind SDK) (cycle time.Duration, mask int64) {
	if kind == Node {
		return nodeOffsetCycle, 1<<30 - 1
	}
	return zoneUnit, 1<<20 - 1
}

// modulo returns some milliseconds modulo a cycle. The result is not negative.
func modulo(ms int64, cycle time.Duration) int64 {
	unit := cycle.Milliseconds()
	return (ms%unit + unit) % unit
}

// observe records a write. A client that has no identifier is known by its address.
func (t *clientTable) observe(ctx context.Context, identifier string, sent hlc.Timestamp, now time.Time) ClientFacts {
	from := peerOf(ctx)
	if from == nil || identifier == "" && sent == 0 {
		return ClientFacts{Sent: sent, PossibleDelay: min(behindWallClock(sent, now), UnknownAge)}
	}
	byAddress := identifier == ""
	if byAddress {
		identifier = from.String()
	}
	facts := ClientFacts{Key: xxhash.Sum64String(identifier), Sent: correctSendTime(identifier, sent, now)}
	if !byAddress {
		facts.identity = facts.Key
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	state, _ := t.clients.Take(facts.Key)
	if byAddress && state.peer != from { // Each connection has one address value.
		state = clientState{peer: from} // A proxy may have given the port to another client.
	}
	if sent != 0 {
		facts.delay = state.clock.observe(sent.Time(), facts.Sent.Time(), now)
		facts.ClockMeasured = state.clock.measured
		facts.SentAgo = now.Sub(facts.Sent.Time())
		if facts.ClockMeasured {
			facts.SentAgo = state.clock.delay(sent.Time(), now)
		}
		facts.slack = state.clock.slack
		if possible := facts.SentAgo + state.clock.slack; possible > TransitJitter {
			facts.PossibleDelay = possible
		}
		// No client waits so long for Connect, so a greater difference is its clock's and says nothing of its link.
		if behind := behindWallClock(sent, now); behind-facts.SentAgo < protocol.SendTimeLife {
			facts.PossibleDelay = max(facts.PossibleDelay, behind)
		}
	}
	t.clients.Put(facts.Key, state)
	return facts
}

// behindWallClock returns how far a send time is behind this process's wall clock, if that is more than clocks
// that run NTP differ by. A link that has been slow since before the client connected shows in no other way.
func behindWallClock(sent hlc.Timestamp, now time.Time) time.Duration {
	if behind := now.Sub(sent.Time()); sent != 0 && behind > protocol.RaceWindow {
		return behind
	}
	return 0
}

func peerOf(ctx context.Context) net.Addr {
	if p, ok := peer.FromContext(ctx); ok {
		return p.Addr
	}
	return nil
}

// observe takes a request's send time, as given and as corrected, and its arrival. It returns
// by how much the request was delayed, which is zero while the clock has not been measured.
func (c *clientClock) observe(sent, corrected, arrived time.Time) time.Duration {
	if !c.measured && !c.sent.IsZero() {
		c.sent, c.measured = c.sent.Add(-c.delay(sent, arrived).Round(zoneUnit)), true
	}
	delay := arrived.Sub(corrected) // by wall clocks, which may disagree
	if c.measured {
		delay = c.delay(sent, arrived)
	}
	switch {
	case c.measured && delay <= 0, !c.measured && delay.Abs() <= TransitJitter:
	case c.measured && delay <= TransitJitter:
		c.lateSince = time.Time{}
		return 0
	case c.lateSince.IsZero() || (delay-c.lateBy).Abs() > stepTolerance:
		c.lateSince, c.lateBy = arrived, delay
		return c.known(delay)
	case arrived.Sub(c.lateSince) < StepAfter:
		return c.known(delay)
	}
	*c = clientClock{sent: sent, arrived: arrived, measured: true, slack: max(c.slack+delay, 0)}
	return 0
}

func (c *clientClock) delay(sent, arrived time.Time) time.Duration {
	return arrived.Sub(c.arrived) - sent.Sub(c.sent)
}

// known returns the part of a delay that is certain. Send times are rounded to milliseconds.
func (c *clientClock) known(delay time.Duration) time.Duration {
	if !c.measured {
		return 0
	}
	return delay - 2*time.Millisecond
}

// Sender returns the ClientFacts.Key of a Go client that has an identifier, and its call's send time in Unix milliseconds.
func Sender(ctx context.Context) (key uint64, sent int64) {
	sent, _ = strconv.ParseInt(header(ctx, "client-request-unixmsec"), 10, 64)
	return xxhash.Sum64String(header(ctx, "identifier")), sent
}
