package milvus

import (
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// restartedCalls remembers when the Node calls that were told of a new schema had been sent. The SDK then makes
// a new call by itself, with a new send time, however long that reply took to reach it.
type restartedCalls struct {
	mu   sync.Mutex                       // guards sent
	sent boundedMap[[2]uint64, time.Time] // by the client, and a hash of the call's keys
}

// expect notes a call that is about to be told of a new schema.
func (r *restartedCalls) expect(c *writeCall, keys uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sent.put([2]uint64{c.client.key, keys}, c.Earliest)
}

// date makes a call as old as the one that it replaces, if any.
func (r *restartedCalls) date(c *writeCall, keys uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sent, found := r.sent.get([2]uint64{c.client.key, keys})
	// An old record is most likely that of a call which was restarted at another gateway.
	if age := c.arrived.Sub(sent); found && age > protocol.RaceWindow && age < protocol.SendTimeLife && c.ResentSince.IsZero() {
		c.ResentSince = sent
	}
}

// forget is called once the call has ended, so that the next with its keys is a new one.
func (r *restartedCalls) forget(c *writeCall, keys uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sent.take([2]uint64{c.client.key, keys})
}
