package checker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

const (
	// bulkRows is how many rows each round loads, and then deletes.
	bulkRows = 6000
	// rewriters is how many clients replace rows during a delete by filter.
	rewriters = 4
)

// deleteInBulk fills a collection and empties it, over and over.
func (r *Recorder) deleteInBulk(ctx context.Context) {
	s, e := r.newSession(), r.newEpisode(BulkDeletes)
	r.insist(ctx, e.collection, createCollection)
	for round := 0; ctx.Err() == nil; round++ {
		keys := e.stock.fresh(bulkRows)
		everything := Call{From: keys[0], To: keys[0] + bulkRows}
		look := func() {
			for _, kind := range []Kind{Get, Count, Search} {
				c := everything
				c.Kind, c.Gateway, c.Level = kind, s.anyGateway(), readLevel(s.rand)
				if kind == Search { // With no filter, it sees any row that is left from an earlier round.
					c.From, c.To, c.Near, c.K = 0, 0, Row{Key: keys[0]}, 10
				}
				e.once(ctx, c)
			}
		}
		for part := range slices.Chunk(keys, bulkRows/3) {
			e.once(ctx, Call{Kind: Insert, Gateway: s.anyGateway(), Keys: part, Version: 2*e.stock.newVersion() + 1})
		}
		sleep(ctx, changePause)
		s.deleteOddVersions(ctx, e, keys)
		look()

		empty := Call{Kind: Delete, Keys: keys}
		if round%2 == 1 {
			empty.ByFilter, empty.From, empty.To = true, everything.From, everything.To
		}
		_ = persist(ctx, func() *Call { // It fails only when the workload is stopped.
			empty.Gateway = s.anyGateway()
			return e.once(ctx, empty)
		})
		look()
		// Compacting now leaves a view with no rows and no cells.
		sleep(ctx, changePause)
		bounded, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = r.gateways[s.anyGateway()].api.ManualCompaction(bounded, &milvuspb.ManualCompactionRequest{CollectionName: e.collection})
		cancel()
		sleep(ctx, time.Second)
		look()
	}
}

// deleteOddVersions deletes by a filter that all the rows pass at first. Meanwhile other
// clients replace rows, each once, with versions that pass it or that do not.
func (s *session) deleteOddVersions(ctx context.Context, e *episode, keys []int64) {
	done := make(chan struct{})
	var writers sync.WaitGroup
	for share := range slices.Chunk(keys[:len(keys)/2], len(keys)/2/rewriters) {
		gateway := s.anyGateway()
		writers.Go(func() {
			for i, some := range slices.Collect(slices.Chunk(share, 25)) {
				version := 2 * e.stock.newVersion()
				if i%3 == 2 {
					version++
				}
				e.once(ctx, Call{Kind: Insert, Gateway: gateway, Keys: some, Version: version})
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	e.once(ctx, Call{
		Kind: Delete, Gateway: s.anyGateway(), ByFilter: true, Sieve: Sieve{2, 1},
		Keys: keys, From: keys[0], To: keys[len(keys)-1] + 1,
	})
	close(done)
	writers.Wait()
}
