// Package sdkretry tells which SDK made a call, and how old the call may be. It turns metadata, each
// client's clock and this process's pauses into one Age, from which the guard of a write is made.
//
// Invariant: where the evidence allows two ages, Age.WorstCase has the older.
// journal/api/what-clients-send.md has the evidence that each client gives.
package sdkretry

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"
)

// Tracker dates the calls of one gateway. The zero value is ready, but notices no pause until Run is called.
type Tracker struct {
	clients clientTable
	pauses  pauseDetector
}

// Run watches for pauses of this process until ctx ends.
func (t *Tracker) Run(ctx context.Context) { t.pauses.run(ctx) }

// Connect records a Connect call, given its ClientInfo, and returns the client's identifier.
func (t *Tracker) Connect(ctx context.Context, sdkType, version, localTime string) int64 {
	t.Measure(ctx)
	return t.clients.connect(ctx, connectingSDK(ctx, sdkType), version, millis(header(ctx, "client-request-unixmsec")), localTime, t.arrivalNow())
}

// Measure takes the clock of a client that has no identifier yet from a call that is not a write.
func (t *Tracker) Measure(ctx context.Context) { t.clients.measureConnection(ctx, t.arrivalNow()) }

// header returns one value of a call's metadata, or "".
func header(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
