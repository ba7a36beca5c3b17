// Package standby keeps a second object store current, and turns it into one that a new cluster can start on.
//
// Objects never change, so a copy only adds and deletes them. The catalog and the views are staged under the folder standby/,
// where no node reads them. Each round of copying ends by publishing a Checkpoint, and deletes nothing until it has.
//
// Invariant: the standby has every object that its newest checkpoint's catalog and views depend on.
package standby

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	checkpointFolder, stagingFolder = "standby/checkpoints/", "standby/staged/"
	// Marker is the object that keeps a node from founding a cluster on a standby that has not been promoted.
	Marker = "catalog/standby"
	// requestsAtOnce hides a store's latency. Each may hold a whole file in memory.
	requestsAtOnce = 32
)

// ErrPromoted means that a store is no longer a standby.
var ErrPromoted = errors.New("the standby has been promoted")

// Checkpoint is one complete copy.
type Checkpoint struct {
	Cluster string
	From    string    // the primary's store
	Copier  uint64    // a random number, which tells two copiers apart
	Began   time.Time // the copy has all that had been sealed by then
	// Collections are those of the catalog, and Staged names the records of that and of their views.
	Collections []Collection
	Staged      []string
	// Promoted, unless zero, is when the store was promoted. No checkpoint follows this one.
	Promoted hlc.Timestamp `json:",omitempty"`
}

// Collection says how much of a collection a Checkpoint has.
type Collection struct {
	ID       catalog.ID
	Name     string
	Frontier hlc.Timestamp // it has every write up to this time, and none after
}

// checkpoints is a standby's ledger of them. Publishing one is a compare-and-swap, which is how a promotion stops a copier.
type checkpoints struct{ *blob.Ledger }

func checkpointsOf(store blob.Store) checkpoints {
	return checkpoints{blob.NewLedger(store, checkpointFolder)}
}

// latest returns the newest checkpoint and its number, which is zero if there is none.
func (l checkpoints) latest(ctx context.Context) (n uint64, c Checkpoint, err error) {
	n, data, err := l.Latest(ctx)
	if err == nil && n > 0 {
		err = json.Unmarshal(data, &c)
	}
	if err != nil {
		return 0, c, fmt.Errorf("cannot read the standby's checkpoint: %w", err)
	}
	return n, c, nil
}

func (l checkpoints) publish(ctx context.Context, n uint64, c Checkpoint) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return l.Publish(ctx, n, data)
}

// Latest returns what a promotion of a standby would start from.
func Latest(ctx context.Context, store blob.Store) (Checkpoint, error) {
	n, c, err := checkpointsOf(store).latest(ctx)
	if err == nil && n == 0 {
		err = errors.New("this store is no standby, or its first copy has not been completed")
	}
	return c, err
}

// putOnce stores an object unless it is there.
func putOnce(ctx context.Context, store blob.Store, name string, data []byte) error {
	if err := store.Put(ctx, name, data); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}
