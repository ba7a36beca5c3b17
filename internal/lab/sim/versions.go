package sim

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// The names under which a run counts what became of the edits of keys that were deleted at a version.
const (
	editsRelisted  = "keys listed again with a higher version than their delete's"
	editsOutranked = "keys not listed again because their delete's version was no lower"
)

var versionField = schema.VersionFieldOf("version")

// callVersionedDeletes is a gateway that reads some keys, waits a little or a long time, and then deletes them at a version.
func (l *load) callVersionedDeletes() {
	if l.stopped {
		return
	}
	l.after(time.Duration(l.rand.ExpFloat64()*float64(l.shape.callEvery)), l.callVersionedDeletes)
	g := pick(l.world, l.doors...)
	g.query(strong, func(a answer, err error) {
		if err == nil {
			l.after(l.upTo(pick(l.world, time.Millisecond, 200*time.Millisecond)), func() { l.deleteAtVersion(g, a) })
		}
	})
}

// deleteAtVersion deletes either some keys that had rows or some that had none. It leaves it to the gateway's tests to compare the rows' versions.
func (l *load) deleteAtVersion(g door, read answer) {
	absent := l.chance(0.5)
	keys := slices.DeleteFunc(l.someKeys(), func(key schema.Key) bool { return (read.rows[key] == 0) != absent })
	if l.stopped || len(keys) == 0 {
		return
	}
	x := l.model.newWrite(keys, nil)
	x.Condition.UnchangedSince = read.snapshot
	x.Retry.Version = protocol.Version{Field: versionField, Value: l.rand.Int64N(4), Absent: absent}
	g.write(x, func(error) {})
}

// isRelistedBy reports whether an edit's patch is newer than the deletes that end a key's history.
func (m *model) isRelistedBy(patch schema.Row) bool {
	offered := schema.Attr(patch.Attrs, versionAttr).Int
	for _, v := range slices.Backward(m.versions[patch.Key]) {
		version := v.write.Retry.Version
		switch {
		case version.Field == 0:
			return false
		case version.Value >= offered:
			m.w.counts[editsOutranked]++
			return false
		case !version.Absent:
			m.w.counts[editsRelisted]++
			return true
		}
	}
	return true
}
