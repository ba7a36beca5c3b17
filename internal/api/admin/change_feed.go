package admin

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"time"

	"github.com/parcelbright/tidewater/internal/api/feed"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// feedRetryTime is how long a consumer waits out a fault before it gives up. It can carry on later from its last cursor.
const feedRetryTime = time.Minute

type feedRequest struct {
	Collection string
	feed.Request
}

// ChangeFeed yields the JSON of each entry in a collection's change feed, as feed.Read does.
func (c Client) ChangeFeed(ctx context.Context, name string, request feed.Request) iter.Seq2[json.RawMessage, error] {
	return feed.Read(ctx, request, func(request feed.Request) (page feed.Page[json.RawMessage], err error) {
		for began := time.Now(); ; {
			err = c.call(ctx, "change-feed", feedRequest{name, request}, &page, nil)
			passing := errors.Is(err, failure.Unavailable) || errors.Is(err, failure.Overloaded) || errors.Is(err, failure.NotServed)
			if !passing || time.Since(began) > feedRetryTime || wait.Sleep(ctx, pause) != nil {
				return page, err
			}
		}
	})
}

func (s *Server) changeFeed(ctx context.Context, r feedRequest, out reply) error {
	page, err := s.ChangeFeed(ctx, r.Collection, r.Request)
	if err != nil {
		return err
	}
	return out.answer(page)
}
