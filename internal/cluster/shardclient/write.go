package shardclient

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

const (
	// writeWait is how long a write is tried: an election, a lease, and room to spare.
	writeWait = 5 * time.Second
	// maxThrottleWait is how much of that an insert may spend waiting for a throttled shard, before it is refused.
	maxThrottleWait = 3 * time.Second
	// sealWait is how long a conditional delete is tried while its shards are busy, as they are until a backlog of deletes is sealed.
	sealWait = 6 * writeWait
	// retryLife is how long a shard must remember a write that the gateway named.
	retryLife = writeWait + 2*time.Second
	// resendAfter is how long the first attempt may go unanswered by a leader that
	// answers probes, as when a connection broke. The wait doubles each time.
	resendAfter = 600 * time.Millisecond
	// busyPause is the least pause before a refused attempt is repeated.
	busyPause = 50 * time.Millisecond
	// lastRepeat is how long before its deadline a refused large delete is last repeated, since an unanswered
	// repeat would make its outcome unknown. A leader with a full backlog has taken 750 ms to answer.
	lastRepeat = 1500 * time.Millisecond
)

// Write is one client's call.
type Write struct {
	// Parts has an element for each shard. The caller must not change them again.
	Parts []schema.Write
	// Confirm makes every shard, even one whose part is empty, wait as for a
	// delete. A delete by filter needs it: a row that did not match may have just
	// been deleted by a call that is still waiting for some gateway.
	Confirm bool
	Retry   Retry
	// Age, ResentAge and SentAge, unless zero, are how long ago Retry.Earliest, Retry.ResentSince and Retry.Sent were.
	// A Follower sets them, since a Machine has no clock.
	Age, ResentAge, SentAge time.Duration
	// Condition, if it is set, leaves out the keys that do not meet it. See Call.Skipped.
	Condition protocol.Condition
	// Edits is nil, or has an element for each shard, which is nil if the shard has no part. See NewEdit.
	Edits []*protocol.Edit
	// Bans is nil, or has the bans and lifts of each shard. A part that has any is acknowledged as a delete is.
	Bans    [][]ban.Record
	BanMode protocol.BanMode
	// Audit is logged with each part that deletes keys. It needs compat.Audited.
	Audit audit.Cause
}

// ErrSuperseded is matched by the error of a write that some shard refused because of its
// protocol.Guard or its send time. Other shards may have applied their parts.
var ErrSuperseded = errors.New("a delayed or resent write must not undo a later one")

// ErrRedefined is matched by the error of a write that some shard refused because of its BeforeEpoch. Others may have applied their parts.
var ErrRedefined = errors.New("the collection's definition changed during the write")

// ErrTwins is the ErrSuperseded of the verdict protocol.SupersededTwins.
var ErrTwins = fmt.Errorf("%w", ErrSuperseded)

// ErrCopied is the ErrSuperseded of the verdict protocol.Copied.
var ErrCopied = fmt.Errorf("%w", ErrSuperseded)

// ErrStalled is the ErrSuperseded of an insert that had to wait before it was sent to its shard.
var ErrStalled = fmt.Errorf("%w", ErrSuperseded)

// Retry is what is known about a write that may have been delayed, or sent before.
type Retry struct {
	// ID, unless zero, makes every write that bears it apply once at most on each
	// shard. No attempt applies after Expiry, a time on the wall clock. Without an
	// Expiry, the ID is remembered for protocol.SendTimeLife.
	ID     [16]byte
	Expiry hlc.Timestamp
	// Name, unless zero, is the ID of a write that has none, in place of one that this gateway would choose. It is
	// remembered only as briefly, which is long enough for the next attempt at the call to finish the other shards' parts.
	Name [16]byte
	// Sent, unless zero, is when a stock client says that it first sent the write.
	Sent hlc.Timestamp
	// Earliest and ResentSince, unless zero, are the moments on this process's monotonic clock
	// that become a protocol.Guard's Since and ResentSince.
	Earliest, ResentSince time.Time
	// StallsAt and LapsesAt, unless zero, are moments on that clock. A write that is passed on
	// after the first is Strict, and after the second Lapsed.
	StallsAt, LapsesAt time.Time
	Fingerprint        uint64
	protocol.GuardFlags
	// CheckFirst is for a write that will be tried again if it is superseded. Every shard is asked before any
	// applies its part, since a part that had applied might be changed before the next try, and so fail it.
	CheckFirst bool
}

// Stalled reports whether StallsAt or LapsesAt has come.
func (r *Retry) Stalled(now time.Time) bool {
	return hasCome(r.StallsAt, now) || hasCome(r.LapsesAt, now)
}

func hasCome(moment, now time.Time) bool { return !moment.IsZero() && !now.Before(moment) }

// life returns how long a shard must remember a write that has no Expiry.
func (r *Retry) life() time.Duration {
	if r.ID != [16]byte{} {
		return protocol.SendTimeLife
	}
	return retryLife
}

// Call is a Write in progress.
type Call struct {
	parts     []part
	open      int   // parts not yet ended
	last      *part // to have ended, or nil
	started   time.Duration
	deadline  time.Duration
	guarded   bool
	earliest  time.Duration // when the call may have been sent, if it is guarded
	resentAge time.Duration // see Write
	sentAge   time.Duration
	dryRun    bool
	stalled   bool          // see stall
	time      hlc.Timestamp // the highest that any part was given
	skipped   []schema.Key
	banned    []schema.Key // the keys for which shards have refused their parts
	stale     []int        // see StaleError
	err       error        // why the first part to fail did
	done      func(hlc.Timestamp, error)
}

// part is one shard's part of a Call.
type part struct {
	protocol.Attempt
	call          *Call
	link          *link
	life          time.Duration // how long its ID must be remembered, unless the client chose the expiry
	size          int           // of the write
	queued, ended bool
	inWindow      bool
	slowStart     *slowStart    // in which it counts, or nil
	fixedExpiry   bool          // a gateway chose Expiry, and may have given it to other replicas too
	applied       hlc.Timestamp // or zero
	doubts        int           // attempts that were sent and not refused
	attempts      int
	resendAt      time.Duration
	firstSentAt   time.Duration
	sentAt        time.Duration // of the last attempt, or zero once that is answered
	busy          bool          // the last outcome was Busy, or its window is full
	loadingBans   bool          // the last outcome was LoadingBans
	refused       bool          // some outcome has been Busy since the call's deadline was set
}

// Write starts w and calls done once, with its timestamp or an error. Any error
// but failure.Unknown means that no part of it was applied, or ever will be.
func (m *Machine) Write(now time.Duration, w Write, done func(hlc.Timestamp, error)) *Call {
	return m.write(now, now, w, nil, done)
}

// write is Write for a call whose ages count back from started. Unless expiries is nil, it has each shard's.
func (m *Machine) write(now, started time.Duration, w Write, expiries []hlc.Timestamp, done func(hlc.Timestamp, error)) *Call {
	c := &Call{parts: make([]part, 0, len(w.Parts)), started: started, deadline: started + writeWait, guarded: w.Age != 0, earliest: started - w.Age, done: done}
	c.resentAge, c.sentAge, c.dryRun = w.ResentAge, w.SentAge, w.Retry.DryRun
	for i, write := range w.Parts {
		var bans []ban.Record
		if w.Bans != nil {
			bans = w.Bans[i]
		}
		if takedown := w.Confirm || len(write.Deletes)+len(bans) > 0; takedown || write.Rows.Len() > 0 || w.editOf(i) != nil || w.Retry.Carried.IsFor(i) {
			if c.dryRun && !takedown {
				write = schema.Write{Deletes: write.Rows.Keys}
			}
			c.parts = append(c.parts, part{
				Attempt: m.newAttempt(write, takedown, w.Retry), size: write.Size() + ban.Size(bans), call: c, link: m.links[i], life: w.Retry.life(),
			})
			p := &c.parts[len(c.parts)-1]
			p.Condition, p.Bans, p.BanMode = w.Condition, bans, w.BanMode
			p.Edit = w.editOf(i)
			if len(write.Deletes) > 0 && !c.dryRun {
				p.Audit = w.Audit
			}
			p.size += p.Edit.Size() + len(p.Audit) + len(p.Guard.Names) + len(p.Guard.Carried.Entries)
			if expiries != nil && !p.ClientExpiry {
				p.Expiry, p.fixedExpiry = expiries[i], true
			}
		}
	}
	switch c.open = len(c.parts); {
	case c.open == 0:
		done(0, nil)
	case m.closed != nil:
		c.Abandon(m.closed)
	default:
		m.noteUse(now)
		m.calls = append(m.calls, c)
		if !c.start(now) {
			m.held = append(m.held, c)
		}
	}
	return c
}

func (m *Machine) newAttempt(write schema.Write, takedown bool, retry Retry) protocol.Attempt {
	m.numbered++
	a := protocol.Attempt{Number: m.numbered, ID: cmp.Or(retry.ID, retry.Name), Expiry: retry.Expiry, Sent: retry.Sent, Takedown: takedown, Write: write}
	a.ClientExpiry, a.Guard = retry.Expiry != 0, protocol.Guard{Fingerprint: retry.Fingerprint, GuardFlags: retry.GuardFlags}
	if a.ID == [16]byte{} {
		binary.LittleEndian.PutUint64(a.ID[:], uint64(m.holder))
		binary.LittleEndian.PutUint64(a.ID[8:], a.Number)
	}
	return a
}

// start queues the call's parts, and reports whether it need be held no longer.
// Inserts start only when all their shards can take them, so that a shard that
// is full or has no majority gets the whole call refused, not half of it applied.
// Deletes wait for no other shard.
func (c *Call) start(now time.Duration) bool {
	if c.open == 0 {
		return true
	}
	for i := range c.parts {
		switch p := &c.parts[i]; {
		case !p.inserts():
		case p.link.lost(now):
			return false
		case p.link.diskFull:
			c.Abandon(p.link.errDiskFull())
			return true
		case p.link.full:
			c.Abandon(p.link.errBusy())
			return true
		case p.throttled(now):
			if now-c.started < maxThrottleWait {
				c.stall()
				return false
			}
			c.Abandon(p.link.errThrottled())
			return true
		}
	}
	for i := range c.parts {
		p := &c.parts[i]
		p.link.parts[p.Number] = p
		p.enterSlowStart()
		p.enqueue()
	}
	return true
}

// stall notes that the call has been held up where deletes are not, so that it no longer merely races them.
func (c *Call) stall() {
	c.stalled = true
	for i := range c.parts {
		c.parts[i].Guard.Strict = true
	}
}

// superseded returns the error of a part that its guard has stopped.
func (p *part) superseded(kind error) error {
	if p.call.stalled {
		kind = stalledError{kind}
	}
	return p.link.errSuperseded(kind)
}

// stalledError makes an error match ErrStalled.
type stalledError struct{ error }

func (e stalledError) Unwrap() []error { return []error{e.error, ErrStalled} }

func (m *Machine) startHeld(now time.Duration) {
	m.held = slices.DeleteFunc(m.held, func(c *Call) bool { return c.start(now) })
}

// Skipped returns the keys that the write left alone because of its condition, in no
// particular order. The list is complete once the call has succeeded.
func (c *Call) Skipped() []schema.Key { return c.skipped }

// Abandon makes no more attempts, and ends the call if it has not ended.
func (c *Call) Abandon(why error) {
	for i := range c.parts {
		c.parts[i].end(why)
	}
}

func (p *part) enqueue() {
	if !p.queued {
		p.queued, p.link.queued = true, append(p.link.queued, p)
	}
}

// takeAttempts empties the queue, and returns the attempts with their size.
func (l *link) takeAttempts(now time.Duration) (attempts []protocol.Attempt, size int) {
	const likelyMost = 256 // The rest of a long queue will probably find its window full.
	attempts = make([]protocol.Attempt, 0, min(len(l.queued), likelyMost))
	for _, p := range l.queued {
		if p.ended || !p.enterWindow() {
			continue
		}
		p.queued = false
		if !p.ClientExpiry && !p.fixedExpiry && p.doubts == 0 {
			p.Expiry = l.clock.Add(now - l.clockAt + p.life)
		}
		if p.call.guarded && p.attempts == 0 {
			p.Guard.Since = min(l.logTimeAt(p.call.earliest), cmp.Or(p.Guard.Seen, hlc.Max))
		}
		if p.call.resentAge != 0 && p.attempts == 0 {
			p.Guard.ResentSince = l.logTimeAt(p.call.started - p.call.resentAge)
		}
		if p.call.sentAge != 0 && p.call.sentAge <= protocol.SendTimeLife && p.attempts == 0 && !p.Takedown {
			// The log's clock may be slow, and this gateway's may be. The earlier time lets no takedown be undone.
			// The shard adds the margin in the log's time, which runs at half speed after its clocks have been set back.
			marginEnds := l.logTimeAt(p.call.started - p.call.sentAge + protocol.LateMargin)
			p.Sent = min(p.Sent, l.logTimeAt(p.call.started-p.call.sentAge), marginEnds.Add(-protocol.LateMargin))
		}
		if p.attempts == 0 {
			p.Guard.Watched = l.watched
		}
		if p.call.guarded && p.Takedown && p.Sent == 0 && now > p.call.started+busyPause {
			// The delete has had to wait, so its timestamp will not show which inserts were sent along with it.
			p.Sent = l.clock.Add(p.call.started - l.clockAt)
		}
		p.resendAt = now + resendAfter<<min(p.attempts, 3) + protocol.TransferTime(p.size)
		p.sentAt, p.firstSentAt = now, cmp.Or(p.firstSentAt, now)
		p.doubts, p.attempts, p.busy = p.doubts+1, p.attempts+1, false
		attempts, size = append(attempts, p.Attempt), size+p.Size()
	}
	clear(l.queued)
	l.queued = l.queued[:0]
	return attempts, size
}

// settle takes the outcome of one of the part's attempts.
func (p *part) settle(now time.Duration, outcome protocol.Outcome) {
	p.leaveWindow()
	if p.sentAt != 0 {
		*p.lastAnswer(), p.sentAt = answer{sent: p.sentAt, arrived: now}, 0
	}
	if outcome.Verdict > protocol.InDoubt {
		p.doubts--
	}
	switch outcome.Verdict {
	case protocol.Applied:
		p.applied, p.call.time = outcome.Time, max(p.call.time, outcome.Time)
		p.call.skipped = append(p.call.skipped, outcome.Skipped...)
		p.end(nil)
	case protocol.Superseded:
		p.end(p.superseded(ErrSuperseded))
	case protocol.SupersededTwins:
		p.end(p.superseded(ErrTwins))
	case protocol.Copied:
		p.end(p.superseded(ErrCopied))
	case protocol.Banned:
		p.end(p.call.noteBanned(p.link.keyType, outcome.Skipped))
	case protocol.Stale, protocol.RowsMissing, protocol.Overflow:
		p.settleEdit(outcome)
	case protocol.Redefined:
		p.doubts = 0 // The shard has applied no attempt, and its log now has an epoch that refuses them all.
		p.end(failure.Unavailable.Errorf("%w; retry", ErrRedefined))
	case protocol.DiskFull:
		p.end(p.link.errDiskFull())
	case protocol.Expired:
		if p.ClientExpiry || p.doubts > 0 {
			p.doubts++ // The shard has forgotten whether an earlier attempt applied.
			p.end(failure.Invalid.Errorf("the write's expiry %v has passed or is too far ahead for shard %s, "+
				"whose clock reads %v", p.Expiry, p.link.name, p.link.clock))
			return
		}
		if p.fixedExpiry {
			p.end(resendable{failure.Unavailable.Errorf("the clock of shard %s has leapt; retry", p.link.name)})
			return
		}
		fallthrough
	default:
		p.busy, p.resendAt = outcome.Verdict == protocol.Busy, now+busyPause+protocol.TransferTime(p.size)/4
		p.refused, p.loadingBans = p.refused || p.busy, outcome.Verdict == protocol.LoadingBans
		if p.busy || p.loadingBans {
			p.call.stall()
		}
		if p.busy && p.largeDelete() {
			p.resendAt += busyPause << min(p.attempts, 3) // The leader must decode it each time.
			if !p.call.dryRun && p.resendAt > p.call.deadline-lastRepeat {
				p.resendAt = max(p.resendAt, p.call.deadline) // The call then ends, or gains more time.
			}
		}
	}
}

// end ends the part, and the call with its last part.
func (p *part) end(err error) {
	if p.ended {
		return
	}
	p.leaveWindow()
	p.leaveSlowStart()
	p.ended, p.Write, p.Bans, p.Edit = true, schema.Write{}, nil, nil
	delete(p.link.parts, p.Number)
	c := p.call
	c.last = p
	outranks := errors.Is(err, ErrCopied) || c.dryRun && errors.Is(err, ErrSuperseded) && !errors.Is(c.err, ErrCopied)
	if c.err == nil || errors.Is(err, ErrBanned) || outranks && c.banned == nil {
		c.err = err
	}
	switch c.open--; {
	case c.open > 0:
	case c.err == nil:
		c.done(c.time, c.errStale())
	case !c.dryRun && slices.ContainsFunc(c.parts, func(p part) bool { return p.doubts > 0 }),
		c.banned != nil && c.time != 0: // A check of bans has found that some shard applied an earlier attempt.
		c.done(0, PartlyApplied(c.err))
	default:
		c.done(0, c.err)
	}
}

// PartlyApplied returns the error of a write that failed with err, and some of which may apply all the same.
func PartlyApplied(err error) error {
	return failure.Unknown.Errorf("some or all of the write may apply: %w", cause{err})
}

// cause hides the code of the error behind an unknown outcome, which would otherwise match
// as a refusal, and still lets callers see ErrSuperseded and ErrBanned.
type cause struct{ error }

func (c cause) Is(target error) bool {
	return (target == ErrSuperseded || target == ErrTwins || target == ErrCopied || target == ErrStalled || target == ErrBanned || target == ErrRedefined || target == ErrClosed) && errors.Is(c.error, target)
}

// As lets callers see a BannedError too.
func (c cause) As(target any) bool {
	_, wanted := target.(**BannedError)
	return wanted && errors.As(c.error, target)
}

// answer says when an attempt was sent, and when its outcome arrived.
type answer struct{ sent, arrived time.Duration }

// lastAnswer returns the shard's latest answer to a part of the same kind. Deletes overtake inserts.
func (p *part) lastAnswer() *answer {
	if p.Takedown {
		return &p.link.deleteAnswered
	}
	return &p.link.insertAnswered
}

// awaitsTurn reports whether the leader is still answering attempts that were sent no later than the part's. It is
// then probably in a queue, and a second copy would only make that longer.
func (p *part) awaitsTurn(now time.Duration) bool {
	last := p.lastAnswer()
	return p.sentAt != 0 && last.sent <= p.sentAt && now < last.arrived+resendAfter
}

// resend queues the parts whose last attempts have gone unanswered, or were
// refused for the moment. Any order will do, so long as it is always the same.
func (m *Machine) resend(now time.Duration) {
	for _, c := range m.calls {
		for i := range c.parts {
			if p := &c.parts[i]; !p.ended && p.attempts > 0 && now >= p.resendAt && !p.awaitsTurn(now) {
				p.enqueue()
			}
		}
	}
	m.held = slices.DeleteFunc(m.held, func(c *Call) bool { return c.open == 0 })
	for _, l := range m.links {
		l.queued = slices.DeleteFunc(l.queued, func(p *part) bool { return p.ended })
	}
}

// expireCalls ends the calls that have been tried long enough, and returns when
// the next will have been.
func (m *Machine) expireCalls(now time.Duration) time.Duration {
	if now >= m.resent+busyPause {
		m.resent = now
		m.resend(now)
	}
	for ; len(m.calls) > 0; m.calls[0], m.calls = nil, m.calls[1:] {
		if c := m.calls[0]; c.open > 0 {
			if now < c.deadline {
				return min(c.deadline, m.resent+busyPause)
			}
			if c.extend(now) {
				m.calls = append(m.calls, c)
			} else {
				c.Abandon(c.whyStalled(now))
			}
		}
	}
	return never
}

// extend gives more time to a conditional delete that only busy shards hold up, and reports whether it did. Such a write is
// one step of a delete by filter or a restore, which would otherwise stop half done. Its condition makes it safe however late it applies.
// The same goes for a write of bans.
func (c *Call) extend(now time.Duration) bool {
	if now >= c.started+sealWait {
		return false
	}
	for i := range c.parts {
		p := &c.parts[i]
		safeIfLate := p.Condition.Set() && len(p.Write.Deletes) > 0 || len(p.Bans) > 0
		if !p.ended && (!safeIfLate || !p.busy && !p.refused) {
			return false
		}
		p.refused = false
	}
	c.deadline = now + writeWait
	return true
}

// whyStalled names the shard that holds up the call.
func (c *Call) whyStalled(now time.Duration) (err error) {
	for i := range c.parts {
		switch p := &c.parts[i]; {
		case p.ended:
		case p.link.lost(now):
			return p.link.errNoMajority()
		case p.loadingBans:
			err = p.link.errLoadingBans()
		case p.busy && len(p.Write.Deletes)+len(p.Bans) > 0:
			err = p.link.errDeletesBusy()
		case p.busy:
			err = p.link.errBusy()
		case err == nil:
			err = failure.Unavailable.Errorf("shard %s did not answer in %v", p.link.name, writeWait)
		}
	}
	return err
}

func (l *link) errSuperseded(kind error) error {
	return failure.Invalid.Errorf("%w: since this call may first have been sent, shard %s has changed one of its rows, "+
		"applied the same call, or taken more writes than it can remember; if the write is still wanted, make a new call", kind, l.name)
}

func (l *link) errThrottled() error {
	return failure.Overloaded.Errorf("shard %s is slowing inserts until compaction and sealing have caught up; retry later, or add index nodes", l.name)
}

func (l *link) errDiskFull() error {
	return failure.Overloaded.Errorf("shard %s has too little disk space for this insert; retry once sealing has "+
		"caught up, or make room by deleting rows, dropping a collection or adding space", l.name)
}

func (l *link) errBusy() error {
	return failure.Overloaded.Errorf("shard %s has more queued or unsealed writes than it may hold; retry later, "+
		"and check the index nodes and the object store", l.name)
}

func (l *link) errDeletesBusy() error {
	return failure.Overloaded.Errorf("shard %s has more queued or unsealed deletes than it may hold; retry later or "+
		"delete fewer keys at once, and check the index nodes and the object store", l.name)
}
