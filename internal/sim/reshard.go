package sim

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/transport"
)

// A run that reshards has up to mostShards shards. Its model divides the keys into reshardSlices, of
// which every number of shards is a divisor, so that each slice of a write is applied by one log.
const mostShards, reshardSlices = 4, 12

// The names under which a run counts what its reshards met.
const (
	reshardsFinished = "reshards finished"
	writesStraddling = "writes applied partly by old logs and partly by new ones"
)

// reshardRepeatedly is an operator who begins another reshard soon after each has finished.
func (l *load) reshardRepeatedly() {
	if l.stopped {
		return
	}
	l.after(l.upTo(pick(l.world, 100*time.Millisecond, 3*time.Second)), l.reshardRepeatedly)
	c, shards := l.collection(), 1+l.rand.IntN(mostShards)
	if c.Resharding() || c.Dropping() || shards == len(c.Shards) || l.damaged != nil {
		return
	}
	l.note("RESHARD from %d to %d", len(c.Shards), shards)
	next := *l.catalog
	next.Edit(collectionID, func(def *catalog.Collection) { def.Next = l.placeShards(shards, l.rand.IntN(len(l.streams))) })
	l.catalog = &next
	l.addLogs()
}

// placeShards deals the replicas of some logs round the stream nodes, beginning with one of them.
func (w *world) placeShards(shards, first int) (placed []catalog.Shard) {
	for i := range shards {
		var members []transport.Addr
		for j := range replicas {
			members = append(members, w.streams[(first+i+j)%len(w.streams)].addr)
		}
		placed = append(placed, catalog.Shard{Founders: members, Members: members})
	}
	return placed
}

// addLogs extends all that is kept by the index of a log, so that it has room for those in the catalog.
func (w *world) addLogs() {
	for id := range w.collection().Logs() {
		w.model.logs = extend(w.model.logs, id.Index)
		for _, n := range w.streams {
			n.disks, n.backup = extend(n.disks, id.Index), extend(n.backup, id.Index)
			n.replicas, n.synced = extend(n.replicas, id.Index), extend(n.synced, id.Index)
		}
	}
}

func extend[T any](list []T, index int) []T {
	return slices.Concat(list, make([]T, max(0, index+1-len(list))))
}

// someLog returns the index of a log that is in the catalog.
func (w *world) someLog() int {
	var indexes []int
	for id := range w.collection().Logs() {
		indexes = append(indexes, id.Index)
	}
	return pick(w, indexes...)
}

// retireLogs does what package coordinator does when its planner finds a reshard complete.
func (c *coordinatorNode) retireLogs() {
	r, ok := c.planner.Retirement()
	if !ok || !r.Due(c.catalog) {
		return
	}
	next := *c.catalog
	r.Apply(&next)
	c.catalog = &next
	c.counts[reshardsFinished]++
	c.note("%s retires generation %d at %v", c.addr, r.Generation, r.Until)
}
