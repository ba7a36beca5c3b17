package planner

import (
	"errors"
	"math"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

const (
	// lateSealAfter is how long an interval may take to be published. With the 2 s for which
	// writes gather by default, the backlog is then 5 s old. A large one gets a second more for each
	// 10 MB, since the full load's take 4 to 6 s through S3. See journal/performance/steady-full-load.md.
	lateSealAfter = 3 * time.Second
	// writeRateWindow is the time constant of the average rate of writes.
	writeRateWindow = 4 * time.Second
	// bulkLoadIntervals of full size that wait for one batch show a bulk load, unless the collection
	// is being searched. It is taken to go on for bulkLoadSeals times the age of a seal.
	bulkLoadIntervals, bulkLoadSeals = 4, 15
	// Writes that would double the collection within surgeWithin are a load, and not churn.
	surgeWithin = 2 * time.Minute
)

// ingest describes the collection's traffic. The sealer and queryNodes keep it up to date, and the other parts adapt to it.
type ingest struct {
	*env
	written       time.Time     // when a backlog was last seen
	newest        hlc.Timestamp // no write that was seen is later
	flooded       time.Time     // when a batch last showed a bulk load
	crowded       bool          // some shard's log is filling, as of the last poll
	sealingBytes  int           // in the intervals that are being sealed
	waitingBytes  int           // beyond them, as of the last poll
	writeFailures int           // in a row, of seals and of their views
	oldestSeal    time.Time     // when the first of the intervals was due, or zero if there is none
	oldestBytes   int           // in that interval
	sealedRate    float64       // bytes a second; see noteInterval
	changeRate    float64       // likewise, in changes
	catchUp       catchUp
	searched      bool // see searchedAbove
	searchesKnown bool // some query node has reported its searches to this planner
}

// catchUp follows a run of steps, each of which has left the seals late. A step is a published batch, or a slow upload.
type catchUp struct {
	first, last time.Time // when they ended
	backlog     int       // bytes, after the first
	sealed      int       // bytes published by the others
	slowUploads int
}

// noteSlowUpload takes account of a seal's file that was stored, but late. On a starved store
// the views come too far apart to show that the seals have not stopped altogether.
func (in *ingest) noteSlowUpload() {
	in.notePublished(0)
	if in.sealsLate() {
		in.catchUp.slowUploads++
	}
}

// notePublished takes account of a batch of so many bytes.
func (in *ingest) notePublished(bytes int) {
	switch {
	case !in.sealsLate():
		in.catchUp = catchUp{}
	case in.catchUp.first.IsZero():
		in.catchUp = catchUp{first: in.now, last: in.now, backlog: in.backlog()}
	default:
		in.catchUp.last = in.now
		in.catchUp.sealed += bytes
	}
}

// backlog returns how many bytes lie above the frontier.
func (in *ingest) backlog() int { return in.sealingBytes + in.waitingBytes }

// behindFor returns how long seals have been running without catching up. An outage does not count.
func (in *ingest) behindFor() time.Duration { return in.catchUp.last.Sub(in.catchUp.first) }

// noteInterval updates the rate of writes. It goes by the logs' timestamps, so
// seals that are catching up do not make the writes look any faster than they were.
func (in *ingest) noteInterval(c *interval) {
	span := max(c.through.Time().Sub(c.after.Time()), time.Millisecond).Seconds()
	kept := math.Exp(-span / writeRateWindow.Seconds())
	in.sealedRate = kept*in.sealedRate + (1-kept)*float64(c.bytes)/span
	in.changeRate = kept*in.changeRate + (1-kept)*float64(c.changes)/span
}

// heavy reports whether writes come fast enough to make large seals.
func (in *ingest) heavy() bool {
	return in.writeRate() > 0 && in.policy.heavy(int(in.changeRate*in.policy.SealAge.Seconds()))
}

// writeRate returns how many bytes a second are being written.
func (in *ingest) writeRate() float64 {
	if in.oldestSeal.IsZero() && in.now.Sub(in.written) > quietSeals*in.policy.SealAge {
		return 0
	}
	return in.sealedRate
}

// surging reports whether a collection of so many bytes is being loaded.
func (in *ingest) surging(stored int) bool {
	return in.bulkLoad() || in.writeRate()*surgeWithin.Seconds() > float64(stored)
}

func (in *ingest) sealsLate() bool {
	return !in.oldestSeal.IsZero() && in.now.Sub(in.oldestSeal) > allow(lateSealAfter, 2*in.oldestBytes)
}

// bulkLoad reports whether the collection is in bulk-load mode: rows arrive as fast as they can be sealed, and
// nobody is searching. The planner then puts off moves and merges, and spends memory for speed. Seals that
// have fallen behind under live traffic are not a bulk load. See journal/handoff/bulk-load.md.
func (in *ingest) bulkLoad() bool {
	return in.searchesKnown && !in.searched && in.now.Sub(in.flooded) < bulkLoadSeals*in.policy.SealAge
}

// logsAtRisk reports whether a slow seal would soon cost inserts. A bulk load keeps the logs full
// on purpose, and is limited by the store, so doing its seals twice would only slow it.
func (in *ingest) logsAtRisk() bool { return in.crowded && !in.bulkLoad() }

// noteWriteFailure counts a seal or a view that failed, unless the nodes were merely busy.
func (in *ingest) noteWriteFailure(err error) {
	if !errors.Is(err, failure.Overloaded) {
		in.writeFailures++
	}
}

// cannotWrite reports whether seals or their views keep failing to reach the store.
func (in *ingest) cannotWrite() bool { return in.writeFailures >= maxWriteFailures }
