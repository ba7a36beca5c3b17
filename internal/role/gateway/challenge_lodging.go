package gateway

import (
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// lodgedRequests remembers which requests this gateway knows to have records on another, and what those last said.
type lodgedRequests struct {
	mu   sync.Mutex // guards last
	last bounded.Map[challengeKey, lodging]
}

// lodging is the last news of a request from the gateway that keeps its records.
type lodging struct {
	keeper  transport.Addr
	at      time.Time
	pending bool // a call is in the middle of its challenge
	lost    bool // the keeper has failed to answer since

	// If the test is of one pymilvus call, record is a copy that counts every answer which the call has had. Its first attempt arrived at origin.
	record protocol.Challenge
	origin time.Time
	// heir is the only attempt that may go on from the copy, or 0. Another might belong to a later call, whose own lost attempt
	// the count would hide. The keeper names the heir by counting it, or else it is the first to arrive before the test could have ended elsewhere.
	heir uint64
}

// find returns the lodging of an operation's request, or the zero value.
func (l *lodgedRequests) find(ask protocol.AskChallenge, now time.Time) lodging {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := challengeKey{ask.Client, ask.Request}
	last, ok := l.last.Get(key)
	if !ok || now.Sub(last.at) >= protocol.ChallengeLife {
		return lodging{}
	}
	absence := now.Sub(last.at) - ask.Ago
	if n := last.record.Answers; n > 0 && last.heir == 0 && absence >= protocol.Backoff(n) && absence < shortestHold(n) {
		last.heir = ask.Attempt
		l.last.Put(key, last)
	}
	return last
}

// note records a keeper's reply.
func (l *lodgedRequests) note(keeper transport.Addr, ask protocol.AskChallenge, asked time.Time, found protocol.ChallengeFound) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := challengeKey{ask.Client, ask.Request}
	last, known := l.last.Get(key)
	if !found.Found && !makesRecord(ask) {
		othersRemain := ask.Op == protocol.NoteDeparture && !last.continuesHere(ask)
		if known && last.keeper == keeper && !othersRemain && asked.After(last.at) {
			l.last.Put(key, lodging{keeper: keeper, at: last.at})
		}
		return
	}
	next := lodging{keeper: keeper, at: time.Now(), pending: true, record: found.Challenge}
	next.origin = asked.Add(-ask.Ago - found.Absence - found.Challenge.Elapsed)
	switch {
	case ask.Op == protocol.PutChallenge:
		next.pending = !ask.Challenge.Shared
	case ask.Op == protocol.TakeChallenge, found.Ruling == protocol.Pass, found.Ruling == protocol.Stop:
		next.pending = false
	case ask.Op == protocol.NoteArrival:
		next.heir = ask.Attempt
	case found.Ruling == protocol.Undecided:
		if last.keeper == keeper && last.heir == ask.Attempt {
			next.record, next.origin, next.heir = last.record, last.origin, last.heir
		}
	case found.Found:
		next.record.Answers++
	default: // The test has just begun.
		next.record, next.origin = ask.Challenge, asked.Add(-ask.Challenge.Elapsed)
		next.record.Answers = 1
	}
	// A keeper of cluster version 36 gives no absence with an arrival, and so does not date the call.
	if !next.pending || next.record.Shared || next.record.New || ask.Op == protocol.NoteArrival && found.Absence < protocol.FirstBackoff {
		next.record = protocol.Challenge{}
	}
	l.last.Put(key, next)
}

// lose records that a request's keeper did not answer.
func (l *lodgedRequests) lose(ask protocol.AskChallenge) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := challengeKey{ask.Client, ask.Request}
	if last, ok := l.last.Get(key); ok {
		last.lost = true
		l.last.Put(key, last)
	}
}

func (l *lodgedRequests) forget(ask protocol.AskChallenge) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last.Take(challengeKey{ask.Client, ask.Request})
}

// continuesHere reports whether an attempt's test can go on without its keeper.
func (l lodging) continuesHere(ask protocol.AskChallenge) bool {
	return l.pending && l.record.Answers > 0 && l.heir == ask.Attempt && !ask.Challenge.New
}

// timeout returns how long an operation waits for the keeper.
func (l lodging) timeout(ask protocol.AskChallenge) time.Duration {
	switch {
	case l.continuesHere(ask):
		return takeOverAfter
	case l.pending && ask.Op != protocol.PutChallenge:
		return keeperTimeout
	}
	return challengeCallTimeout
}

// nextRecord returns the call's record as it is if its heir, which has a record of its own, is sent back now. The call keeps its first date.
func (l lodging) nextRecord(own protocol.Challenge, now time.Time) protocol.Challenge {
	next := l.record
	addFindings(&next, own)
	next.Answers, next.Elapsed = next.Answers+1, now.Sub(l.origin)
	return next
}
