package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/filter"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
	"github.com/parcelbright/tidewater/internal/wait"
)

const (
	// autoIDPage is how many keys one read of a block's rows returns.
	autoIDPage = 1024
	// spareAfter is how long an insert waits for the store before it turns to the spare block.
	spareAfter = 2 * time.Second
	// sparePause separates two attempts to reserve spare blocks.
	sparePause = time.Second
)

// autoIDs is the block from which this gateway gives out a collection's auto IDs.
//
// The catalog keeps other gateways out of the block, but an upsert, an import or a restore may write any
// key. So the gateway reads once which rows lie in the block, and from then on watches its mirrors for more.
//
// Invariant: if checked is not nil, no row of shard i has a key in [next, end) at the time checked[i].
type autoIDs struct {
	refilling chan struct{} // has room for the one call that may reserve or read a block

	mu        sync.Mutex // guards the fields below
	next, end int64
	checked   []hlc.Timestamp
	// The spare block serves if the store is down when the first block is needed.
	spareFirst, spareEnd int64
}

// TakeAutoIDs returns the first of n consecutive IDs that nobody else will be given, and a time at which no
// row in one shard had any of them. The insert must be conditional on its keys being unchanged since then.
func (g *Gateway) TakeAutoIDs(ctx context.Context, id catalog.ID, shard int, n int64) (first int64, free hlc.Timestamp, err error) {
	c, err := g.collection(ctx, id)
	if err != nil {
		return 0, 0, err
	}
	take := func() bool {
		first, free = c.autoIDs.take(shard, c.logs.Mirrors()[shard], n)
		return free != 0
	}
	if take() {
		return first, free, nil
	}
	select {
	case c.autoIDs.refilling <- struct{}{}:
		defer func() { <-c.autoIDs.refilling }()
	case <-ctx.Done():
		return 0, 0, ctx.Err()
	}
	for !take() {
		if err := c.refillAutoIDs(ctx, n); err != nil {
			return 0, 0, err
		}
	}
	return first, free, nil
}

// take returns a time of zero if the block is too small, or must be read again.
func (a *autoIDs) take(shard int, mirror *growing.Segment, n int64) (first int64, free hlc.Timestamp) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.catchUp(shard, mirror)
	if a.checked == nil || a.end-a.next < n {
		return 0, 0
	}
	a.next += n
	return a.next - n, max(a.checked[shard], 1)
}

// beforeTrim looks at the changes that the mirrors are about to lose, which saves reading the block again.
func (a *autoIDs) beforeTrim(mirrors []*growing.Segment) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for shard, mirror := range mirrors {
		a.catchUp(shard, mirror)
	}
}

// catchUp moves next past the rows that a shard has written since it was last checked.
func (a *autoIDs) catchUp(shard int, mirror *growing.Segment) {
	_, newest := mirror.Bounds()
	if a.checked == nil || newest <= a.checked[shard] {
		return
	}
	changes, err := mirror.Changes(a.checked[shard], newest)
	if err != nil {
		a.checked = nil
		return
	}
	for _, change := range changes {
		for _, key := range change.Rows.Keys {
			if id := idOf(key); id >= a.next && id < a.end {
				a.next = id + 1
			}
		}
	}
	a.checked[shard] = newest
}

// refillAutoIDs reserves a new block unless the present one has room for n, and reads the rows that lie in it.
func (c *collection) refillAutoIDs(ctx context.Context, n int64) error {
	a := &c.autoIDs
	a.mu.Lock()
	next, end := a.next, a.end
	a.checked = nil
	a.mu.Unlock()
	var err error
	if end-next < n {
		next, end, err = c.reserveAutoIDs(ctx)
		if err != nil {
			return err
		}
	}
	release := c.g.KeepChanges(c.def.Load().ID) // The mirrors must reach back to the read's snapshot.
	defer release()
	next, at, err := c.skipRows(ctx, next, end)
	mirrors := c.logs.Mirrors()

	a.mu.Lock()
	defer a.mu.Unlock()
	a.next, a.end = next, end
	if err == nil {
		a.checked = slices.Repeat([]hlc.Timestamp{at}, len(mirrors))
	}
	return err
}

func (c *collection) reserveAutoIDs(ctx context.Context) (first, end int64, err error) {
	id, a := c.def.Load().ID, &c.autoIDs
	if a.hasSpare() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, spareAfter)
		defer cancel()
	}
	err = c.g.State.Update(ctx, func(next *catalog.Catalog) error {
		if next.Closed(id) || next.Get(id) == nil {
			return ErrDropped
		}
		first, end = next.ReserveAutoIDs(next.Get(id))
		return nil
	})
	if err != nil && !errors.Is(err, ErrDropped) && a.hasSpare() {
		first, end = a.swapSpare(0, 0)
		err = nil
	}
	// As strings, the IDs are a range of keys only if they all have the same number of digits.
	for power := int64(10); power < end && power < 1e18; power *= 10 {
		if power > first {
			end = power
		}
	}
	return first, end, err
}

func (a *autoIDs) hasSpare() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.spareEnd != 0
}

func (a *autoIDs) hasAnyBlock() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.end != 0 || a.spareEnd != 0
}

func (a *autoIDs) swapSpare(first, end int64) (oldFirst, oldEnd int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	oldFirst, oldEnd = a.spareFirst, a.spareEnd
	a.spareFirst, a.spareEnd = first, end
	return oldFirst, oldEnd
}

// keepSpareAutoIDs reserves a spare block for each collection with auto IDs as it is opened, until ctx ends.
func (g *Gateway) keepSpareAutoIDs(ctx context.Context) {
	for {
		select {
		case <-g.newCollections:
		case <-ctx.Done():
			return
		}
		for g.reserveSpareAutoIDs(ctx) != nil {
			if wait.Sleep(ctx, sparePause) != nil {
				return
			}
		}
	}
}

// reserveSpareAutoIDs serves all the collections that have no block with one change of the catalog.
func (g *Gateway) reserveSpareAutoIDs(ctx context.Context) error {
	type block struct{ first, end int64 }
	blocks := map[*collection]block{}
	for _, c := range *g.open.Load() {
		if c.def.Load().Schema.AutoID && !c.autoIDs.hasAnyBlock() {
			blocks[c] = block{}
		}
	}
	if len(blocks) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogReadTimeout)
	defer cancel()
	err := g.State.Update(ctx, func(next *catalog.Catalog) error {
		for c := range blocks {
			first, end := next.ReserveSpareAutoIDs(c.def.Load())
			blocks[c] = block{first, end}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for c, b := range blocks {
		c.autoIDs.swapSpare(b.first, b.end)
	}
	return nil
}

// skipRows returns the ID after the last row's among those from next to before end, and the time
// at which that was read. It gives up all of a range that has many rows.
func (c *collection) skipRows(ctx context.Context, next, end int64) (_ int64, at hlc.Timestamp, err error) {
	def := c.def.Load()
	format := "%[1]s >= %[2]d and %[1]s <= %[3]d"
	if def.Schema.Key.Type == schema.String {
		format = `%[1]s >= "%[2]d" and %[1]s <= "%[3]d"`
	}
	// The filter is parsed with a name of its own for the key, since the real one may be a keyword.
	keyOnly := schema.Schema{Key: def.Schema.Key}
	keyOnly.Key.Name = "id"
	inBlock, err := filter.Parse(fmt.Sprintf(format, keyOnly.Key.Name, next, end-1), &keyOnly, nil)
	for rest, first := inBlock, true; err == nil; first = false {
		var answer Answer
		answer, err = c.g.Read(ctx, def.ID, Query{
			Freshness: snapshot.Freshness{Level: snapshot.Eventually},
			Requests:  []read.Request{{Mode: read.Scan, Limit: autoIDPage, Filter: rest}},
		})
		if err != nil {
			break
		}
		if first {
			at = answer.Snapshot
		}
		hits, found := answer.Results[0].Hits, 0
		for _, hit := range hits {
			if id := idOf(hit.Key); id >= next && id < end {
				next, found = id+1, found+1
			}
		}
		if len(hits) < autoIDPage {
			return next, at, nil
		}
		if found > autoIDPage/2 {
			return end, at, nil
		}
		rest = inBlock.After(&def.Schema, hits[len(hits)-1].Key) // Other strings sort among the IDs.
	}
	return next, 0, fmt.Errorf("cannot read which of them are in use: %w", err)
}

// idOf returns the auto ID that a key could be, or 0.
func idOf(key schema.Key) int64 {
	if key.Str == "" {
		return key.Int
	}
	var id int64
	if len(key.Str) <= 18 && key.Str[0] >= '1' && key.Str[0] <= '9' {
		id, _ = strconv.ParseInt(key.Str, 10, 64)
	}
	return id
}
