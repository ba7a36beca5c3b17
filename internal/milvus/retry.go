package milvus

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
	"github.com/parcelbright/tidewater/internal/wait"
)

// A write must not undo a delete that came after its call was first sent. The shards enforce
// that (see protocol.Guard), given the earliest moment at which the call may have been sent.
// This file works out that moment. The stock SDKs all resend a write when a connection
// breaks, and each gives different evidence:
//
//   - Node repeats its identifier and send time, which with the request make an idempotency key.
//   - Go renews the send time, and marks a retry with a header.
//   - pymilvus renews everything and marks nothing. See backoff.go.
//
// journal/retries.md has the alternatives that were considered.
const (
	// goRetryWindow covers the Go SDK's five sleeps (22 s), and the 15 s that each
	// attempt can take to find its connection dead.
	goRetryWindow = 2 * time.Minute
	// pythonRetryWindow covers the 75 retries (210 s) that pymilvus makes if it has no timeout.
	pythonRetryWindow = 5 * time.Minute
	// pythonOverrun is how long after its timeout pymilvus can still resend: a sleep of 3 s, and time to encode the rows.
	pythonOverrun = 15 * time.Second
	// clockError is allowed for when a send time is used to find an earlier attempt.
	clockError = time.Second
	// A REST request may have been held by a proxy if its connection has been idle for minIdle.
	// If its client has given up, the end of the connection follows it within closeWait.
	minIdle, closeWait = 200 * time.Millisecond, 25 * time.Millisecond
)

// writeCall is one attempt at an insert, upsert or delete, with what is known of its past.
type writeCall struct {
	snapshot.Retry
	arrived time.Time
	// attemptSent is the earliest moment at which this attempt, rather than its call, may have been sent.
	attemptSent time.Time
	// resent says that an earlier attempt at this call is known or suspected.
	resent bool
	// idleSince, unless zero, is since when the connection of a REST request had been idle.
	idleSince time.Time

	nodeCall uint64       // a hash of the Node SDK's identifier and send time; 0 for other clients
	python   *backoffTest // nil for other clients
}

// beginWrite reads what a call's metadata and connection say about when it was sent.
func (s *server) beginWrite(ctx context.Context) (call writeCall, err error) {
	call.arrived = time.Now()
	call.Retry, err = retryIDOf(ctx)
	if err != nil {
		return call, err
	}
	identifier, sendTime := header(ctx, "identifier"), header(ctx, "client-request-unixmsec")
	sent := millis(sendTime)
	client := s.clients.observe(ctx, identifier, sent, call.arrived)
	call.Earliest = call.arrived.Add(-client.delay)
	if !client.clockMeasured && call.Expiry == 0 {
		call.Sent = client.sent
	}
	s.allowForPause(ctx, &call, client.clockMeasured)
	deadline, _ := ctx.Deadline()
	if client.delay > 0 && (client.delay >= minPause || client.delay >= deadline.Sub(call.arrived) && !deadline.IsZero()) {
		// Its client may have timed out or resent it, and then it does not merely race the deletes since.
		call.Strict = true
	}
	call.attemptSent = call.Earliest

	switch agent := header(ctx, "user-agent"); {
	case call.Expiry != 0: // The client's own ID settles everything.
	case header(ctx, "x-retry-attempty") != "":
		call.assumeResent(goRetryWindow)
	case strings.HasPrefix(agent, "grpc-node") && sent != 0:
		call.nodeCall = xxhash.Sum64String(identifier + " " + sendTime)
	case strings.HasPrefix(agent, "grpc-python") && identifier != "":
		call.python = &backoffTest{table: &s.backoffs, client: client.key, maxWindow: pythonWindow(ctx)}
		if client.newConnection {
			call.python.suspectFor(call.python.maxWindow)
		}
		if !client.refusedSince.IsZero() {
			call.python.suspectFor(call.arrived.Sub(client.refusedSince))
		}
		if client.delay > 0 {
			// It may be an attempt that pymilvus has given up, and has resent with success in under 50 ms.
			call.python.suspectFor(client.delay)
		}
	}
	return call, nil
}

// pythonWindow returns for how long pymilvus may have been retrying a call. It gives every
// attempt the call's whole timeout, and stops retrying once that has passed.
func pythonWindow(ctx context.Context) time.Duration {
	deadline, ok := ctx.Deadline()
	timeout := time.Until(deadline)
	if !ok || timeout > maxCallTime-time.Minute { // That is the gateway's own limit.
		return pythonRetryWindow
	}
	return timeout + pythonOverrun
}

// allowForPause accounts for the time that a call may have spent in a socket's buffer while
// this process was not running.
func (s *server) allowForPause(ctx context.Context, call *writeCall, clockMeasured bool) {
	began, ended := s.pauses.recent(call.arrived)
	request, overREST := ctx.Value(restArrivalKey{}).(restArrival)
	if overREST {
		call.Earliest = request.started
		if request.started.Sub(request.notBefore) >= minIdle {
			call.idleSince = request.notBefore
		}
	}
	if began.IsZero() {
		return
	}
	if !clockMeasured || suspendedBetween(began, ended) { // A client's clock is measured against the monotonic one.
		// Only a REST connection shows that a request is more recent than the pause.
		call.Earliest = earlier(call.Earliest, later(began, request.notBefore))
	}
	call.Strict = call.Earliest.Before(ended)
}

func (c *writeCall) assumeResent(window time.Duration) {
	c.resent, c.Strict, c.Earliest = true, true, earlier(c.Earliest, c.arrived.Add(-window))
}

// writeKind says how a repetition of a write is recognised.
type writeKind int

const (
	keyedInsert  writeKind = iota // by the tombstones of its keys
	keyedDelete                   // by its fingerprint
	unkeyedWrite                  // by its fingerprint alone: an insert with auto IDs, or a delete by filter
)

// identify completes the call's Retry, given a function that hashes its request. If it returns
// an error, that is the reply. Otherwise the write's result must pass through finish.
func (c *writeCall) identify(kind writeKind, hash func() uint64) error {
	if c.Expiry != 0 || kind == keyedInsert && c.nodeCall == 0 && c.python == nil {
		return nil
	}
	content := max(hash(), 1)
	if kind != keyedInsert {
		c.Fingerprint = content
	}
	switch {
	case c.python != nil:
		return c.python.begin(c, kind, content)
	case c.nodeCall != 0 && kind == unkeyedWrite:
		// Attempts at these differ in the keys that they write, so they cannot share an ID.
		c.Fingerprint, c.Strict, c.Earliest = max(content^c.nodeCall, 1), true, c.Earliest.Add(-clockError)
		if c.Sent != 0 {
			c.Earliest = c.arrived.Add(-protocol.SendTimeLife)
		}
	case c.nodeCall != 0:
		binary.LittleEndian.PutUint64(c.ID[:], c.nodeCall)
		binary.LittleEndian.PutUint64(c.ID[8:], content)
	}
	return nil
}

// submit calls write with the call's guard. A REST request has no send time, and may be as old as its
// connection's last reply. If it conflicts with what happened since then, it applies only if its
// client is still there to hear of it.
func (c *writeCall) submit(ctx context.Context, write func(snapshot.Retry) error) error {
	if c.idleSince.IsZero() {
		return write(c.Retry)
	}
	retry := c.Retry
	retry.Earliest = earlier(retry.Earliest, c.idleSince)
	conflict := write(retry)
	if !errors.Is(conflict, snapshot.ErrSuperseded) || wait.Sleep(ctx, closeWait) != nil {
		return conflict
	}
	partial := failure.CodeOf(conflict) == failure.Unknown
	retry.Earliest, retry.Strict = c.Earliest, c.Strict || partial
	err := write(retry)
	if err != nil && partial && !errors.Is(err, snapshot.ErrSuperseded) {
		return errResent(err)
	}
	if err != nil && partial {
		return conflict
	}
	return err
}

// merelySlow reports whether a call that matched an earlier one's fingerprint is known to be a
// call of its own: it arrived promptly, it is no retry, and its client is still waiting.
func (s *server) merelySlow(ctx context.Context, call *writeCall) bool {
	paused, _ := s.pauses.recent(time.Now())
	return call.Fingerprint != 0 && !call.Strict && call.arrived.Sub(call.attemptSent) < minPause && paused.IsZero() && ctx.Err() == nil
}

// finish returns the error to report for a write that ended with err.
func (c *writeCall) finish(err error) error {
	if c.python != nil {
		return c.python.finish(err)
	}
	if errors.Is(err, snapshot.ErrSuperseded) && (c.resent || c.Fingerprint != 0) {
		return errResent(err)
	}
	return err
}

// errResent reports a retry that was turned down. It is no refusal, since an earlier attempt may have applied.
func errResent(err error) error {
	return failure.Unknown.Errorf("an earlier attempt at this call may have been applied, and this one was stopped: %v", err)
}

// retryIDOf reads the idempotency key that a client may give a write.
func retryIDOf(ctx context.Context) (retry snapshot.Retry, err error) {
	id, expiry := header(ctx, "tidewater-retry-id"), header(ctx, "tidewater-retry-expiry")
	// This is the only metadata that pymilvus lets a call set.
	if both, ok := strings.CutPrefix(header(ctx, "client-request-id"), "tidewater-retry:"); ok {
		id, expiry, _ = strings.Cut(both, ":")
	} else if id == "" {
		return retry, nil
	}
	retry.Expiry = millis(expiry)
	if len(id) == hex.EncodedLen(len(retry.ID)) && retry.Expiry != 0 {
		if _, err := hex.Decode(retry.ID[:], []byte(id)); err == nil {
			return retry, nil
		}
	}
	return retry, invalid("a retry ID must be 32 hex digits, and have an expiry in Unix milliseconds")
}

// millis reads a time in Unix milliseconds, or returns 0.
func millis(text string) hlc.Timestamp {
	if text == "" {
		return 0
	}
	ms, err := strconv.ParseUint(text, 10, 45) // what a timestamp holds
	if err != nil {
		return 0
	}
	return hlc.At(time.UnixMilli(int64(ms)))
}

// hashKeys hashes a list of keys in a collection.
func hashKeys(c *collection, keys []schema.Key) uint64 {
	hash := codec.Mix(^uint64(c.ID))
	for _, key := range keys {
		hash = codec.Mix(hash + key.Hash())
	}
	return hash
}

// hashRows hashes the rows of an insert into a collection.
func hashRows(c *collection, rows *schema.Rows) uint64 {
	hash := codec.Mix(hashKeys(c, rows.Keys) + xxhash.Sum64(codec.FloatBytes(rows.Vectors)))
	for _, attrs := range rows.Attrs {
		hash = codec.Mix(hash + xxhash.Sum64(attrs))
	}
	return hash
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
