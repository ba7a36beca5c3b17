package backup

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// findRewrites returns those of a source's contested keys that were certainly written after their deletes, in the collection
// that was backed up or in one that it descends from. It also returns those that may have been. It uses up s.contested's lists.
func (j Job) findRewrites(ctx context.Context, p *Plan, s *source, ancestors map[catalog.GlobalID]hlc.Timestamp) (newer, doubtful map[takedown.Digest]bool, err error) {
	newer, doubtful = map[takedown.Digest]bool{}, map[takedown.Digest]bool{}
	q := admin.WritesQuery{In: p.subject().GlobalID(), Through: p.Time}
	for visited := map[catalog.GlobalID]bool{}; q.In != "" && !visited[q.In]; {
		visited[q.In] = true // After a rollback of the store, a copy may have the ID of its own ancestor.
		logs := newLogPair(s.Relative, q.In, p.subject().Root)
		q.DeletedIn, q.Deleted = s.ID, logs.searchFrom(s.contested)
		if !strings.HasPrefix(string(q.In), s.Cluster+"/") {
			q.DeletedIn = 0 // In that cluster, the ID is another collection's.
			if s.Root == p.subject().Root {
				logs.acrossClusters, logs.earlyDeletes, logs.earlyWrites = true, p.positionBefore(q.In, q.Through, s.Relative), ancestors[q.In]
				if logs.earlyWrites >= q.Through {
					break // The source descends from these writes, and so from all the earlier ones.
				}
			}
		}
		written := map[takedown.Digest]keyWrites{}
		logs.WritesAnswer, err = j.readWrites(ctx, p, s.Relative, q, func(writes []takedown.Entry) error {
			for _, w := range writes {
				if _, ok := s.contested[w.Key]; ok {
					written[w.Key] = logs.addWrite(written[w.Key], w)
				}
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		for key, deletes := range s.contested {
			deletes = slices.DeleteFunc(deletes, func(d takedown.Entry) bool {
				return (!s.elsewhere || d.Time <= s.atBackup) && logs.follows(written[key], d)
			})
			certain := slices.ContainsFunc(deletes, func(d takedown.Entry) bool { return !logs.mayFollow(written[key], d) })
			s.contested[key], newer[key], doubtful[key] = deletes, len(deletes) == 0, doubtful[key] || !certain
		}
		if logs.Parent == "" { // The cluster does not know the collection, or it has no parent.
			logs.Parent, logs.BackupTime = p.originOf(q.In, q.Through)
		}
		q.In, q.Through = logs.Parent, logs.BackupTime
	}
	return newer, doubtful, nil
}

// logPair orders the deletes in one collection and the writes in another. A write follows a delete unless
// it may have been acknowledged before the delete was sent. No clock decides that.
type logPair struct {
	// deletesIn and writesIn are zero unless the two have one root and are in one cluster. Positions say nothing of any others.
	deletesIn, writesIn uint64
	// acrossClusters says that the two have one root, and are in different clusters. Then the deletes up to earlyDeletes
	// precede all the writes, the writes up to earlyWrites precede all the deletes, and the order of the rest is unknown.
	acrossClusters            bool
	earlyDeletes, earlyWrites hlc.Timestamp
	admin.WritesAnswer
}

func newLogPair(deletesIn admin.Relative, writesIn, root catalog.GlobalID) logPair {
	number, sameCluster := strings.CutPrefix(string(writesIn), deletesIn.Cluster+"/")
	id, err := strconv.ParseUint(number, 10, 64)
	if !sameCluster || err != nil || deletesIn.Root != root {
		return logPair{}
	}
	return logPair{deletesIn: uint64(deletesIn.ID), writesIn: id}
}

// positionIn returns a change's position in the other collection of the pair.
func (l *logPair) positionIn(collection uint64, change takedown.Entry) takedown.Position {
	if collection == 0 {
		return takedown.Position{}
	}
	if l.deletesIn == l.writesIn { // A change does not list its own collection, which would therefore look dropped.
		return takedown.Position{Collection: collection, Time: change.Time, Current: true}
	}
	return change.Positions.Of(collection)
}

// mayPrecede reports whether a delete may have been sent before the other collection's log reached a time. A backup's own note
// of how far a relative had got misses such a delete if the relative was stalled, or if the delete came while the backup ran.
func (l *logPair) mayPrecede(d takedown.Entry, t hlc.Timestamp) bool {
	return d.Positions != nil && l.writesIn != 0 && l.positionIn(l.writesIn, d).Time < t
}

// searchFrom returns a time at or before which no write can follow any of some deletes.
func (l *logPair) searchFrom(contested map[takedown.Digest][]takedown.Entry) hlc.Timestamp {
	from := hlc.Max
	for _, deletes := range contested {
		for _, d := range deletes {
			if d.Positions.IsReplay() {
				return 0 // See mayFollow.
			}
			from = min(from, d.Time, l.positionIn(l.writesIn, d).Time)
		}
	}
	return from
}

// keyWrites sums up the writes of one key.
type keyWrites struct {
	last hlc.Timestamp
	// seen is the highest position of the deleting collection that any of them had.
	seen hlc.Timestamp
	// blind says that the last was sent by a gateway which could not tell what that collection had acknowledged.
	blind bool
}

func (l *logPair) addWrite(k keyWrites, w takedown.Entry) keyWrites {
	position := l.positionIn(l.deletesIn, w)
	k.seen = max(k.seen, position.Time)
	if w.Time > k.last {
		k.last = w.Time
		k.blind = w.Positions != nil && l.deletesIn != 0 && l.deletesIn <= w.Positions.Catalog && !position.Current
	}
	return k
}

// follows reports whether a key's last write certainly follows a delete.
func (l *logPair) follows(k keyWrites, d takedown.Entry) bool {
	if l.acrossClusters {
		return k.last != 0 && d.Time <= l.earlyDeletes
	}
	position := l.positionIn(l.writesIn, d)
	if position.Current { // This overrules a write's position, which may be in a log or a catalog that has since been lost.
		return k.last > position.Time
	}
	return k.seen >= d.Time || k.last > l.Checkpoints.WritesAfter(d.Time)
}

// mayFollow reports whether the operator must be told of a delete that no write is known to follow.
// Clocks matter only here, and only if the delete has no current position.
func (l *logPair) mayFollow(k keyWrites, d takedown.Entry) bool {
	if l.acrossClusters {
		return max(k.last, l.CompleteAfter) > l.earlyWrites
	}
	if d.Positions.IsReplay() && k.last != 0 {
		return true // Its position is that of the last of several deletes, and the write may follow this key's.
	}
	position := l.positionIn(l.writesIn, d)
	if position.Current {
		return l.CompleteAfter > position.Time
	}
	return k.blind && k.last > position.Time || max(k.last, l.CompleteAfter) > min(d.Time, l.Checkpoints.WritesAfter(d.Time))
}
