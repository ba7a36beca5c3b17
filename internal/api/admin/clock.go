package admin

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// clockReading is a moment on one process's monotonic clock. A command dates its writes
// by the gateway's, so it does not matter whether their machines agree on the time.
type clockReading struct {
	Process uint64
	Elapsed time.Duration
}

// processID and processStart are the origin of this process's readings.
var processID, processStart = rand.Uint64(), time.Now()

func (s *Server) readClock(_ context.Context, _ struct{}, out reply) error {
	return out.answer(clockReading{processID, time.Since(processStart)})
}

// readingAt returns a reading that the node's clock had reached at a past moment. It is early by at most one round trip.
func (c Client) readingAt(ctx context.Context, moment time.Time) (reading *clockReading, err error) {
	if err := c.call(ctx, "clock", struct{}{}, &reading, nil); err != nil {
		return nil, err
	}
	// Only the wall clock counts the time for which this machine was suspended.
	reading.Elapsed -= max(time.Since(moment), time.Since(moment.Round(0)))
	return reading, nil
}

// moment returns the time of a reading, which must be this process's.
func (r clockReading) moment() (time.Time, error) {
	if r.Process != processID {
		return time.Time{}, failure.Unavailable.Errorf("the write was dated by another gateway, or by this one before it restarted")
	}
	return processStart.Add(r.Elapsed), nil
}
