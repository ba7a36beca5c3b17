package coordinator

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

// leastProgress is the bytes that count as a step. Without it, a link that only drips would hold up the seals for ever.
const leastProgress = 64 << 10

// followProgress asks a node about a call until ctx ends. Each step puts off the call's timeout and its hedge.
func (d *driver) followProgress(ctx context.Context, call planner.Call) {
	for counted := int64(0); wait.Sleep(ctx, call.AskEvery) == nil && d.node.State.Catalog().Allows(compat.Retained); {
		progress, err := protocol.ProgressMethod.Call(ctx, d.node.Net, call.To, protocol.AskProgress{Attempt: call.Attempt})
		if err != nil || progress.Bytes < counted+leastProgress {
			continue
		}
		wait.Progress(ctx, int(progress.Bytes-counted))
		counted = progress.Bytes
		select {
		case d.asks <- func(p *planner.Planner) { p.Progressed(time.Now(), call.ID) }:
		case <-ctx.Done():
		}
	}
}
