package milvus

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

// removal is one attempt at dropping or releasing something by name.
type removal struct {
	*writeCall
	retry snapshot.Retry
}

var errAlreadyApplied = errors.New("an earlier attempt at this call was applied")

// guardRemoval runs a call that drops or releases something by name. If it was resent or delayed,
// the name may by now belong to something that its sender never saw. So it takes the same
// tests as an insert (see retry.go), with the catalog's records in place of a shard's tombstones.
// The request is any text that is the same for every attempt at the call.
func (s *server) guardRemoval(ctx context.Context, request string, remove func(removal) error) error {
	call, err := s.beginWrite(ctx)
	if err != nil {
		return err
	}
	call.identify(keyedWrite, xxhash.Sum64String(request))
	return call.submit(ctx, func(retry snapshot.Retry) error {
		err := remove(removal{&call, retry})
		if errors.Is(err, errAlreadyApplied) {
			return nil
		}
		return err
	})
}

// check returns an error if the call may be older than what it would remove. It is
// given when that was made, and the recent calls that removed something of its name.
func (r removal) check(made hlc.Timestamp, earlier []catalog.Drop) error {
	if r.nodeCall != 0 && slices.ContainsFunc(earlier, func(d catalog.Drop) bool { return d.Call == r.nodeCall }) {
		return errAlreadyApplied
	}
	if !r.mayPrecede(made, earlier) {
		return nil
	}
	return failure.Invalid.Errorf("%w: the collection was created or changed after this call may first have been sent; "+
		"if it is still wanted, make a new call", snapshot.ErrSuperseded)
}

// mayPrecede compares times from some gateway's wall clock. That may be wrong, so
// they are not held against a call that shows no sign of being old.
func (r removal) mayPrecede(made hlc.Timestamp, earlier []catalog.Drop) bool {
	now := hlc.At(failpoint.Wall())
	onWall := func(t time.Time) hlc.Timestamp { return now.Add(-time.Since(t)) }
	sent := r.retry.Earliest
	if !r.retry.ResentSince.IsZero() {
		// Its first attempt may be minutes old. That would cover the making of every young collection,
		// so it is stopped only if that attempt may have applied.
		first := onWall(r.retry.ResentSince)
		if slices.ContainsFunc(earlier, func(d catalog.Drop) bool { return d.Time > first }) {
			return true
		}
	}
	if made > now {
		return false
	}
	if r.retry.Sent != 0 && made > max(r.retry.Sent, now.Add(-protocol.SendTimeLife)) {
		return true
	}
	return r.arrived.Sub(sent) > transitJitter/2 && made > onWall(sent)
}

// record checks a release or a drop of an index from a definition that is being altered, and keeps it in a note.
func (r removal) record(c *collection, note string) error {
	var last catalog.Drop
	_ = json.Unmarshal([]byte(c.Notes[note]), &last) // There may be none.
	next, err := json.Marshal(catalog.Drop{Time: hlc.At(failpoint.Wall()), Call: r.nodeCall})
	if err != nil {
		return err
	}
	c.Notes[note] = string(next)
	return r.check(c.Changed, []catalog.Drop{last})
}
