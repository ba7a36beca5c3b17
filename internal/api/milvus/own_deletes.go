package milvus

import (
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// ownDeletes remembers when this gateway answered each client's latest deletes by key.
//
// A challenge dates a call early by as much as its client oversleeps, which on a busy machine is longer than the
// time from a delete's reply to the next call. A client's own delete would then stop its relisting of those keys.
// The reply is a bound that needs no estimate: the gateway was running then, and the relisting had yet to reach it.
type ownDeletes struct {
	mu   sync.Mutex // guards last
	last bounded.Map[ownDeleteKey, ownDelete]
}

// ownDeleteKey names a client, and the hashKeys of its call.
type ownDeleteKey struct{ client, keys uint64 }

type ownDelete struct {
	sent     hlc.Timestamp // by the client's clock
	answered time.Time
}

func (d *ownDeletes) put(key ownDeleteKey, done ownDelete) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last.Put(key, done)
}

func (d *ownDeletes) get(key ownDeleteKey) (ownDelete, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.last.Get(key)
}

// noteOwnDelete is called as an attempt at a delete is answered. It records one by keys that has applied.
func (c *writeCall) noteOwnDelete() {
	if c.keys != nil && c.Client.ClockMeasured && c.SDK.AnswersChallenges() {
		c.server.ownDeletes.put(ownDeleteKey{c.Client.Key, hashKeys(c.target, c.keys)}, ownDelete{c.SendTime, time.Now()})
	}
}

// afterOwnDelete returns when the client's delete of this call's keys was answered, if the call's first attempt was sent after
// that. Otherwise it returns the zero time. latest is when that attempt was sent if this one took no time to arrive.
func (c *writeCall) afterOwnDelete(latest time.Time) time.Time {
	if c.keys == nil || !c.Client.ClockMeasured {
		return time.Time{}
	}
	done, found := c.server.ownDeletes.get(ownDeleteKey{c.Client.Key, hashKeys(c.target, c.keys)})
	sent := latest.Add(-max(c.Client.SentAgo, c.Client.PossibleDelay, 0))
	if !found || c.challenge.FirstSent <= done.sent.Time().UnixMilli() || sent.Add(sendTimeRounding).Before(done.answered) {
		return time.Time{}
	}
	return done.answered
}
