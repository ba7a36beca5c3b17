package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// minHold is how long after its first answer a call may pass. By then a retry that had lost one or two attempts has
	// returned. It leaves a second round within protocol.RaceWindow, after which any takedown would stop a new insert.
	minHold = 120 * time.Millisecond
	// maxHold is how long after the answer a retry has returned, however many attempts it had lost.
	maxHold = protocol.MaxBackoff + time.Second
	// lastLook is the end of a hold, and begins only once this process has seen that it is due. So if the
	// process was not running meanwhile, it reads the attempts that have arrived before it lets any pass.
	lastLook = 20 * time.Millisecond
	// maxTrial is how long the others wait to hear whether an attempt that has arrived can go ahead.
	maxTrial = time.Second
	// cappedFailures is the failure after which pymilvus sleeps so long that the next sleep is hardly longer.
	cappedFailures = 6
	// confirmedFrom is the first round whose result is confirmed by another. An earlier one may still end within protocol.RaceWindow.
	confirmedFrom = 3
	// maxRounds ends a test that other calls keep joining.
	maxRounds = 12
)

// backoffTest finds out whether any of one pymilvus client's identical calls is new.
//
// Nothing says which thread an attempt comes from, so attempts are counted and not matched. The test goes in
// rounds. The attempts of a round are all sent back at once, each is owed a return, and whatever arrives is held
// until all have returned. An absence shows at most how often its call has failed. Every retry has failed once more
// than it was sent back, so if the absences add up to fewer failures than that, one of the calls is new.
//
// An early arrival may instead be another thread's retry, seen for the first time. The call that was sent back
// then returns later, and is one arrival too many. So no call passes until that one has had time to return.
// If it never does, the newcomer must not inherit its failures. The count begins again whenever the absences are too short for it.
type backoffTest struct {
	// Challenge is the calls' common record. Its Answers counts the rounds, and its times are those of one of the first calls.
	protocol.Challenge
	began, answered time.Time // when the first round was sent back, and the last
	// owed is how many attempts the last round sent back. Their calls have been sent back failures times in all.
	owed, failures int
	oldest         int           // how often one of them has been, or less
	sentBack       []uint64      // the attempts that the last round sent back
	leastAbsence   time.Duration // see withdraw
	arrivals       []*heldAttempt
	departed       int           // attempts that arrived in this round, and ended without a ruling
	touched        time.Time     // when an attempt last arrived, or asked for its ruling
	closing        time.Time     // when lastLook began, or zero
	lateHold       time.Duration // see threadLateness
	confirming     bool          // see needsConfirmation
}

// newBackoffTest returns the test of one call that is about to be sent back for the nth time.
func newBackoffTest(record protocol.Challenge, n int, attempt uint64, now time.Time) *backoffTest {
	record.Answers, record.Soonest = n, protocol.FirstBackoff
	return &backoffTest{Challenge: record, began: now, answered: now, owed: 1, failures: n, oldest: n, sentBack: []uint64{attempt}}
}

// heldAttempt is an attempt that has arrived in the current round.
type heldAttempt struct {
	name             uint64
	arrived, counted time.Time
	// asked is when it first asked for a ruling, with record and maxHold. It is zero while it is still being tried.
	asked   time.Time
	record  protocol.Challenge
	maxHold time.Duration
}

type ruling struct {
	protocol.ChallengeFound
	attempt   uint64
	made      time.Time
	withdrawn bool // nobody waits for it
}

// abandoned reports whether no call is left in the test. A later one must not inherit its failures.
func (t *backoffTest) abandoned(now time.Time) bool {
	if len(t.arrivals) > 0 {
		return now.Sub(t.touched) >= maxHold
	}
	away := now.Sub(t.answered)
	return away >= protocol.ChallengeLife || t.departed >= t.owed && (away >= minHold || t.New)
}

// count records an attempt's arrival, once. It returns nil if there are too many.
func (t *backoffTest) count(name uint64, arrived, now time.Time) *heldAttempt {
	t.touched = now
	if i := slices.IndexFunc(t.arrivals, func(a *heldAttempt) bool { return a.name == name }); i >= 0 {
		return t.arrivals[i]
	}
	if len(t.arrivals) == maxIdenticalCalls {
		return nil
	}
	attempt := &heldAttempt{name: name, arrived: arrived, counted: now}
	t.arrivals = append(t.arrivals, attempt)
	return attempt
}

func (c *identicalCalls) rulingOf(attempt uint64) int {
	return slices.IndexFunc(c.rulings, func(r ruling) bool { return r.attempt == attempt })
}

func (c *identicalCalls) wake() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// depart carries out protocol.NoteDeparture.
func (c *identicalCalls) depart(attempt uint64) {
	if t := c.test; t != nil {
		before := len(t.arrivals)
		t.arrivals = slices.DeleteFunc(t.arrivals, func(a *heldAttempt) bool { return a.name == attempt })
		t.departed += before - len(t.arrivals)
		c.wake()
	}
}

// withdraw carries out protocol.Withdraw, which may overtake the operation that it is about.
func (c *identicalCalls) withdraw(attempt uint64, now time.Time) {
	if t := c.test; t != nil && slices.Contains(t.sentBack, attempt) {
		// Its sleep may have begun before this table answered, and would seem short. So every absence of the round counts as a retry's.
		t.leastAbsence = protocol.Backoff(t.Answers + 1)
	}
	c.depart(attempt)
	c.rulings = slices.DeleteFunc(c.rulings, func(r ruling) bool { return r.attempt == attempt })
	if len(c.rulings) < maxIdenticalCalls {
		c.rulings = append(c.rulings, ruling{protocol.ChallengeFound{Ruling: protocol.Stop}, attempt, now, true})
	}
}

// await carries out protocol.AwaitRuling. If there is no ruling yet, it says when there may be one.
func (c *identicalCalls) await(ask protocol.AskChallenge, arrived, now time.Time) (found protocol.ChallengeFound, due time.Time) {
	sendBack := protocol.ChallengeFound{Ruling: protocol.SendBack}
	if c.rulingOf(ask.Attempt) < 0 {
		t := c.test
		switch {
		case t == nil:
			c.test = newBackoffTest(ask.Challenge, 1, ask.Attempt, now)
			return sendBack, due
		case ask.Challenge.New:
			t.Challenge, t.answered, t.owed = ask.Challenge, now, t.owed+1
			t.Shared = true
			c.wake()
			return sendBack, due
		}
		attempt := t.count(ask.Attempt, arrived, now)
		if attempt == nil {
			return sendBack, due
		}
		if attempt.asked.IsZero() {
			attempt.asked, attempt.record, attempt.maxHold = now, ask.Challenge, ask.MaxHold
			addFindings(&t.Challenge, ask.Challenge)
		}
		var decision protocol.Ruling
		t.lateHold = c.threads.hold(len(t.arrivals), now)
		decision, due = t.judge(now)
		if decision == protocol.Undecided {
			return found, due
		}
		c.endRound(decision, now)
	}
	i := c.rulingOf(ask.Attempt)
	found = c.rulings[i].ChallengeFound
	c.rulings = slices.Delete(c.rulings, i, i+1)
	return found, due
}

// addFindings adds to a call's record what one of its attempts has met.
func addFindings(record *protocol.Challenge, met protocol.Challenge) {
	record.Reason, record.Refusal = met.Reason, met.Refusal
	record.Partial, record.Twins = record.Partial || met.Partial, record.Twins || met.Twins
	record.PartialAttempt = cmp.Or(record.PartialAttempt, met.PartialAttempt)
}

// judge rules on the current round, or says when to ask again.
func (t *backoffTest) judge(now time.Time) (decision protocol.Ruling, due time.Time) {
	if t.New {
		return protocol.Pass, due
	}
	var absences []time.Duration
	for _, a := range t.arrivals {
		if tried := a.counted.Add(maxTrial); a.asked.IsZero() && now.Before(tried) {
			return protocol.Undecided, tried
		}
		if absence := max(a.arrived.Sub(t.answered), t.leastAbsence); absence >= protocol.FirstBackoff { // or it is none of those that are owed
			absences = append(absences, absence)
		}
	}
	// In the worst case, the attempts that were owed are those that came last.
	slices.Sort(absences)
	absences = absences[max(len(absences)-t.owed, 0):]
	known, shown := t.tally(absences)
	replaced := shown < known // Some arrival is too early to be the call whose place it has.
	if t.confirming && len(absences) == t.owed && !replaced {
		return protocol.Pass, due
	}
	if replaced {
		known = len(absences)
	}
	mayAllBeRetries := shown >= known+len(absences) // Each has then failed once more than it was sent back.
	if len(absences) < t.owed || replaced && mayAllBeRetries || mayAllBeRetries && t.oldestIsAway(absences) {
		due = t.answered.Add(maxHold)
		if t.departed >= max(t.owed-len(absences), 1) {
			due = t.answered.Add(minHold) // Those that departed may have been other calls.
		}
		if now.Before(due) {
			return protocol.Undecided, due
		}
	}
	if mayAllBeRetries {
		t.confirming = false
		if replaced {
			t.failures, t.oldest = 0, 0
		}
		hopeless := t.Answers > 1 && len(absences) == len(t.arrivals) && absences[0] >= protocol.Backoff(cappedFailures)
		if hopeless || t.Answers >= maxRounds {
			return protocol.Stop, due
		}
		return protocol.SendBack, due
	}
	due = t.answered.Add(t.hold() - lastLook)
	if now.Before(due) {
		return protocol.Undecided, due
	}
	if t.closing.Before(due) {
		t.closing = now
	}
	due = t.closing.Add(lastLook)
	if now.Before(due) {
		return protocol.Undecided, due
	}
	t.confirming = !replaced && t.needsConfirmation(now)
	if t.confirming {
		return protocol.SendBack, due
	}
	return protocol.Pass, due
}

// needsConfirmation reports whether a call that was slow at first, and has now returned in time, must return once more.
// It may have given up, and have been replaced by a retry. That one has failed less often, and would return too early.
// The round is left out if it might outlast the call's timeout.
func (t *backoffTest) needsConfirmation(now time.Time) bool {
	alone := !t.Shared && t.owed == 1 && len(t.arrivals) == 1
	return alone && t.Answers >= confirmedFrom && now.Sub(t.began)+protocol.Backoff(t.failures+1) < t.arrivals[0].maxHold
}

// tally returns how often the calls that have returned were sent back at least, and how often their absences say that they failed at most.
func (t *backoffTest) tally(absences []time.Duration) (known, shown int) {
	// A call that is missing may have been in every round, and one that is too many in every round but the last.
	missing, surplus := t.owed-len(absences), max(len(t.arrivals)-t.owed, 0)
	known = max(t.failures-missing*t.Answers-surplus*(t.Answers-1), len(absences))
	for _, absence := range absences {
		failures := 1
		for failures <= t.Answers && absence >= protocol.Backoff(failures+1) {
			failures++
		}
		shown += failures
	}
	return known, shown
}

// oldestIsAway reports whether a call that was in every round cannot have returned yet. If
// newcomers ended rounds without it, the test would reach pymilvus's longest sleep before they had been judged.
func (t *backoffTest) oldestIsAway(absences []time.Duration) bool {
	return t.Answers >= confirmedFrom && absences[len(absences)-1] < protocol.Backoff(t.oldest)
}

// shortestHold returns how long after its nth answer a call may pass at the soonest.
func shortestHold(n int) time.Duration { return protocol.Backoff(n) + minHold - protocol.FirstBackoff }

// hold returns how long after the answer a call that is still owed may return.
func (t *backoffTest) hold() time.Duration {
	shortest := shortestHold(t.Answers)
	hold := shortest
	if t.Twins {
		hold = maxHold
	} else if t.Elapsed+shortest > protocol.RaceWindow {
		// A retry's last sleep was no longer than the test, and this one is three times that.
		hold = min(4*t.answered.Sub(t.began), maxHold)
	}
	hold = max(hold, t.lateHold)
	var upload time.Duration // An attempt is counted only once it has been read.
	for _, a := range t.arrivals {
		upload = max(upload, a.counted.Sub(a.arrived))
		if !a.asked.IsZero() {
			hold = min(hold, a.arrived.Sub(t.answered)+a.maxHold)
		}
	}
	return max(hold, shortest) + upload
}

// endRound gives every attempt that is held the same ruling, and begins the next round if there is one.
func (c *identicalCalls) endRound(decision protocol.Ruling, now time.Time) {
	t, held := c.test, len(c.test.arrivals)
	record := t.Challenge
	record.New, record.Shared = decision == protocol.Pass, t.Shared || held > 1 || t.owed > 1
	c.threads.note(t, decision, record.Shared, now)
	for _, a := range t.arrivals {
		found := protocol.ChallengeFound{Found: true, Challenge: record, Absence: a.arrived.Sub(t.answered), Ruling: decision}
		c.rulings = append(c.rulings, ruling{ChallengeFound: found, attempt: a.name, made: now})
	}
	c.wake()
	switch {
	case t.New && t.owed > held+t.departed:
		t.owed, t.arrivals = t.owed-held, nil
	case decision == protocol.SendBack:
		t.Elapsed += now.Sub(t.answered)
		if newest := t.arrivals[held-1]; held > t.owed && now.Sub(t.began) <= minHold {
			// The write is as recent as the call that has joined. A later one must not renew it,
			// since that may be a retry, and the call that is new may have been held up.
			t.FirstSent, t.FirstHeld, t.Elapsed = newest.record.FirstSent, newest.record.FirstHeld, newest.record.Elapsed+now.Sub(newest.asked)
		}
		t.failures = max(t.failures-max(t.owed-held, 0)*t.Answers, 0) + held
		if held < t.owed {
			t.oldest = 0
		}
		t.oldest++
		t.sentBack, t.leastAbsence = nil, 0
		for _, a := range t.arrivals {
			t.sentBack = append(t.sentBack, a.name)
		}
		t.Answers, t.Shared = t.Answers+1, record.Shared
		t.answered, t.owed, t.arrivals, t.departed = now, held, nil, 0
	default:
		c.test = nil
	}
}
