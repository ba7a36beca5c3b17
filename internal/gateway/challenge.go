package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
)

const (
	// challengeCallTimeout is how long a write waits for the gateway that keeps its client's records.
	challengeCallTimeout = 250 * time.Millisecond
	// maxChallengeCalls bounds the calls from other gateways that are handled at once.
	maxChallengeCalls = 1024
	// maxChallengedRequests bounds each of a table's two maps, and maxIdenticalCalls the records
	// of one request. A call whose record is lost cannot show that it is new, which is safe.
	maxChallengedRequests, maxIdenticalCalls = 1 << 14, 64
	// betweenRecords covers the moment between taking a call's record and putting it back.
	betweenRecords = 20 * time.Millisecond
)

// Challenge keeps and finds the records of challenged calls. One gateway, chosen by the client's
// hash, keeps a client's records. If it does not answer, each gateway keeps those that it made.
func (g *Gateway) Challenge(ctx context.Context, ask protocol.AskChallenge) protocol.ChallengeFound {
	began, home := time.Now(), g.homeOf(ask.Client)
	if home == g.Net.Self() {
		return g.challenges.Answer(ask, began)
	}
	if ask.Put == nil {
		if found := g.challenges.Answer(ask, began); found.Found {
			return found
		}
	}
	ctx, cancel := context.WithTimeout(ctx, challengeCallTimeout)
	defer cancel()
	found, err := protocol.Ask[protocol.ChallengeFound](ctx, g.Net, home, protocol.KindChallenge, ask)
	if err != nil && ask.Put != nil {
		put := *ask.Put
		put.Elapsed += time.Since(began)
		ask.Put = &put
		g.challenges.Answer(ask, time.Now())
	}
	return found
}

// homeOf picks a gateway by rendezvous hashing, so that few clients move when one comes or goes.
func (g *Gateway) homeOf(client uint64) transport.Addr {
	rank := func(addr transport.Addr) uint64 { return codec.Mix(client ^ xxhash.Sum64String(string(addr))) }
	home := g.Net.Self()
	for _, addr := range g.otherGateways() {
		if rank(addr) > rank(home) {
			home = addr
		}
	}
	return home
}

// serveChallenge handles protocol.KindChallenge.
func (g *Gateway) serveChallenge(_ context.Context, ask protocol.AskChallenge) (protocol.ChallengeFound, error) {
	return g.challenges.Answer(ask, time.Now()), nil
}

// ChallengeTable holds the records of challenged calls. The zero value is empty.
//
// An answer is timed before it leaves, and an arrival after it has happened. So the time that
// messages take can make a new call look like a retry, and never the reverse.
type ChallengeTable struct {
	mu           sync.Mutex // guards the maps, and what they point to
	newer, older map[challengeKey]*identicalCalls
}

type challengeKey struct{ client, request uint64 }

// identicalCalls has the records of one request. Threads that share a client can make it at the same time.
type identicalCalls struct {
	records []challengeRecord
	// passed has the records that attempts took in time. Such an attempt may have been another
	// thread's first, so each record serves once more, for the call that was really challenged.
	passed  []challengeRecord
	doubted time.Time // when an attempt last failed to show that it is new
}

type challengeRecord struct {
	protocol.Challenge
	answered time.Time
}

func (r challengeRecord) deadline() time.Time { return r.answered.Add(r.Deadline) }

// sharedFor returns for how long after the answer another attempt may share a record that has passed. A retry of the
// attempt that took it cannot come so soon. Nor can the challenged call itself, if it is a retry and a twin took the record.
func (r challengeRecord) sharedFor() time.Duration {
	if r.Twins {
		return r.Deadline
	}
	return r.Soonest + r.Deadline
}

// Answer carries out an operation.
func (t *ChallengeTable) Answer(ask protocol.AskChallenge, now time.Time) protocol.ChallengeFound {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := challengeKey{ask.Client, ask.Request}
	calls := t.newer[key]
	if calls == nil {
		calls = t.older[key]
	}
	if calls == nil && ask.Put == nil {
		return protocol.ChallengeFound{}
	}
	if calls == nil {
		calls = &identicalCalls{}
	}
	calls.records = slices.DeleteFunc(calls.records, func(r challengeRecord) bool { return now.Sub(r.answered) >= protocol.ChallengeLife })
	then := now.Add(-ask.Ago)
	switch {
	case ask.Take:
		return calls.take(then, now)
	case ask.Pending:
		pending := slices.ContainsFunc(calls.records, func(r challengeRecord) bool { return !r.New && r.answered.After(then) })
		return protocol.ChallengeFound{Found: pending || now.Sub(calls.doubted) < betweenRecords}
	case ask.Put != nil:
		calls.records = append(calls.records[:min(len(calls.records), maxIdenticalCalls-1)], challengeRecord{*ask.Put, now})
		if t.newer == nil || len(t.newer) == maxChallengedRequests {
			t.newer, t.older = map[challengeKey]*identicalCalls{}, t.newer
		}
		t.newer[key] = calls
	}
	return protocol.ChallengeFound{}
}

// take returns the record of the call whose next attempt has arrived. Among identical calls that is the
// one whose deadline comes first, since a retry could otherwise pass for a call that was answered later.
func (c *identicalCalls) take(arrived, now time.Time) protocol.ChallengeFound {
	c.passed = slices.DeleteFunc(c.passed, func(r challengeRecord) bool { return arrived.Sub(r.answered) >= r.sharedFor() })
	slices.SortFunc(c.records, func(a, b challengeRecord) int { return a.deadline().Compare(b.deadline()) })
	i := slices.IndexFunc(c.records, func(r challengeRecord) bool { return arrived.Sub(r.answered) >= r.Soonest })
	if i < 0 {
		if len(c.passed) > 0 {
			r := c.passed[0]
			c.passed = c.passed[1:]
			return protocol.ChallengeFound{Found: true, Challenge: r.Challenge, Absence: max(arrived.Sub(r.answered), 0)}
		}
		// A new call may have been given the record of another that had been challenged more often.
		i = slices.IndexFunc(c.records, func(r challengeRecord) bool {
			return arrived.Sub(r.answered) >= protocol.FirstBackoff && arrived.Sub(r.answered) < 3*protocol.FirstBackoff
		})
	}
	if i < 0 {
		c.doubted = now
		return protocol.ChallengeFound{}
	}
	r := c.records[i]
	c.records = slices.Delete(c.records, i, i+1)
	if arrived.Before(r.deadline()) {
		r.New = true
		c.passed = append(c.passed, r)
	}
	if !r.New {
		c.doubted = now
	} else if !r.Twins {
		// Somebody wants this very write now, so the identical calls that were made with it may apply too.
		for i := range c.records {
			if other := &c.records[i]; other.Answers <= r.Answers+1 {
				other.New = true
			}
		}
	}
	return protocol.ChallengeFound{Found: true, Challenge: r.Challenge, Absence: arrived.Sub(r.answered)}
}
