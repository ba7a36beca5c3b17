package milvus

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

const (
	// A process takes 2^32 IDs at a time from the catalog, so in practice once.
	// The first two million blocks stay exact as JavaScript numbers.
	blockBits = 32
	// autoIDLength is the number of digits in such an ID.
	autoIDLength = 16
)

// autoIDs hands out keys that no other process will. A repeated key would
// silently replace a row, so neither clocks nor chance are relied on.
type autoIDs struct {
	mu   sync.Mutex // guards free
	free map[catalog.ID]idRange
}

type idRange struct{ next, end int64 }

func (a *autoIDs) take(id catalog.ID, n int64) (first int64, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	free := a.free[id]
	if free.end-free.next < n {
		return 0, false
	}
	a.free[id] = idRange{free.next + n, free.end}
	return free.next, true
}

func (a *autoIDs) give(id catalog.ID, block int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.free == nil || len(a.free) == memoSize {
		a.free = make(map[catalog.ID]idRange)
	}
	a.free[id] = idRange{block << blockBits, (block + 1) << blockBits}
}

func (s *server) chooseKeys(ctx context.Context, c *collection, keys []schema.Key, retry snapshot.Retry) error {
	if retry.Expiry != 0 {
		return unsupported("a retry ID with auto IDs, which would differ on each attempt,")
	}
	// All the keys fall on one shard, which the request decides. So every attempt at a call
	// goes to the shard that knows whether an earlier one was applied.
	shards := max(len(c.Shards), 1)
	shard := int(retry.Fingerprint % uint64(shards))
	for len(keys) > 0 {
		n := int64(len(keys))
		first, ok := s.autoIDs.take(c.ID, n)
		if !ok {
			err := s.reserveBlock(ctx, c)
			if errors.Is(err, failure.NotFound) {
				return err
			}
			if err != nil { // Whatever became of the reservation, no row has been written.
				return failure.Unavailable.Errorf("cannot reserve auto IDs: %v", err)
			}
			continue
		}
		for id := first; id < first+n; id++ {
			key := schema.Key{Int: id}
			if c.key.Type == schema.String {
				key = schema.Key{Str: strconv.FormatInt(id, 10)}
			}
			if key.Shard(shards) == shard {
				keys[0], keys = key, keys[1:]
			}
		}
	}
	return nil
}

func (s *server) reserveBlock(ctx context.Context, c *collection) error {
	var block int64
	err := s.editDefinition(ctx, c.Name, func(newest *collection) error {
		if newest.ID != c.ID {
			return failure.NotFound.Errorf("collection %q was dropped", c.Name)
		}
		last, _, _ := strings.Cut(newest.Notes[noteAutoIDs], " ")
		block, _ = strconv.ParseInt(last, 10, 64) // 0 if there is none yet
		block++
		// Two processes that published identical catalogs would both succeed.
		newest.Notes[noteAutoIDs] = fmt.Sprint(block, " ", rand.Text())
		return nil
	})
	if err == nil {
		s.autoIDs.give(c.ID, block)
	}
	return err
}
