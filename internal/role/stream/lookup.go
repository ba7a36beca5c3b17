package stream

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

// serveLookups keeps the shard's record of last writes up to date, and returns a shard.Config's LookUp. The
// replica's goroutine must call stop when it ends.
func (r *runner) serveLookups(ctx context.Context) (lookUp func(lastwrite.Query, func(lastwrite.Answer)), stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	record := lastwrite.New(r.lastWrites, r.server.Dir)
	// Nothing waits for this goroutine, since a store in a folder that hangs ignores the context.
	go func() {
		var backoff panics.Backoff
		for r.keepLastWrites(ctx, record) != nil && wait.Sleep(ctx, backoff.Next(time.Now())) == nil {
		}
	}()
	var lookups sync.WaitGroup
	lookUp = func(q lastwrite.Query, done func(lastwrite.Answer)) {
		lookups.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 2*q.Patience)
			defer cancel()
			answer := lastwrite.Answer{Failed: true}
			_ = r.server.Panics.Catch(r.collection, "a lookup of last writes", func() { answer = record.LookUp(ctx, q) })
			r.offer(0, func(*shard.Replica, shard.Now) { done(answer) })
		})
	}
	return lookUp, func() {
		cancel()
		lookups.Wait()
	}
}

func (s *Server) migrateLastWrites(ctx context.Context) {
	_ = s.Panics.Catch("", "the migration of last writes", func() { s.migration.Run(ctx, s.Store, s.Dir, s.Log) }) // Catch reports it.
}

func (s *Server) mendLastWrites(ctx context.Context) {
	mend := func() { lastwrite.MendDropped(ctx, s.Store, s.Dir, s.State.Catalog, s.Log) }
	_ = s.Panics.Catch("", "the mending of last writes", mend) // Catch reports it.
}

func (s *Server) followHorizon(ctx context.Context) {
	_ = s.Panics.Catch("", "the expiry of last writes", func() { s.expiry.Run(ctx, s.Log) }) // Catch reports it.
}

// keepLastWrites returns an error only if it panics.
func (r *runner) keepLastWrites(ctx context.Context, record *lastwrite.Record) (err error) {
	defer r.server.Panics.Recover(r.collection, "the record of last writes", &err)
	return record.Run(ctx, func() (*growing.Segment, bool) {
		last := r.report()
		return last.segment, last.leading
	}, r.log)
}
