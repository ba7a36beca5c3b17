package serving

import (
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
)

// relayedSamples is how many samples of recall a replica keeps. A gateway that starts is calibrated by them at once.
const relayedSamples = 256

// sampleRelay keeps recent samples for the gateways that ask for them. The zero value is empty.
type sampleRelay struct {
	mu     sync.Mutex
	next   uint64   // counts all the samples so far
	recent [][]byte // the last of those
}

// exchange adds a gateway's samples, and returns those that it lacks.
func (r *sampleRelay) exchange(from replicarpc.Samples) replicarpc.Samples {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.next += uint64(len(from.Samples))
	r.recent = append(r.recent, from.Samples...)
	r.recent = r.recent[max(len(r.recent)-relayedSamples, 0):]
	lacking := min(r.next-from.Next, uint64(len(r.recent))) // It lacks them all if this replica has restarted.
	return replicarpc.Samples{Next: r.next, Samples: slices.Clone(r.recent[len(r.recent)-int(lacking):])}
}

// ExportSamples implements replicaclient.User.
func (c *Collection) ExportSamples() [][]byte { return c.reader.Calibrator().Export() }

// ImportSamples implements replicaclient.User.
func (c *Collection) ImportSamples(samples [][]byte) {
	c.reader.Calibrator().Import(samples, time.Duration(wait.Elapsed()))
}
