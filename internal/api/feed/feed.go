// Package feed has the change feed's call as it travels, its cursors, and the loop with which consumers page through it.
// The REST API, the Go client and the command share them.
package feed

import (
	"context"
	"iter"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// MaxLimit is the most changes that a page may have.
const MaxLimit = 16384

// Request asks for a page.
type Request struct {
	// Cursor is one that the feed has returned, or a timestamp after which to begin, or empty for the oldest change.
	Cursor string `json:"cursor,omitempty"`
	Limit  int    `json:"limit,omitempty"`
	// CatchUp asks to be told when every write up to Until has been read, and has those sealed without delay.
	// With no Until, that is every write acknowledged so far. It is off by default because it forces a seal, which a consumer that
	// polls would do over and over. Turn it on for a batch job that must know when it is done. See journal/log/change-feed.md.
	CatchUp bool          `json:"catchUp,omitempty"`
	Until   hlc.Timestamp `json:"until,omitempty,string"`
	// PackVectors moves the main vector out of each row, and gives it as the base64 of its 32-bit floats. That takes 5.3 bytes a
	// dimension, and saves both ends the conversion of each float to and from decimal; the time saved has not been measured.
	// It is off by default because a row that has its vector is easier to use. Turn it on if a consumer is short of
	// processor time or bandwidth, as the Go client always does. See journal/log/change-feed.md.
	PackVectors bool `json:"packVectors,omitempty"`
}

// Page is the reply to a Request.
type Page[Change any] struct {
	Changes []Change `json:"changes"`
	Cursor  string   `json:"cursor"`
	// More says that another page can be read at once.
	More bool `json:"more"`
	// RetentionSeconds is less than the collection's property if the limit on erasure demands that.
	RetentionSeconds int64 `json:"retentionSeconds"`
	// These answer Request.CatchUp.
	Until    hlc.Timestamp `json:"until,omitempty,string"`
	CaughtUp bool          `json:"caughtUp,omitempty"`
}

// pollPause is small beside the few seconds that a change takes to reach the feed.
const pollPause = 200 * time.Millisecond

// Read yields the changes from a request on, until it has caught up if the request asks for that. It stops after an error.
func Read[Change any](ctx context.Context, request Request, fetch func(Request) (Page[Change], error)) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for request := request; ; {
			page, err := fetch(request)
			for i := 0; err == nil && i < len(page.Changes); i++ {
				if !yield(page.Changes[i], nil) {
					return
				}
			}
			if err == nil && page.CaughtUp {
				return
			}
			if err == nil && !page.More {
				err = wait.Sleep(ctx, pollPause)
			}
			if err != nil {
				yield(*new(Change), err)
				return
			}
			request.Cursor, request.Until = page.Cursor, page.Until
		}
	}
}
