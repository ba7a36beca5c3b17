package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// changesPause separates two looks at a collection's changes. The mirrors keep those for some seconds.
	changesPause = 50 * time.Millisecond
	// maxChangedBytes bounds the keys that wait to be taken.
	maxChangedBytes = 64 << 20
)

// errChangesLost says that some of a collection's changes left the mirrors before they were seen, or were too many to hold.
var errChangesLost = errors.New("the collections changed faster than they could be compared; repeat the call")

// changedKeys collects the keys that are written or deleted in one collection.
type changedKeys struct {
	g  *Gateway
	id catalog.ID

	mu      sync.Mutex // guards the rest, and is held during a look
	through hlc.Timestamp
	keys    map[schema.Key]bool // whether any of its changes was a takedown
	bytes   int
	lost    bool
}

func (g *Gateway) watchKeys(ctx context.Context, id catalog.ID) (*changedKeys, error) {
	now, err := g.Now(ctx, id)
	return &changedKeys{g: g, id: id, through: now, keys: map[schema.Key]bool{}}, err
}

// follow keeps up with the changes until ctx ends.
func (c *changedKeys) follow(ctx context.Context) {
	release := c.g.KeepChanges(c.id)
	for wait.Sleep(ctx, changesPause) == nil {
		next := c.g.KeepChanges(c.id)
		c.mu.Lock()
		err := c.look(ctx)
		c.mu.Unlock()
		if err == nil { // Otherwise the next look covers the same time.
			release, next = next, release
		}
		next()
	}
	release()
}

func (c *changedKeys) look(ctx context.Context) error {
	recent, err := c.g.ChangesAfter(ctx, c.id, c.through)
	if err != nil {
		return err
	}
	c.lost = c.lost || recent.After > c.through || c.bytes > maxChangedBytes
	c.through = max(c.through, recent.Through)
	if c.lost {
		return nil
	}
	for _, change := range recent.Changes {
		for i, key := range slices.Concat(change.Deletes, change.Rows.Keys) {
			key.Str = strings.Clone(key.Str) // It would pin its whole batch.
			c.keys[key] = c.keys[key] || i < len(change.Deletes) && change.Cause != schema.Expiry
			c.bytes += schema.Row{Key: key}.Size()
		}
	}
	return nil
}

// lose makes every later take fail.
func (c *changedKeys) lose() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lost = true
}

// take returns the keys of all the changes that have been acknowledged since it was last called.
func (c *changedKeys) take(ctx context.Context) ([]schema.Key, error) {
	keys, err := c.drain(ctx)
	return slices.Collect(maps.Keys(keys)), err
}

// takeTakedowns is take without the keys that were only written, or purged once they had expired.
func (c *changedKeys) takeTakedowns(ctx context.Context) ([]schema.Key, error) {
	keys, err := c.drain(ctx)
	maps.DeleteFunc(keys, func(_ schema.Key, takenDown bool) bool { return !takenDown })
	return slices.Collect(maps.Keys(keys)), err
}

func (c *changedKeys) drain(ctx context.Context) (map[schema.Key]bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.look(ctx); err != nil {
		return nil, err
	}
	if c.lost {
		return nil, errChangesLost
	}
	keys := c.keys
	c.keys, c.bytes = map[schema.Key]bool{}, 0
	return keys, nil
}
