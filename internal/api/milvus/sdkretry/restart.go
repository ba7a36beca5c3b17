package sdkretry

import (
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// Restarts remembers when the Node calls that were told of a new schema had been sent. The SDK then makes
// a new call by itself, with a new send time, however long that reply took to reach it.
type Restarts struct {
	mu   sync.Mutex                        // guards sent
	sent bounded.Map[[2]uint64, time.Time] // by the client, and a hash of the call's keys
}

// Expect notes a call that is about to be told of a new schema.
func (r *Restarts) Expect(c *Age, keys uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sent.Put([2]uint64{c.Client.Key, keys}, c.Earliest)
}

// Date makes a call as old as the one that it replaces, if any.
func (r *Restarts) Date(c *Age, keys uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sent, found := r.sent.Get([2]uint64{c.Client.Key, keys})
	// An old record is most likely that of a call which was restarted at another gateway.
	if age := c.Arrived.Sub(sent); found && age > protocol.RaceWindow && age < protocol.SendTimeLife && c.ResentSince.IsZero() {
		c.ResentSince = sent
	}
}

// Forget is called once the call has ended, so that the next with its keys is a new one.
func (r *Restarts) Forget(c *Age, keys uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sent.Take([2]uint64{c.Client.Key, keys})
}
