package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

const (
	// tidyEvery is the pause between searches for what can be forgotten.
	tidyEvery = time.Second
	// idleTrimEvery is how often a log with little in it is trimmed all the same.
	idleTrimEvery = 30 * time.Second
	// With less room than tightRoom, it is trimmed every tightTrimEvery. A file is removed only
	// by the trim after the one that ends it, and the largest insert must not wait long for that.
	tightRoom, tightTrimEvery = 128 << 20, 2 * time.Second
	// largeSnapshot is the size from which making one shows in the latency of writes.
	largeSnapshot = 1 << 20
	// A snapshot is encoded blocksPerStep blocks of retries at a time, with a step at least every draftPause. The full load's
	// takes 10 ms in one go, or up to 90 on a virtual machine that must fault in its pages. This is a fiftieth of that.
	blocksPerStep, draftPause = 4, time.Millisecond
	// keptEntries are left untrimmed, so that a follower a moment behind needs no snapshot.
	keptEntries = 16
)

// trimmed describes the last snapshot that this replica made.
type trimmed struct {
	at   time.Duration
	size int
	// waits counts the times that the next has been due, and was left for other replicas to make theirs.
	waits int
}

// A trim drops the first so many marks, once its snapshot is complete.
type trim struct {
	*draft
	marks int
}

// worthFreeing returns how much log must go to pay for another snapshot. At full load
// one is megabytes of retry IDs, and appends wait while it is written.
func (t trimmed) worthFreeing() int {
	if t.size > largeSnapshot {
		return 10 * t.size
	}
	return max(2*t.size, 4<<10)
}

// SetFloor says that a published view holds every write at or below t. They need
// no grace here: a gateway that still uses an older view has its own copy.
func (r *Replica) SetFloor(t hlc.Timestamp) {
	r.floor = max(r.floor, t)
	r.brake.noteFloor(r.segment, r.floor)
	r.segment.Trim(r.floor)
}

// tidy forgets what nobody can need again.
func (r *Replica) tidy(now Now) {
	if r.trimming != nil { // No retry may be forgotten meanwhile.
		r.continueTrim(now)
		return
	}
	if now.Elapsed < r.tidied+tidyEvery {
		return
	}
	r.tidied = now.Elapsed
	r.segment.Trim(r.floor) // A replica that was behind may have caught up.
	r.forget()
	r.forgetRevocations()
	r.trimLog(now)
}

func (r *Replica) forget() {
	if r.loggedWall != 0 && r.forgottenExpiry > r.loggedWall.Add(maxRetryLife) {
		r.forgottenExpiry = 0 // See leader.expired.
	}
	leaving := make([]idSlot, 0, expectedIDs)
	remove := func() {
		for _, x := range leaving {
			r.ids.remove(x.id, x.time)
		}
		leaving = leaving[:0]
	}
	r.retries.expire(r.newest, r.loggedWall, func(x *retry) {
		if x.clientExpiry {
			r.forgottenExpiry = max(r.forgottenExpiry, x.expiry)
		}
		r.ids.expect(x.id)
		leaving = append(leaving, idSlot{x.id, x.time})
		if len(leaving) == expectedIDs {
			remove()
		}
	})
	remove()
	r.recentWrites.expire(r.newest)
}

// trimLog drops the entries before the first write above the floor, once that
// frees more than the snapshot costs.
func (r *Replica) trimLog(now Now) {
	floor, needed := r.firstNeeded()
	n, freed, kept := 0, 0, keptEntries
	if r.Log.Status().DiskError != nil {
		kept = 0 // The disk may be full, and then no more entries will come to push these out.
	}
	for ; n < len(r.marks)-kept && r.marks[n].time < needed; n++ {
		freed += r.marks[n].size
	}
	every := min(idleTrimEvery, cmp.Or(r.IdleAfter, idleTrimEvery))
	if r.room < tightRoom {
		every = tightTrimEvery
	}
	if n == 0 {
		return
	}
	last := r.marks[n-1]
	// A follower that is catching up would need another snapshot, and might never finish.
	awaited := kept > 0 && freed < r.MaxBacklog && r.Log.CatchingUpTo(last.index)
	if (awaited || freed < r.trimmed.worthFreeing()) && now.Elapsed < r.trimmed.at+every {
		return
	}
	if r.retries.count*retryBytes > largeSnapshot && r.room >= tightRoom && kept > 0 && r.trimmed.waits < r.rank() {
		r.trimmed.waits++ // The same view makes it due everywhere. If the replicas take turns, the other two commit meanwhile.
		return
	}
	r.trimming = &trim{r.asOf(floor, last.time).draft(codec.Writer{}), n}
	r.continueTrim(now)
}

// rank returns this replica's place among the shard's members.
func (r *Replica) rank() int {
	return slices.IndexFunc(r.Log.Status().Members, func(m raftlog.Member) bool { return m.Addr == r.Self })
}

// continueTrim encodes a little more of the snapshot, and trims the log if that was the rest.
func (r *Replica) continueTrim(now Now) {
	t := r.trimming
	if !t.encode(blocksPerStep) {
		return
	}
	last := r.marks[t.marks-1]
	r.Observer.Trimming(last.index)
	r.Log.Trim(last.index, t.out.Buf)
	r.banMarks = r.banMarks.trim(last.time)
	r.marks, r.trimmed, r.trimming = slices.Delete(r.marks, 0, t.marks), trimmed{at: now.Elapsed, size: len(t.out.Buf)}, nil
}

// firstNeeded returns the segment's floor and the time of its first write.
func (r *Replica) firstNeeded() (floor, needed hlc.Timestamp) {
	floor, newest := r.segment.Bounds()
	if changes, _ := r.segment.Changes(floor, newest); len(changes) > 0 {
		return floor, changes[0].Time
	}
	return floor, hlc.Max
}
