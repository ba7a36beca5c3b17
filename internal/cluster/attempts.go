package cluster

import (
	"context"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// maxProgressCalls bounds the questions that are answered at once. None waits for anything.
const maxProgressCalls = 256

// Attempts are the seals and jobs that a node's roles have under way. A nil one tracks nothing.
type Attempts struct {
	meters sync.Map // of *wait.Meter, by protocol.AttemptOf
}

// ServeAttempts answers the coordinator's questions about the progress of those that the result tracks.
func ServeAttempts(net *transport.Network) *Attempts {
	a := &Attempts{}
	protocol.ProgressMethod.Serve(net, maxProgressCalls, func(_ context.Context, ask protocol.AskProgress) (progress protocol.Progress, _ error) {
		if meter, ok := a.meters.Load(ask.Attempt); ok {
			progress.Bytes = meter.(*wait.Meter).Bytes()
		}
		return progress, nil
	})
	return a
}

// Track returns the context in which to serve a request, and a function to call when that has ended.
func (a *Attempts) Track(ctx context.Context, request any) (_ context.Context, ended func()) {
	if a == nil {
		return ctx, func() {}
	}
	ctx, meter := wait.WithMeter(ctx)
	name := protocol.AttemptOf(request)
	a.meters.Store(name, meter)
	return ctx, func() { a.meters.Delete(name) }
}
