package planner

import (
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// ingest describes the collection's writes. The sealer keeps it up to date, and the other parts adapt to it.
type ingest struct {
	*env
	written       time.Time     // when a backlog was last seen
	newest        hlc.Timestamp // no write that was seen is later
	flooded       time.Time     // when a batch last showed a bulk load
	crowded       bool          // some shard's log is filling, as of the last poll
	sealingBytes  int           // in the intervals that are being sealed
	writeFailures int           // in a row, of seals and of their views
}

// loading reports whether rows are arriving as fast as they can be taken.
func (in *ingest) loading() bool {
	return in.now.Sub(in.flooded) < floodSeals*in.policy.SealAge
}

// sealsAreLate reports whether a slow seal would soon cost inserts. A bulk load keeps the logs full
// on purpose, and is limited by the store, so doing its seals twice would only slow it.
func (in *ingest) sealsAreLate() bool { return in.crowded && !in.loading() }

// noteWriteFailure counts a seal or a view that failed, unless the nodes were merely busy.
func (in *ingest) noteWriteFailure(err error) {
	if !errors.Is(err, failure.Overloaded) {
		in.writeFailures++
	}
}

// cannotWrite reports whether seals or their views keep failing to reach the store.
func (in *ingest) cannotWrite() bool { return in.writeFailures >= maxWriteFailures }
