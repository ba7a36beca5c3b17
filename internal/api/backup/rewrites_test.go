package backup

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

func TestAWriteAndADeleteAreOrderedByTheirPositionsAndNotByTheirTimes(t *testing.T) {
	const original, namesake = 1, 5
	at := func(time hlc.Timestamp, other uint64, position hlc.Timestamp, current bool) takedown.Entry {
		live := []takedown.Position{{Collection: other, Time: position, Current: current}}
		return takedown.Entry{Time: time, Positions: &takedown.Positions{Catalog: 9, Live: live}}
	}
	without := func(time hlc.Timestamp, version uint64) takedown.Entry {
		return takedown.Entry{Time: time, Positions: &takedown.Positions{Catalog: version}}
	}
	replayOf := func(source uint64, last hlc.Timestamp) takedown.Entry {
		return takedown.Entry{Time: 500, Positions: takedown.Replay(takedown.Position{Collection: source, Time: last, Current: true})}
	}
	relative := admin.Relative{Cluster: "a", ID: namesake, Root: "a/1"}
	blindDelete := at(500, original, 0, false)
	for _, c := range []struct {
		name          string
		remove, write takedown.Entry
		deletesIn     admin.Relative
		checkpoints   takedown.Checkpoints
		want          string
	}{
		{"the write saw the delete", blindDelete, at(100, namesake, 500, false), relative, nil, "kept"},
		{"the delete did not see the write", at(500, original, 99, true), at(100, namesake, 0, false), relative, nil, "kept"},
		{"the delete saw the write", at(500, original, 900, true), at(900, namesake, 0, false), relative, nil, "left out"},
		{"the write did not see the delete", blindDelete, at(100, namesake, 499, true), relative, nil, "left out"},
		{"neither could tell, and the write looks later", blindDelete, at(900, namesake, 499, false), relative, nil, "named"},
		{"neither could tell, and the write looks earlier", blindDelete, at(100, namesake, 499, false), relative, nil, "named"},
		{"the write followed the drop", blindDelete, without(100, namesake), relative, nil, "kept"},
		{"the write preceded the copy", blindDelete, without(100, namesake-1), relative, nil, "left out"},
		{"the namesake has another root", blindDelete, without(100, 9), admin.Relative{Cluster: "a", ID: namesake, Root: "a/5"}, nil, "left out"},
		{"the namesake is in another cluster", at(500, original, 99, true), without(100, 9), admin.Relative{Cluster: "b", ID: namesake, Root: "a/1"}, nil, "left out"},
		{"the write saw a log that was then lost", at(500, original, 900, true), at(100, namesake, 600, true), relative, nil, "left out"},
		{"both are in one log, and the write is earlier", without(500, 9), without(100, 9), admin.Relative{Cluster: "a", ID: original, Root: "a/1"}, nil, "left out"},
		{"both are in one log, and the write is later", without(500, 9), without(900, 9), admin.Relative{Cluster: "a", ID: original, Root: "a/1"}, nil, "kept"},
		{"the write followed the deletes that a restore repeated", replayOf(original, 99), at(100, namesake, 0, false), relative, nil, "kept"},
		{"the write preceded the last of those", replayOf(original, 101), at(100, namesake, 0, false), relative, nil, "named"},
		{"those were made in a third collection", replayOf(3, 99), at(100, namesake, 0, false), relative, nil, "named"},
		{"an older program stored a checkpoint", takedown.Entry{Time: 500}, takedown.Entry{Time: 100}, relative, takedown.Checkpoints{{Deletes: 500, Writes: 99}}, "kept"},
		{"an older program stored none", takedown.Entry{Time: 500}, takedown.Entry{Time: 900}, relative, nil, "named"},
	} {
		entries, err := takedown.Unmarshal(takedown.Marshal([]takedown.Entry{{}, c.remove, c.remove, c.write}))
		if err != nil {
			t.Fatal(err)
		}
		remove, write := entries[2], entries[3]
		logs := newLogPair(c.deletesIn, catalog.ID(original).In("a"), "a/1")
		logs.Checkpoints = c.checkpoints
		writes, got := logs.addWrite(keyWrites{}, write), "left out"
		if logs.follows(writes, remove) {
			got = "kept"
		} else if logs.mayFollow(writes, remove) {
			got = "named"
		}
		if got != c.want {
			t.Errorf("%s: the row is %s, and should be %s", c.name, got, c.want)
		}
		if from := logs.searchFrom(map[takedown.Digest][]takedown.Entry{{}: {remove}}); got == "kept" && write.Time <= from {
			t.Errorf("%s: the search for writes begins at %d, and misses this one", c.name, from)
		}
	}
}
