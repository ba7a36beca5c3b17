package catalog

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

func forcible() (*Catalog, *Collection) {
	def := &Collection{ID: 1, Shards: make([]Shard, 2), Naming: Naming{Successor: 2}}
	return &Catalog{Version: 2, ClusterVersion: compat.Stamped, Collections: []*Collection{def, {ID: 2}}}, def
}

func TestADeleteIsJudgedByTheLastForceThatKeptNothingLater(t *testing.T) {
	c, def := forcible()
	// The last goes on from a log that the one before it had left behind.
	for _, kept := range []hlc.Timestamp{100, 300, 200} {
		c.Version++
		c.AddForce(def, 0, kept)
	}
	for at, want := range map[hlc.Timestamp]uint64{100: 0, 101: 3, 200: 3, 201: 5, 301: 5} {
		if got := def.Shards[0].ForceBefore(at).Version; got != want {
			t.Errorf("a delete at %d is judged by version %d, want %d", at, got, want)
		}
	}
	if got := def.Shards[1].ForceBefore(301); got != (Force{}) {
		t.Errorf("a shard that was never forced has %v", got)
	}
}

func TestNoWriteFromBeforeAForceIsSentAgainAsItIs(t *testing.T) {
	c, def := forcible()
	for kept := range hlc.Timestamp(2) { // Only the first changes the schema.
		before := *def
		before.Shards = slices.Clone(def.Shards)
		c.Version++
		c.AddForce(def, 1, kept)
		if def.Epoch <= before.Epoch || def.ChangedIn != c.Version || def.DecodesLike(&before) {
			t.Errorf("force %d left epoch %d, changed in %d", kept, def.Epoch, def.ChangedIn)
		}
	}
	if !def.HasStamps() || !c.Get(2).HasStamps() {
		t.Error("the collection or its successor has no stamps")
	}
}

func TestRowsHaveListingTimesOnlyWhereAReturningReplicaNeedsThem(t *testing.T) {
	c, def := forcible()
	c.AddForce(def, 0, 100)
	if def.HasListingTimes() || def.Shards[0].Forces[0].Timed {
		t.Error("a force added listing times before the cluster was raised")
	}
	c.ClusterVersion = compat.Audited
	later := &Collection{ID: 3}
	c.AddStampsToPair(def, later)
	if later.HasListingTimes() || !PairHasStamps(def, later) {
		t.Error("a change of model needs listing times, although no force has them")
	}
	c.AddForce(def, 1, 100)
	if !def.Shards[1].Forces[0].Timed || !def.HasListingTimes() || !c.Get(2).HasListingTimes() || PairHasStamps(def, later) {
		t.Error("the collection or its successor needs no listing times after a force")
	}
	c.AddStampsToPair(def, later)
	if !later.HasListingTimes() {
		t.Error("a later successor has no listing times")
	}
}
