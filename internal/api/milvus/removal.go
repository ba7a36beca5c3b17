package milvus

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// removal is one attempt at dropping or releasing something by name.
type removal struct {
	*writeCall
	retry shardclient.Retry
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
	call.UndatedBy = sdkretry.None // An attempt that never arrived has removed nothing, and the catalog knows the ID of any other.
	call.OfCatalog = true
	call.Identify(sdkretry.Keyed, xxhash.Sum64String(fullName(ctx, request)))
	return call.submit(ctx, func(retry shardclient.Retry) error {
		err := remove(removal{&call, retry})
		if errors.Is(err, errAlreadyApplied) {
			return nil
		}
		return err
	})
}

// idempotencyKey returns what only the attempts at this call share, or 0. Node gives
// the same identifier and send time to all the calls of one millisecond.
func (r removal) idempotencyKey() uint64 {
	if r.Expiry != 0 {
		return xxhash.Sum64(r.ID[:])
	}
	if r.NodeCall == 0 {
		return 0
	}
	return r.Request
}

// check returns an error if the call may be older than what it would remove. It is given the
// version of the catalog that made that, and the calls that may have removed something of its name.
func (r removal) check(made uint64, earlier []catalog.Drop) error {
	if key := r.idempotencyKey(); key != 0 && slices.ContainsFunc(earlier, func(d catalog.Drop) bool { return d.Call == key }) {
		return errAlreadyApplied
	}
	if !r.mayPrecede(made, earlier) {
		return nil
	}
	return failure.Invalid.Errorf("%w: the collection was created or changed after this call may first have been sent; "+
		"if it is still wanted, make a new call", shardclient.ErrSuperseded)
}

// mayPrecede compares versions of the catalog, so it does not matter whether the gateways' clocks agree.
func (r removal) mayPrecede(made uint64, earlier []catalog.Drop) bool {
	if r.retry.RepeatsOnly { // A drop with no name stands for those that the catalog has forgotten.
		earlier = slices.DeleteFunc(slices.Clone(earlier), func(d catalog.Drop) bool { return d.Name == "" })
	}
	if !r.retry.ResentSince.IsZero() && len(earlier) > 0 {
		// Its first attempt may be of any age. That would cover the making of every
		// collection, so it is stopped only if that attempt may have applied.
		return true
	}
	age := r.Arrived.Sub(r.retry.Earliest)
	if r.retry.Sent != 0 {
		// A send time older than any retry shows a slow clock.
		age = max(age, min(r.Arrived.Sub(r.retry.Sent.Time()), protocol.SendTimeLife))
	}
	if r.onlyWaitedForStall(r.Arrived.Add(-age), made, earlier) {
		return false
	}
	return age > sdkretry.TransitJitter/2 && made >= r.server.gateway.FirstVersionAfter(r.Arrived.Add(-age))
}

// onlyWaitedForStall reports whether nothing but this gateway's stall has held up a call that is no retry, and whose caller is still
// waiting. The gateway cannot tell which changes of that time came first. But the call overlaps any that did not, so it may follow them all.
func (r removal) onlyWaitedForStall(sent time.Time, made uint64, earlier []catalog.Drop) bool {
	first := r.Marked || r.idempotencyKey() == 0 || r.isStillDue(sent, made, earlier) // No challenge tests a call that has an ID.
	return r.retry.New && first && !r.StalledSince.IsZero() && !sent.Before(r.StalledSince.Add(-sdkretry.TransitJitter))
}

// isStillDue reports whether no attempt at a call can have applied since it was first sent, and this one
// was sent after the gateway had seen a version of the catalog. Its caller was then still waiting after that change.
func (r removal) isStillDue(sent time.Time, version uint64, earlier []catalog.Drop) bool {
	since := r.server.gateway.FirstVersionAfter(sent.Add(-protocol.RaceWindow)) // A retry ID dates its call that loosely.
	if slices.ContainsFunc(earlier, func(d catalog.Drop) bool { return d.Version == 0 || d.Version >= since }) {
		return false
	}
	return r.Client.ClockMeasured && version < r.server.gateway.FirstVersionAfter(r.Arrived.Add(-max(r.Client.SentAgo, r.Client.PossibleDelay)))
}

// touch names the parts of a definition that a call sets. Only a later call that has set one of those can then stop it.
// A gateway of 9c5d3a5 keeps no such records, so while there may be one, any change can.
func (c *collection) touch(parts ...string) {
	if c.recordsTouches {
		c.touchedIn = max(c.touchedIn, c.Touch(parts...))
	}
}

// lastSetIn returns a version of the catalog after which no other call has set what this one does.
func (c *collection) lastSetIn() uint64 { return max(uint64(c.ID), cmp.Or(c.touchedIn, c.ChangedIn)) }

// record checks a release or a drop of an index from a definition that is being altered, and keeps it there.
// The definition has only the last such call. It stands for all of them, and none is later than the last change.
func (r removal) record(c *collection, kind catalog.Removal) error {
	if kind.Narrows(catalog.FieldChange) || kind.Narrows(catalog.PropertyChange) { // These can undo only a change of the same property.
		return r.recordOf(c, kind, max(uint64(c.ID), c.LastRemovals[kind].Version, c.touchedIn))
	}
	return r.recordOf(c, kind, c.lastSetIn())
}

// recordOf is record for something that has not changed since a version of the catalog.
func (r removal) recordOf(c *collection, kind catalog.Removal, changed uint64) error {
	var earlier []catalog.Drop
	if last, ok := c.LastRemovals[kind]; ok {
		earlier = []catalog.Drop{{Name: c.Name, Version: changed, Call: last.Call}}
	}
	c.LastRemovals[kind] = catalog.Drop{Call: r.idempotencyKey()}
	return r.check(changed, earlier)
}

// addition is one attempt at creating or loading something by name.
type addition removal

// guardAddition is guardRemoval for a call that would undo a drop or a release if it was resent or delayed.
func (s *server) guardAddition(ctx context.Context, request string, add func(addition) error) error {
	call, err := s.beginWrite(ctx)
	if err != nil {
		return err
	}
	call.OfCatalog = true
	call.Identify(sdkretry.Keyed, xxhash.Sum64String(fullName(ctx, request)))
	return call.submit(ctx, func(retry shardclient.Retry) error { return add(addition{&call, retry}) })
}

// check returns an error if the call may be older than the last of the removals that it would undo.
func (a addition) check(removals []catalog.Drop) error {
	if len(removals) == 0 || !removal(a).mayPrecede(removals[len(removals)-1].Version, removals) {
		return nil
	}
	return failure.Invalid.Errorf("%w: it would undo a drop or a release that came after this call may first have been sent; "+
		"if it is still wanted, make a new call", shardclient.ErrSuperseded)
}

// checkLast is check for the last removal of one kind from a definition that is being altered.
func (a addition) checkLast(c *collection, kind catalog.Removal) error {
	last, ok := c.LastRemovals[kind]
	if !ok {
		return nil
	}
	last.Name, last.Version = c.Name, min(last.Version, c.lastSetIn())
	return a.check([]catalog.Drop{last})
}

// dateRemovals begins each alteration. A removal is recorded before its version is known, so the next
// alteration of any kind fills that in. Calls that are sent together then do not stop each other.
func (c *collection) dateRemovals() {
	changed := max(uint64(c.ID), c.ChangedIn)
	c.DatePartitions(changed)
	for kind, last := range c.LastRemovals {
		last.Version = min(cmp.Or(last.Version, changed), changed) // A restored one has another catalog's version.
		c.LastRemovals[kind] = last
	}
}
