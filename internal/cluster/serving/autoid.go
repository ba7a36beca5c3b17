package serving

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

const (
	// autoIDPage is how many keys one read of a block's rows returns.
	autoIDPage = 1024
	// spareAfter is how long an insert waits for the store, or the query nodes, before it turns to the spare block.
	spareAfter = 2 * time.Second
	// sparePause separates two attempts to reserve spare blocks, or to read them.
	sparePause = time.Second
	// spareChecksAtOnce keeps a gateway that opens many collections from crowding out its clients' reads.
	spareChecksAtOnce = 4
)

// autoIDs is the block from which this gateway gives out a collection's auto IDs, and a spare one.
type autoIDs struct {
	refilling chan struct{} // has room for the one call that may reserve or read a block

	mu sync.Mutex // guards the fields below
	idBlock
	// spare is reserved and read as the collection is opened. It serves if the store or the
	// query nodes are down when the first block is needed.
	spare idBlock
}

// idBlock is the IDs from next to before end.
//
// The catalog keeps other gateways out of the block, but an upsert, an import or a restore may write any
// key. So the gateway reads once which rows lie in the block, and from then on watches its mirrors for more.
//
// Invariant: if checked is not nil, no row of shard i has a key in [next, end) at the time checked[i].
type idBlock struct {
	next, end int64
	checked   []hlc.Timestamp
	// scanned has the files that are known to have no key in [next, end). It belongs to whoever is refilling.
	scanned map[string]bool
}

// newIDBlock returns the usable part of a reservation.
func newIDBlock(first, end int64) idBlock {
	// As strings, the IDs are a range of keys only if they all have the same number of digits.
	for power := int64(10); power < end && power < 1e18; power *= 10 {
		if power > first {
			end = power
		}
	}
	return idBlock{next: first, end: end}
}

// skip moves next past a key, if that lies in the block.
func (b *idBlock) skip(key schema.Key) {
	if id := catalog.AutoIDOf(key); id >= b.next && id < b.end {
		b.next = id + 1
	}
}

// TakeAutoIDs returns the first of n consecutive IDs that nobody else will be given, and a time at which no
// row in one shard had any of them. The insert must be conditional on its keys being unchanged since then.
func (h *Host) TakeAutoIDs(ctx context.Context, id catalog.ID, shard int, n int64) (first int64, free hlc.Timestamp, err error) {
	c, err := h.Readable(ctx, id)
	if err != nil {
		return 0, 0, err
	}
	if c.remote == nil {
		first, free, err = c.takeAutoIDs(ctx, shard, n)
		return first, free, h.Explain(id, err)
	}
	var ids replicarpc.AutoIDs
	err = c.remote.Ask(ctx, transport.Fast, protocol.KindTakeAutoIDs, &replicarpc.TakeAutoIDs{Shard: shard, Count: n}, &ids)
	return ids.First, ids.Free, h.Explain(id, err)
}

func (c *Collection) takeAutoIDs(ctx context.Context, shard int, n int64) (first int64, free hlc.Timestamp, err error) {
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
		a.spare.catchUp(shard, mirror)
	}
}

// catchUp moves next past the rows that a shard has written since it was last checked.
func (b *idBlock) catchUp(shard int, mirror *growing.Segment) {
	_, newest := mirror.Bounds()
	if b.checked == nil || newest <= b.checked[shard] {
		return
	}
	changes, err := mirror.Changes(b.checked[shard], newest)
	if err != nil {
		b.checked = nil
		return
	}
	for _, change := range changes {
		for _, key := range change.Rows.Keys {
			b.skip(key)
		}
	}
	b.checked[shard] = newest
}

// refillAutoIDs reserves a new block unless the present one has room for n, and reads the rows that lie in it.
// If the query nodes cannot tell it those, it turns to the spare block, and failing that to the store.
func (c *Collection) refillAutoIDs(ctx context.Context, n int64) (err error) {
	a := &c.autoIDs
	a.mu.Lock()
	a.checked = nil
	block := a.idBlock
	a.mu.Unlock()
	if block.end-block.next < n {
		block, err = c.reserveAutoIDs(ctx)
		if err != nil {
			return err
		}
	}
	release := c.host.KeepChanges(c.def.Load().ID) // The mirrors must reach back to the read's snapshot.
	defer release()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.idBlock = block
	}()
	if block.checked != nil {
		return nil
	}
	patient := ctx
	if a.peekSpare().checked != nil || block.scanned != nil {
		var cancel context.CancelFunc
		patient, cancel = context.WithTimeout(ctx, spareAfter)
		defer cancel()
	}
	err = c.checkBlock(patient, &block)
	if err == nil || ctx.Err() != nil {
		return err
	}
	if a.peekSpare().checked != nil {
		block = a.swapSpare(block)
		return nil
	}
	if fanout.Retryable(err) || patient.Err() != nil {
		return c.checkBlockInStore(ctx, &block)
	}
	return err
}

// checkBlock asks the query nodes which rows lie in a block.
func (c *Collection) checkBlock(ctx context.Context, b *idBlock) error {
	next, at, err := c.skipRows(ctx, b.next, b.end)
	b.next = next
	if err == nil {
		b.checked = slices.Repeat([]hlc.Timestamp{at}, len(c.def.Load().Shards))
	}
	return err
}

// checkBlockInStore is checkBlock without the query nodes. It reads every file of the newest view, which may
// take longer than one insert waits, so the next call goes on where this one stopped.
func (c *Collection) checkBlockInStore(ctx context.Context, b *idBlock) error {
	v := c.views()[0]
	if b.scanned == nil {
		b.scanned = map[string]bool{}
	}
	scan := func(file string, keys func(context.Context, blob.Store, string, func(schema.Key)) error) error {
		if b.scanned[file] {
			return nil
		}
		if err := keys(ctx, c.host.Store, file, b.skip); err != nil {
			return fmt.Errorf("the query nodes cannot tell which of them are in use, and the object store has not yet: %w", err)
		}
		b.scanned[file] = true
		return nil
	}
	for i := range v.Regions {
		if err := scan(v.Regions[i].File, segment.BaseKeys); err != nil {
			return err
		}
	}
	for _, delta := range v.Deltas {
		if err := scan(delta.File, segment.DeltaKeys); err != nil {
			return err
		}
	}
	for _, checkpoint := range v.Checkpoints {
		if err := scan(checkpoint.File, segment.DeltaKeys); err != nil {
			return err
		}
	}
	b.checked, b.scanned = slices.Repeat([]hlc.Timestamp{v.Frontier}, len(c.def.Load().Shards)), nil
	return nil
}

func (c *Collection) reserveAutoIDs(ctx context.Context) (block idBlock, err error) {
	id, a := c.def.Load().ID, &c.autoIDs
	if a.peekSpare().end != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, spareAfter)
		defer cancel()
	}
	err = c.host.State.Update(ctx, func(next *catalog.Catalog) error {
		if next.Closed(id) || next.Get(id) == nil {
			return ErrDropped
		}
		block = newIDBlock(next.ReserveAutoIDs(next.Get(id)))
		return nil
	})
	if err != nil && !errors.Is(err, ErrDropped) && a.peekSpare().end != 0 {
		return a.swapSpare(idBlock{}), nil
	}
	return block, err
}

// peekSpare returns a copy of the spare block, of which only the bounds, and whether checked is nil, may be read.
func (a *autoIDs) peekSpare() idBlock {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.spare
}

func (a *autoIDs) hasAnyBlock() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.end != 0 || a.spare.end != 0
}

func (a *autoIDs) swapSpare(block idBlock) (old idBlock) {
	a.mu.Lock()
	defer a.mu.Unlock()
	old, a.spare = a.spare, block
	return old
}

// checkSpareAutoIDs reads which rows lie in the spare block, unless some block is ready for use.
func (c *Collection) checkSpareAutoIDs(ctx context.Context) error {
	a, def := &c.autoIDs, c.def.Load()
	a.mu.Lock()
	before, ready := a.spare, a.checked != nil || a.spare.checked != nil
	a.mu.Unlock()
	if ready || before.next == before.end || def.Restoring() || def.CatchingUp() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	release := c.host.KeepChanges(def.ID)
	defer release()
	block := idBlock{next: before.next, end: before.end}
	if err := c.checkBlock(ctx, &block); err != nil {
		return err
	}
	mirrors := c.logs.Mirrors()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spare.next == before.next && a.spare.end == before.end { // Otherwise an insert has taken it meanwhile.
		a.spare = block
		for shard, mirror := range mirrors {
			a.spare.catchUp(shard, mirror)
		}
	}
	return nil
}

// spareAutoIDs keeps a spare block of auto IDs for each open collection that has them.
type spareAutoIDs struct {
	*registry
	newCollections wait.Signal // some may have been opened
	newSpares      wait.Signal // some have gained a spare block
}

func newSpareAutoIDs(collections *registry) *spareAutoIDs {
	return &spareAutoIDs{registry: collections, newCollections: wait.NewSignal(), newSpares: wait.NewSignal()}
}

// keepChecking has the spare blocks read as soon as they are reserved, until ctx ends.
func (s *spareAutoIDs) keepChecking(ctx context.Context) {
	ticker := time.NewTicker(sparePause)
	defer ticker.Stop()
	for {
		select {
		case <-s.newSpares:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		var checks panics.Group
		checks.SetLimit(spareChecksAtOnce)
		for _, c := range *s.open.Load() {
			if c.remote == nil && c.def.Load().Schema.AutoID {
				checks.Go(func() error { return c.checkSpareAutoIDs(ctx) })
			}
		}
		_ = checks.Wait() // The next round tries again.
	}
}

// keepReserving reserves a spare block for each collection with auto IDs as it is opened, until ctx ends.
func (s *spareAutoIDs) keepReserving(ctx context.Context) {
	for {
		select {
		case <-s.newCollections:
		case <-ctx.Done():
			return
		}
		for s.reserve(ctx) != nil {
			if wait.Sleep(ctx, sparePause) != nil {
				return
			}
		}
	}
}

// reserve serves all the collections that have no block with one change of the catalog.
func (s *spareAutoIDs) reserve(ctx context.Context) error {
	blocks := map[*Collection]idBlock{}
	for _, c := range *s.open.Load() {
		if c.remote == nil && c.def.Load().Schema.AutoID && !c.autoIDs.hasAnyBlock() {
			blocks[c] = idBlock{}
		}
	}
	if len(blocks) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogReadTimeout)
	defer cancel()
	err := s.State.Update(ctx, func(next *catalog.Catalog) error {
		for c := range blocks {
			blocks[c] = newIDBlock(next.ReserveSpareAutoIDs(c.def.Load()))
		}
		return nil
	})
	if err != nil {
		return err
	}
	for c, b := range blocks {
		c.autoIDs.swapSpare(b)
	}
	s.newSpares.Raise()
	return nil
}

// skipRows returns the ID after the last row's among those from next to before end, and the time
// at which that was read. It gives up all of a range that has many rows.
func (c *Collection) skipRows(ctx context.Context, next, end int64) (_ int64, at hlc.Timestamp, err error) {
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
		answer, err = c.host.Read(ctx, def.ID, Query{
			Freshness: shardclient.Freshness{Level: shardclient.Eventually},
			Requests:  []read.Request{read.Scan(rest, autoIDPage)},
		})
		if err != nil {
			break
		}
		if first {
			at = answer.Snapshot
		}
		hits, found := answer.Results[0].Hits, 0
		for _, hit := range hits {
			if id := catalog.AutoIDOf(hit.Key); id >= next && id < end {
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
