package checker

import (
	"context"
	"strconv"
	"sync"
	"time"
)

const (
	// pagesPerIterator and pagePause make an iterator outlast a dozen tiny seals, and span the start or end of a fault.
	pagesPerIterator = 12
	pagePause        = 200 * time.Millisecond
	// pageAttempts is how many failures in a row end an iterator. One that has lost its snapshot never recovers.
	pageAttempts = 4
)

// iterate runs two query iterators, a search iterator and the other forms of read over the main collection, while the usual clients change it.
func (r *Recorder) iterate(ctx context.Context) {
	var clients sync.WaitGroup
	for range 2 {
		s := r.newSession()
		clients.Go(func() {
			for ctx.Err() == nil {
				s.iterateOnce(ctx)
			}
		})
	}
	searcher, shopper := r.newSession(), r.newSession()
	clients.Go(func() {
		for ctx.Err() == nil {
			searcher.iterateSearch(ctx)
		}
	})
	every(2*pace, shopper.shopByPages)(ctx)
	clients.Wait()
}

// iterateOnce sends what pymilvus's query iterator does, each page to any gateway.
func (s *session) iterateOnce(ctx context.Context) {
	next := Call{Kind: Get, Client: s.id, Level: Strong, To: 1 << 40}
	limit := max(s.config.Rows/pagesPerIterator, 1)
	options := pairs("iterator", "True", "limit", strconv.Itoa(limit))
	for failures := 0; failures < pageAttempts && sleep(ctx, pagePause); {
		page := next
		page.Gateway = s.anyGateway()
		s.record(ctx, &page, callTimeout, func(ctx context.Context) {
			page.fold(s.gateways[page.Gateway].query(ctx, &page, []string{"id", "version"}, options, next.Timestamp))
			if page.Outcome != OK {
				page.Outcome = Refused
			}
			if page.Level == LaterPage {
				page.Timestamp = next.Timestamp
			}
			if len(page.Rows) == limit { // A full page says nothing of the keys after its last.
				page.To = page.Rows[limit-1].Key + 1
			}
		})
		if page.Outcome != OK {
			failures++
			continue
		}
		if len(page.Rows) < limit {
			return
		}
		if page.Level == Strong {
			next.Level, next.Timestamp, next.Opened = LaterPage, page.Timestamp, page.Returned
		}
		next.From, failures = page.To, 0
	}
}
