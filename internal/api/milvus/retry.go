package milvus

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// A resent or late write must not undo a later one. The shards decide whether it would (see
// protocol.Guard), and this file tells them how old each attempt may be. It takes three steps:
//
//  1. The write is tried under the worst that its metadata allows. Nearly every write applies here.
//  2. If it conflicts with something newer, its caller must show that it is still waiting, and that
//     the call is no retry. A stock SDK is challenged (see challenge.go). Any other caller is given
//     a moment to hang up.
//  3. The write is then tried under what is left in doubt. A call of an unknown SDK may still be a
//     retry, so its conflict stands, and the error asks for a retry ID.
//
// journal/api/what-clients-send.md has the evidence that each client gives.
const (
	// unknownAge is the age that is assumed for a call that nothing dates. It matters only for
	// a gap in a shard's durable record: whatever that record holds counts at any age.
	unknownAge = time.Hour
	// pythonOverrun is how long after its timeout pymilvus resends unless it stalls: a sleep of 3 s, and time to encode the rows.
	pythonOverrun = 15 * time.Second
	// nodeBackoff is under the Node SDK's shortest sleep, by the rounding of send times.
	nodeBackoff = 17 * time.Millisecond
	// nodePatience is under the sum of the Node SDK's three sleeps, so it cannot have run out of attempts any sooner.
	nodePatience = 135 * time.Millisecond
	// inheritedError is how much too early a shard may date the deletes that it has inherited. It puts them
	// before its log's first entry, whose time may be rounded down to an idle tick of 200 ms.
	inheritedError = 250 * time.Millisecond
	// A REST request may have been held by a proxy if its connection has been idle for minIdle.
	// If its client has given up, the end of the connection follows it within closeWait.
	minIdle, closeWait = 200 * time.Millisecond, 25 * time.Millisecond
)

// writeCall is one attempt at an insert, upsert or delete, with what is known of its past.
type writeCall struct {
	// Retry is the guard that rests on what is certain.
	shardclient.Retry
	server   *server
	arrived  time.Time
	opened   time.Time     // when it began to arrive, and so had ended any sleep
	sendTime hlc.Timestamp // by the client's clock, or 0
	client   clientFacts
	sdk      sdk // otherSDK unless it resends this call by itself
	// undatedBy is the SDK of a call that has a retry ID, if nothing says when its first attempt was sent.
	undatedBy sdk
	idAge     time.Duration // how old a pymilvus call's retry ID was when this attempt was sent, if it says

	// lateSince, unless zero, says that this attempt may have been held up, and since when.
	lateSince time.Time
	// resentSince, unless zero, says that the call may have had other attempts, and since when.
	resentSince time.Time
	anyAge      bool          // see protocol.GuardFlags
	connected   hlc.Timestamp // see protocol.GuardFlags.GapsSince
	retries     int           // the Go SDK's count of earlier attempts
	nodeCall    uint64        // a hash of the Node SDK's identifier and send time; 0 for other clients
	waiting     bool          // the Node SDK cannot have given the call up, so a challenge would show nothing
	timedOut    bool          // its caller's timeout had passed when it arrived

	request   uint64                       // a hash that is the same for every attempt at the call
	attempt   uint64                       // see protocol.AskChallenge
	ofCatalog bool                         // the call changes the catalog, and no row
	takedown  bool                         // the call is a delete
	record    chan protocol.ChallengeFound // see takeRecord
	ended     chan struct{}                // see leave
	recalled  bool                         // challenge has been looked up
	awaited   bool                         // a ruling has been asked for
	challenge protocol.Challenge
	absence   time.Duration // from the last answer until arrived
	// stopped says that the call was ended as a retry that conflicts with something newer.
	stopped bool
}

// beginWrite reads what a call's metadata and connection say about when it was sent.
func (s *server) beginWrite(ctx context.Context) (call writeCall, err error) {
	call.server, call.arrived, call.attempt = s, time.Now(), rand.Uint64()
	call.opened = call.arrived
	if c := callOf(ctx); c != nil && !c.opened.IsZero() {
		call.opened = c.opened
	}
	call.Retry, err = retryIDOf(ctx)
	if err != nil {
		return call, err
	}
	identifier, sendTime := header(ctx, "identifier"), header(ctx, "client-request-unixmsec")
	call.sendTime = cmp.Or(millis(sendTime), retryIDMade(ctx))
	client := s.clients.observe(ctx, identifier, call.sendTime, call.arrived)
	call.client, call.Earliest = client, call.arrived.Add(-client.delay)
	if !client.clockMeasured {
		call.Sent, call.Stated = client.sent, client.sent
	}
	if client.possibleDelay > 0 {
		call.lateSince = call.arrived.Add(-client.possibleDelay)
	}
	s.allowForPause(ctx, &call)
	deadline, hasDeadline := ctx.Deadline()
	call.timedOut = hasDeadline && client.delay > 0 && client.delay >= deadline.Sub(call.arrived)
	if client.delay >= minPause || call.timedOut {
		// Its client may have timed out or resent it, and then it does not merely race the deletes since.
		call.Strict = true
	}
	if call.Expiry != 0 { // The client's own ID settles whether it has applied, and its send time may be the first attempt's.
		call.timedOut = false
		call.allowForLostAttempts(ctx)
		if client.sentAgo+client.slack > protocol.RaceWindow { // Its caller may have given up, which only a challenge shows.
			call.sdk, call.retries = sdkOf(ctx), goRetries(ctx)
		}
		return call, nil
	}

	call.sdk, call.retries = sdkOf(ctx), goRetries(ctx)
	switch call.sdk {
	case goSDK:
		if call.retries > 0 {
			call.resentSince, call.anyAge = call.arrived.Add(-unknownAge), true
			call.connected = connectedSince(identifier)
		}
	case nodeSDK:
		call.nodeCall = xxhash.Sum64String(identifier + " " + sendTime)
		// Until its timeout or its last attempt it resends the call or waits for it, and either way the call applies once.
		// A clock that has been slow all along does not count towards the attempts, or no such call could pass unchallenged.
		call.waiting = !call.lateSince.IsZero() && call.arrived.Sub(call.lateSince) < deadline.Sub(call.arrived) &&
			client.sentAgo+client.slack < nodePatience
		if age := client.sentAgo; age > protocol.SendTimeLife/2 { // The shards may forget its ID before it reaches them, but not its fingerprint.
			call.ResentSince, call.AnyAge = call.arrived.Add(-age), true
		}
	case pythonSDK:
		// It gives every attempt the call's whole timeout, and stops retrying once that has passed. But it
		// checks that before it sleeps and not after, so a process that stalls resends a call at any age.
		timeout := deadline.Sub(call.arrived)
		call.resentSince, call.anyAge = call.arrived.Add(-client.possibleDelay-timeout-pythonOverrun), true
		if !hasDeadline || timeout > maxCallTime-time.Minute { // That is the gateway's own limit.
			call.resentSince = call.arrived.Add(-unknownAge)
		}
	case javaSDK: // Its deadline limits each attempt, and nothing limits the call.
		call.resentSince, call.anyAge = call.arrived.Add(-unknownAge), true
	case unknownSDK:
		call.cannotAnswer()
	case otherSDK:
		if isUnmarkedStub(ctx) {
			call.ResentSince, call.RepeatsOnly = call.arrived, true
		}
	}
	return call, nil
}

// cannotAnswer is for a call that may be a retry, and that no challenge could clear. Without a retry ID it is guarded as a retry in every step.
func (c *writeCall) cannotAnswer() {
	c.sdk = unknownSDK
	if c.Expiry == 0 {
		c.resentSince = time.Time{}
		c.ResentSince, c.AnyAge = c.arrived.Add(-unknownAge), true
	}
}

// allowForLostAttempts dates a call that has a retry ID, if its SDK gives each attempt a new send time.
// An attempt that never arrived has left no ID behind, so the ID alone does not show that the call is new.
func (c *writeCall) allowForLostAttempts(ctx context.Context) {
	sdk, made := sdkOf(ctx), retryIDMade(ctx)
	switch {
	case (sdk.backsOff() || sdk == unknownSDK) && made != 0:
		// Both times are by the client's clock. The margin spares a relisting that follows its takedown at once.
		c.idAge = c.sendTime.Time().Sub(made.Time())
		c.Earliest = c.Earliest.Add(-max(c.idAge-protocol.RaceWindow/2, 0))
	case sdk.backsOff(), sdk == unknownSDK, sdk == goSDK && goRetries(ctx) > 0:
		c.undatedBy = sdk
	}
}

// allowForPause accounts for the time that a call may have spent in a socket's buffer while
// this process was not running, and for the time that a proxy may have held a REST request.
func (s *server) allowForPause(ctx context.Context, call *writeCall) {
	request, overREST := ctx.Value(restArrivalKey{}).(restArrival)
	if overREST {
		call.Earliest = request.started
		switch {
		case request.first && call.sendTime == 0:
			call.mayDateFrom(call.arrived.Add(-unknownAge)) // A proxy may connect only once it has the request.
		case request.started.Sub(request.notBefore) >= minIdle && !request.notBefore.IsZero():
			call.mayDateFrom(request.notBefore)
		}
	}
	began, ended := s.pauses.recent(call.arrived)
	if began.IsZero() {
		return
	}
	if !call.client.clockMeasured || suspendedBetween(began, ended) { // A client's clock is measured against the monotonic one.
		// Only a REST connection shows that a request is more recent than the pause.
		call.Earliest = earlier(call.Earliest, later(began, request.notBefore))
	}
	call.Strict = call.Earliest.Before(ended)
	if call.Strict {
		call.mayDateFrom(call.Earliest)
	}
}

func (c *writeCall) mayDateFrom(t time.Time) {
	if c.lateSince.IsZero() || t.Before(c.lateSince) {
		c.lateSince = t
	}
}

// writeKind says what the repetition of a write would do.
type writeKind int

const (
	keyedWrite   writeKind = iota // it would write the same keys again
	unkeyedWrite                  // it would write others: an insert with auto IDs, or a delete by filter
)

// identify completes the call's Retry, given a hash of its request.
func (c *writeCall) identify(kind writeKind, content uint64) {
	c.request, c.Unkeyed = content^c.nodeCall, kind == unkeyedWrite
	switch {
	case c.Expiry != 0:
		// An ID that is used again for another write must not make that one pass for applied.
		binary.LittleEndian.PutUint64(c.ID[8:], binary.LittleEndian.Uint64(c.ID[8:])^content)
		c.request ^= codec.Mix(xxhash.Sum64(c.ID[:]) + uint64(c.Expiry))
		c.Unique = c.undatedBy != otherSDK || c.idAge >= protocol.FirstBackoff || c.sentAgo() >= nodeBackoff
		switch since := c.arrived.Add(-protocol.MaxRetryLife); {
		case c.takedown:
			c.Sent = 0 // Dated by its first attempt, it would not stop the inserts that were sent while it was being resent.
		case c.undatedBy.backsOff():
			c.sdk, c.resentSince = c.undatedBy, since
		case c.undatedBy != otherSDK:
			c.ResentSince = since
		}
	case c.sdk == nodeSDK && kind == keyedWrite:
		binary.LittleEndian.PutUint64(c.ID[:], c.nodeCall)
		binary.LittleEndian.PutUint64(c.ID[8:], content)
		c.Unique = c.sentAgo() >= nodeBackoff
	}
	c.Fingerprint = max(c.request%protocol.FingerprintLimit, 1)
	if kind == unkeyedWrite && (c.sdk == nodeSDK || c.Expiry != 0) {
		// Attempts at these differ in the keys that they write, so they cannot share an ID. No other call has this fingerprint.
		c.ID, c.Expiry = [16]byte{}, 0
		if c.ResentSince.IsZero() {
			c.ResentSince = c.Earliest.Add(-2 * transitJitter)
		}
	}
}

// sentAgo returns the best estimate of how long ago the call's send time was, or zero if it has none.
func (c *writeCall) sentAgo() time.Duration {
	return max(c.client.sentAgo, c.client.possibleDelay)
}

// seemsResent reports whether a call that has an ID is old enough to have had an earlier attempt.
func (c *writeCall) seemsResent() bool {
	return c.sdk == nodeSDK && c.client.sentAgo >= nodeBackoff || c.idAge >= protocol.FirstBackoff
}

// allowForRecreation guards a call whose first attempt may have gone to an earlier collection of the same name. This one has none of its IDs.
func (c *writeCall) allowForRecreation(in *collection) {
	sent := c.arrived.Add(-max(c.client.sentAgo, 0) - max(c.idAge, 0) - inheritedError)
	if c.seemsResent() && c.ResentSince.IsZero() && uint64(in.ID) >= c.server.gateway.FirstVersionAfter(sent) {
		c.ResentSince = sent
	}
}

// mayRestart reports whether this may be a late or resent attempt that its SDK would replace with a new call, if it were told that the
// schema has changed. That call would show neither its age nor its earlier attempts.
func (c *writeCall) mayRestart() bool {
	return c.seemsResent() || c.sdk == goSDK && c.retries > 0 || c.undatedBy == goSDK || c.client.possibleDelay > protocol.RaceWindow
}

// worstCase returns the guard of the first step.
func (c *writeCall) worstCase() shardclient.Retry {
	retry := c.Retry
	if !c.resentSince.IsZero() {
		retry.ResentSince, retry.AnyAge = c.resentSince, c.anyAge
	}
	retry.GapsSince = c.connected
	passed := c.client.passed
	if retry.AnyAge && !c.takedown && passed.After(retry.ResentSince) && passed.Before(c.arrived.Add(-c.client.possibleDelay)) {
		// A thread's earlier calls had ended by the time it passed a challenge. So a delete from before then no longer
		// counts once its key has been written again. Keys that are still down, repeats and gaps count as before.
		retry.ResentSince, retry.GapsSince = passed, hlc.At(retry.ResentSince)
	}
	if !c.lateSince.IsZero() {
		retry.Earliest, retry.Late = earlier(retry.Earliest, c.lateSince), true
	}
	// A part that has an ID can be sent again safely.
	retry.CheckFirst = retry.ID == [16]byte{} && (retry.Late || !retry.ResentSince.IsZero())
	retry.Name = c.nameOf(c.attempt)
	return retry
}

// nameOf returns the shardclient.Retry.Name of an attempt's first step. An unkeyed call may make several writes, so it has none.
func (c *writeCall) nameOf(attempt uint64) (name [16]byte) {
	if c.sdk.backsOff() && !c.Unkeyed {
		binary.LittleEndian.PutUint64(name[:], attempt)
		binary.LittleEndian.PutUint64(name[8:], c.request)
	}
	return name
}

// submit takes a write through the three steps, and returns the error to report. It calls write with each guard.
func (c *writeCall) submit(ctx context.Context, write func(shardclient.Retry) error) error {
	defer c.leave()
	if c.sdk.answersChallenges() && c.server.challenged.has(c.client.key, c.request) {
		c.recall(ctx)
	} else if !c.resentSince.IsZero() {
		c.takeRecord(ctx) // even if the write applies, or a later call would inherit the record
	}
	if c.challenge.Reason == "" {
		err := write(c.worstCase())
		if !errors.Is(err, shardclient.ErrSuperseded) {
			return c.report(ctx, err)
		}
		if c.sdk.answersChallenges() {
			c.recall(ctx)
		}
		c.challenge.Reason, c.challenge.Refusal = err.Error(), failure.Invalid
		if !c.challenge.Partial && failure.CodeOf(err) == failure.Unknown {
			c.challenge.Partial, c.challenge.PartialAttempt = true, c.attempt
		}
		c.challenge.Twins = errors.Is(err, shardclient.ErrTwins)
	}
	if err := c.verify(ctx); err != nil {
		return judged{err}
	}
	err := write(c.verified())
	c.stopped = errors.Is(err, shardclient.ErrSuperseded) && (!c.ResentSince.IsZero() || c.Unique)
	switch {
	case c.stopped && c.RepeatsOnly:
		err = fmt.Errorf("a new call that repeats an earlier one needs a retry ID, or the metadata \"%s: true\": %w", firstattempt.Header, err)
	case c.stopped && c.sdk == unknownSDK:
		err = fmt.Errorf("a new call of this kind looks like a retry, and needs a retry ID that says when it was made: %w", err)
	}
	c.challenge.Reason = ""
	return c.report(ctx, err)
}

// verify is the second step. It returns the reply to the attempt, or nil if the write may go on.
func (c *writeCall) verify(ctx context.Context) error {
	switch {
	case !c.sdk.answersChallenges() || c.waiting:
		if c.timedOut || wait.Sleep(ctx, closeWait) != nil {
			return errResent(c.challenge.Reason)
		}
	case c.sdk.backsOff():
		if err := c.testBackoff(ctx); err != nil {
			return err
		}
	case !c.challenge.New:
		return c.challengeAgain(ctx)
	}
	if c.challenge.Refusal == failure.Invalid {
		return nil
	}
	if c.challenge.Shared || c.challenge.Partial {
		return errResent(c.challenge.Reason)
	}
	return c.challenge.Refusal.With(c.challenge.Reason)
}

// verified returns the guard of the third step.
func (c *writeCall) verified() shardclient.Retry {
	retry := c.Retry
	// A part that has applied must not apply again over a later change.
	retry.New = !c.challenge.Partial && c.ResentSince.IsZero()
	if !c.sdk.backsOff() && c.sdk != goSDK {
		if slack := c.believedSlack(); slack > transitJitter {
			// These attempts measure no round trip, so requests that have become late may have been held
			// up, and the takedown wins. Only a clock that was set back makes them later than any retry.
			retry.Earliest = retry.Earliest.Add(-slack)
		}
		return retry
	}
	sent, late := c.firstSent()
	if c.idAge > protocol.RaceWindow { // Its retry ID dates the call too, and the application may itself have repeated that.
		retry.Earliest = earlier(retry.Earliest, sent)
		return retry
	}
	retry.Earliest, retry.Sent, retry.Strict = sent, 0, false
	if c.challenge.Partial && !c.challenge.Shared && c.arrived.Sub(sent) <= protocol.RaceWindow {
		// The shards that have applied their parts then say so, whatever has changed since. A later
		// attempt might be another call's, which must not pass for applied.
		retry.Name = c.nameOf(c.challenge.PartialAttempt)
	}
	if raceEnded := sent.Add(protocol.RaceWindow); !late && !c.challenge.Partial && time.Until(raceEnded) < closeWait {
		// Only the challenge has held it up, so the deletes that it was racing do not stop it.
		retry.Earliest, retry.Strict = earlier(raceEnded, time.Now()), true
	}
	return retry
}

// believedSlack returns how much a client's requests are believed to have slowed down by. Past a limit, its clock was set back instead.
func (c *writeCall) believedSlack() time.Duration {
	limit := protocol.MaxSendAge
	if c.ofCatalog { // Only Node's inserts and upserts have the long timeout.
		limit = protocol.SendTimeLife
	}
	if c.client.slack > limit {
		return 0
	}
	return c.client.slack
}

// judged is an error that already allows for the other attempts that its call may have had.
type judged struct{ error }

func (e judged) Unwrap() error { return e.error }

// dependsOnTiming reports whether a refusal leaves it possible that another attempt at the same call applied.
func dependsOnTiming(err error) bool {
	code := failure.CodeOf(err)
	return code == failure.Overloaded || code == failure.Unavailable || code == failure.NotServed || errors.Is(err, shardclient.ErrSuperseded)
}

// report returns the error for an attempt that ended with err. It is a refusal only if no attempt at the call can have applied.
func (c *writeCall) report(ctx context.Context, err error) error {
	if !dependsOnTiming(err) {
		if err != nil && c.challenge.Partial {
			return errResent(err.Error())
		}
		return err
	}
	overloaded := failure.CodeOf(err) == failure.Overloaded
	if c.sdk.backsOff() && ctx.Err() == nil {
		c.recall(ctx)
		if overloaded {
			c.followOverload(ctx)
		} else if !c.challenge.New {
			c.challenge.Reason, c.challenge.Refusal = err.Error(), failure.CodeOf(err)
			if reply := c.testBackoff(ctx); reply != nil {
				return judged{reply}
			}
		}
	}
	resent := !c.resentSince.IsZero() && (!c.challenge.New || c.challenge.Shared) || c.sdk == nodeSDK && c.client.sentAgo >= nodeBackoff
	if resent || c.sdk == unknownSDK || c.stopped || c.challenge.Partial {
		err = inDoubt(err)
	}
	return judged{err}
}

// reportUnread is report for a write that was turned away before it reached submit.
func reportUnread(ctx context.Context, err error) error {
	if _, done := errors.AsType[judged](err); done || !dependsOnTiming(err) {
		return err
	}
	if retry, _ := retryIDOf(ctx); retry.Expiry != 0 {
		return err
	}
	switch sdkOf(ctx) {
	case otherSDK:
		return err
	case goSDK:
		if goRetries(ctx) == 0 {
			return err
		}
	}
	return inDoubt(err)
}

// inDoubt turns a refusal of one attempt into an unknown outcome of its call. A rate limit keeps its code.
func inDoubt(err error) error {
	if failure.CodeOf(err) == failure.Overloaded {
		return coded{errResent(err.Error()), milvusCodes[failure.Overloaded]}
	}
	return errResent(err.Error())
}

// errResent reports an attempt that was turned down. It is no refusal, since another may have applied.
func errResent(reason string) error {
	return failure.Unknown.Errorf("an earlier attempt at this call may have been applied, and this one was stopped: %s", reason)
}

// retryIDOf reads the idempotency key that a client may give a write.
//
// With one, a write applies at most once. If it says when it was made, a pymilvus write is also spared the challenge,
// which takes it from about 20 ms to 130 (journal/bugs/bug-032-identical-retries.md). It is optional because only the caller
// knows which attempts are one call. Send one with any write that may be resent. See journal/api/api.md.
func retryIDOf(ctx context.Context) (retry shardclient.Retry, err error) {
	id, expiry := header(ctx, "tidewater-retry-id"), header(ctx, "tidewater-retry-expiry")
	if fields, ok := strings.CutPrefix(requestID(ctx), requestIDPrefix); ok {
		id, expiry, _ = strings.Cut(fields, ":")
		expiry, _, _ = strings.Cut(expiry, ":")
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

// requestID returns the only metadata that pymilvus and the Java SDK let a call set. They spell it differently.
func requestID(ctx context.Context) string {
	return cmp.Or(header(ctx, "client-request-id"), header(ctx, "client_request_id"))
}

// requestIDPrefix begins a request ID of the form "tidewater-retry:ID:EXPIRY:MADE", whose last field is optional.
const requestIDPrefix = "tidewater-retry:"

// retryIDMade returns when the client made the retry ID in its request ID, by its own clock, or 0.
func retryIDMade(ctx context.Context) hlc.Timestamp {
	fields, ok := strings.CutPrefix(requestID(ctx), requestIDPrefix)
	if parts := strings.SplitN(fields, ":", 3); ok && len(parts) == 3 {
		return millis(parts[2])
	}
	return 0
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

// hashKeys hashes a list of keys in a collection. It goes by the name, since a retry can reach a later collection that has it.
func hashKeys(c *collection, keys []schema.Key) uint64 {
	hash := xxhash.Sum64String(c.Name)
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
