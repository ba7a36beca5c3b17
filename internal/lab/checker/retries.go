package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"
)

// withRetryID marks a write so that it applies once at most.
func withRetryID(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx,
		"tidewater-retry-id", fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()),
		"tidewater-retry-expiry", strconv.FormatInt(time.Now().Add(time.Minute).UnixMilli(), 10))
}

// withSendTime marks a write as the Node SDK does, the same on every attempt.
func withSendTime(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "client-request-unixmsec", strconv.FormatInt(time.Now().UnixMilli(), 10))
}

// insertThenDelete plays a client whose acknowledgement is lost, and whose rows
// are taken down after a pause. Calling retry sends the insert again, with the
// marks that it had, through any gateway.
func (s *session) insertThenDelete(ctx, marked context.Context, keys []int64, pause time.Duration) (rows []Row, retry func()) {
	first := s.once(marked, Call{Kind: Insert, Gateway: s.anyGateway(), Keys: keys, Version: s.stock.newVersion()})
	time.Sleep(pause)
	rows = first.inserted()
	takedown := s.once(withSendTime(ctx), Call{Kind: Delete, Gateway: s.anyGateway(), Keys: keys})
	s.stock.note(takedown, rows)
	return rows, func() {
		// A send time guards only against a delete that took effect, and not against a second copy.
		if first.Outcome == OK && (pause == 0 || takedown.Outcome == OK) {
			s.once(marked, Call{Kind: Repeat, Gateway: s.anyGateway(), Keys: keys, Version: first.Version})
		}
	}
}

// clearlyEarlier is a time by which one call's sending clearly precedes another's.
const clearlyEarlier = time.Second

// DelayRetries makes inserts and takes their rows down. Calling deliver then
// sends each insert again, which must change nothing however much has gone wrong
// meanwhile. One has a retry ID. The other has only its send time, which the
// cluster honours for as long as a stock client goes on retrying.
func (r *Recorder) DelayRetries(ctx context.Context) (deliver func()) {
	s := r.newSession()
	_, byID := s.insertThenDelete(ctx, withRetryID(ctx), r.stock.fresh(probeKeys), 0)
	_, byTime := s.insertThenDelete(ctx, withSendTime(ctx), r.stock.fresh(probeKeys), clearlyEarlier)
	givenUp := time.Now().Add(15 * time.Second) // the Node SDK's deadline
	return func() {
		if time.Now().Before(givenUp) {
			byTime()
		}
		byID()
	}
}
