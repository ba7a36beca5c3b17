package shardclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// A gateway without a replica forwards each write to one, and to another if that fails. A copy may be held up for
// any time on the way, as in the socket of a paused process. Two things make that as safe as a write of the replica's own:
//
//   - The gateway names the write and fixes its expiry on each shard. Every copy is the same attempt
//     to a shard, which applies at most one, and none after it has forgotten the name.
//   - The gateway says when the call began by the replica's clock, erring early. So the time on the way counts
//     towards the ages that the retry guard judges, and towards the call's deadline.

// Forwarded is one copy of a write, for one replica.
type Forwarded struct {
	// Write has its ages as of Started. The moments in its Retry are not sent.
	Write
	// Started is at or before the start of the call, in the elapsed time of the Machine with that Holder.
	Holder  protocol.Holder
	Started time.Duration
	// Reading is the elapsed time of that Machine from which the gateway worked out Started.
	Reading time.Duration
	// Expiries has each shard's protocol.Attempt.Expiry, unless the client chose one.
	Expiries []hlc.Timestamp
}

// Outcome answers a Forwarded.
type Outcome struct {
	// Times says when each shard applied its part, and LogEpochs in which of its logs.
	Times     []hlc.Timestamp
	LogEpochs []uint64
	Skipped   []schema.Key
	Err       error
	Status    Status
}

// Time returns the write's timestamp, if the call ends with err.
func (o *Outcome) Time(err error) (highest hlc.Timestamp) {
	for _, t := range o.Times {
		highest = max(highest, t)
	}
	return timeOf(highest, err)
}

// ErrResend is matched by a refusal that another copy of the write may escape.
var ErrResend = errors.New("the write may be forwarded again")

// resendable makes an error match ErrResend.
type resendable struct{ error }

func (e resendable) Unwrap() []error { return []error{e.error, ErrResend} }

// WriteForwarded is Write for a copy that a gateway has sent.
func (m *Machine) WriteForwarded(now time.Duration, f *Forwarded, done func(hlc.Timestamp, error)) *Call {
	if err := m.checkForwarded(now, f); err != nil {
		done(0, resendable{err})
		return &Call{}
	}
	started := min(f.Started, now)
	if m.suspendedSince(f.Reading) > 0 { // The gateway took this clock to have kept running.
		started = min(started, f.Reading)
	}
	c := m.write(now, started, f.Write, f.Expiries, done)
	if now-started >= protocol.MinStall {
		c.stall()
	}
	return c
}

func (m *Machine) checkForwarded(now time.Duration, f *Forwarded) error {
	if f.Holder != m.holder || len(f.Parts) != len(m.links) {
		return failure.Unavailable.Errorf("the read replica has restarted; retry")
	}
	if now >= f.Started+writeWait {
		return failure.Unavailable.Errorf("the write took over %v to reach a read replica; retry", writeWait)
	}
	for i, l := range m.links {
		if f.Expiries[i] == 0 && f.hasPart(i) {
			return l.errNoMajority()
		}
	}
	return nil
}

// isTakedown reports whether a shard's part is acknowledged as a delete is.
func (w *Write) isTakedown(shard int) bool {
	return w.Confirm || len(w.Parts[shard].Deletes) > 0 || w.Bans != nil && len(w.Bans[shard]) > 0
}

func (w *Write) hasPart(shard int) bool {
	return w.isTakedown(shard) || w.Parts[shard].Rows.Len() > 0 || w.editOf(shard) != nil
}

func (w *Write) countParts() (n int) {
	for shard := range w.Parts {
		if w.hasPart(shard) {
			n++
		}
	}
	return n
}

// Outcome describes a call that has ended with err.
func (m *Machine) Outcome(now time.Duration, c *Call, err error) Outcome {
	n := len(m.links)
	o := Outcome{Times: make([]hlc.Timestamp, n), LogEpochs: make([]uint64, n), Skipped: c.skipped, Err: err, Status: m.Status(now)}
	for i := range c.parts {
		p := &c.parts[i]
		o.Times[p.link.id.Index], o.LogEpochs[p.link.id.Index] = p.applied, p.link.logEpoch
	}
	return o
}

// WriteForwarded is Write for a copy that a gateway has sent. It begins with CheckBans, since only
// a holder of the leases knows whether that is needed.
func (f *Follower) WriteForwarded(ctx context.Context, w *Forwarded) Outcome {
	if _, rows := w.Size(); rows > 0 && w.BanMode == protocol.RefuseBanned && !w.Retry.DryRun {
		if err := f.CheckBans(ctx, w.Parts, w.Retry); err != nil {
			return Outcome{Err: err, Status: f.Status()}
		}
	}
	start := func(m *Machine, now time.Duration, done func(hlc.Timestamp, error)) *Call {
		return m.WriteForwarded(now, w, done)
	}
	outcome, err := await(ctx, f, start, func(m *Machine, call *Call, err error) Outcome { return m.Outcome(f.now(), call, err) })
	if err != nil {
		return Outcome{Err: err}
	}
	return outcome
}

// Size returns roughly how many bytes w takes when encoded, and how many rows it inserts.
func (w *Write) Size() (bytes, rows int) {
	for i := range w.Parts {
		bytes, rows = bytes+w.Parts[i].Size()+w.editOf(i).Size(), rows+w.Parts[i].Rows.Len()
	}
	for _, records := range w.Bans {
		bytes += ban.Size(records)
	}
	return bytes, rows
}

// Forwarding is a gateway's side of one forwarded write. It has no clock, goroutine or socket.
type Forwarding struct {
	write    Write
	began    time.Duration
	expiries []hlc.Timestamp
	doubts   int  // copies that were sent and not refused
	fenced   bool // the write's only shard has applied no copy, and has an epoch that refuses them all
}

// Forward begins a write, whose ages are as of now. No other write may have the name.
func Forward(now time.Duration, w Write, name [16]byte) *Forwarding {
	w.Retry.Name = cmp.Or(w.Retry.Name, name)
	return &Forwarding{write: w, began: now}
}

// LastCopy returns the time after which no copy is worth sending.
func (f *Forwarding) LastCopy() time.Duration { return f.began + writeWait - writeWait/10 }

// Deadline returns the time by which a working replica has answered any copy.
func (f *Forwarding) Deadline() time.Duration { return f.began + retryLife + f.extension() }

// extension returns the most that Call.extend may add to the write's time.
func (f *Forwarding) extension() time.Duration {
	deletes := slices.ContainsFunc(f.write.Parts, func(w schema.Write) bool { return len(w.Deletes) > 0 })
	if f.write.Bans != nil || deletes && f.write.Condition.Set() {
		return sealWait
	}
	return 0
}

// Copy returns what to send to a replica, given the suspensions of the gateway's own machine.
func (f *Forwarding) Copy(to *Remote, own *Suspensions) *Forwarded {
	expiries := make([]hlc.Timestamp, len(f.write.Parts))
	if f.doubts > 0 { // With a later expiry, a shard might forget one copy while another could still apply.
		copy(expiries, f.expiries)
	}
	for i, clock := range to.Clocks {
		if expiries[i] == 0 && clock != 0 { // A copy that lacked an expiry cannot apply.
			expiries[i] = clock.Add(f.began - to.heard + f.write.Retry.life() + f.extension())
		}
	}
	f.expiries = expiries
	f.doubts++
	copied := &Forwarded{Write: f.write, Holder: to.Holder, Started: to.reached(f.began), Reading: to.theirs, Expiries: f.expiries}
	// Counting back from the reading of the replica's clock leaves out any suspension between the call and that reading.
	if missed := own.suspendedSince(f.began-max(f.write.Age, 0)) - own.suspendedSince(to.ours); missed > 0 {
		copied.addToAges(missed)
	}
	return copied
}

// addToAges increases those of a write's ages that are set.
func (w *Write) addToAges(d time.Duration) {
	for _, age := range []*time.Duration{&w.Age, &w.ResentAge, &w.SentAge} {
		if *age != 0 {
			*age = cmp.Or(*age+d, 1)
		}
	}
}

// Failed takes a replica's error for one copy, and reports whether to send another.
func (f *Forwarding) Failed(err error) (resend bool) {
	if !errors.Is(err, failure.Unknown) {
		f.doubts--
		f.fenced = f.fenced || errors.Is(err, ErrRedefined) && f.write.countParts() == 1
	}
	return errors.Is(err, ErrResend) || errors.Is(err, ErrClosed)
}

// GiveUp returns what to tell the client, given why the last copy failed. It is a refusal only if every copy was refused.
func (f *Forwarding) GiveUp(err error) error {
	if f.doubts == 0 || f.fenced || f.write.Retry.DryRun || errors.Is(err, failure.Unknown) {
		return err
	}
	return PartlyApplied(err)
}
