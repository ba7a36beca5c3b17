package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// churn publishes versions that create collections, begin drops and finish them.
func churn(t *testing.T, store blob.Store, versions int) {
	t.Helper()
	l, random := NewLedger(store), rand.New(rand.NewPCG(1, 2))
	for range versions {
		_, err := l.Update(t.Context(), func(c *Catalog) error {
			switch i := random.IntN(len(c.Collections) + 5); {
			case i >= len(c.Collections):
				c.Collections = append(c.Collections, &Collection{ID: ID(c.Version), Name: fmt.Sprint("c", c.Version), Shards: make([]Shard, 1)})
			case c.Collections[i].Dropping():
				c.Collections = slices.Delete(c.Collections, i, i+1)
			default:
				c.Collections[i].MarkDropped(hlc.Timestamp(c.Version))
			}
			return nil
		})
		must(t, err)
	}
}

func object(folder string, n int) string { return fmt.Sprintf("catalog/%s/%020d", folder, n) }

// hookedStore calls after once each change has been made, and returns its error.
type hookedStore struct {
	blob.Store
	after func(name string) error
}

func (s hookedStore) Put(ctx context.Context, name string, data []byte) error {
	return errors.Join(s.Store.Put(ctx, name, data), s.after(name))
}

func (s hookedStore) Delete(ctx context.Context, name string) error {
	return errors.Join(s.Store.Delete(ctx, name), s.after(name))
}

func TestPruningKeepsHistoryAndNoncesWhereverItStops(t *testing.T) {
	const versions = 2*PruneBlock + 10
	ctx, store := t.Context(), blob.NewMemory()
	churn(t, store, versions)
	must(t, errors.Join(store.Delete(ctx, object("records", 70)), store.Delete(ctx, object("spares", 70))))
	remembered := func() (all []any) {
		history, err := new(History).Through(ctx, store, versions)
		must(t, err)
		for version := range uint64(versions) {
			nonce, err := NewLedger(store).Nonce(ctx, version+1)
			if err != nil || (nonce == 0) != (version+1 == 70) {
				t.Fatalf("version %d has the nonce %d: %v", version+1, nonce, err)
			}
			all = append(all, nonce)
		}
		return append(all, history)
	}
	want, errCrash, deletes := remembered(), errors.New("crash"), 0
	crashing := hookedStore{store, func(name string) error {
		deletes++
		if strings.Contains(name, "summaries") || strings.Contains(name, "pruned") || deletes%40 == 0 {
			return errCrash
		}
		return nil
	}}
	for err := errCrash; err != nil; {
		if err = NewLedger(crashing).Prune(ctx, versions); err != nil && !errors.Is(err, errCrash) {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(remembered(), want) {
			t.Fatal("pruning has changed the history or a nonce")
		}
	}
	for folder, most := range map[string]int{"catalog/records/": 11, "catalog/spares/": 1} {
		if left, _ := store.List(ctx, folder); len(left) != most {
			t.Errorf("%s has %d objects, want %d", folder, len(left), most)
		}
	}
	must(t, errors.Join(store.Delete(ctx, object("summaries/records", 1)), store.Delete(ctx, object("summaries/records", 2))))
	if !reflect.DeepEqual(remembered(), want) {
		t.Error("the summaries have no spares")
	}
}

func TestAPrunedCatalogSurvivesTheLossOfItsNewestRecord(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	churn(t, store, PruneBlock)
	must(t, NewLedger(store).Prune(ctx, 1000))
	must(t, store.Delete(ctx, object("records", PruneBlock)))
	if c, err := NewLedger(store).Latest(ctx); err != nil || c.Version != PruneBlock {
		t.Errorf("%+v, %v", c, err)
	}
}

// A writer that sleeps through pruning cannot tell whether it won its number. It must neither claim success nor make its edit again.
func TestAWriterThatSleepsThroughPruning(t *testing.T) {
	for _, afterItsWrite := range []bool{false, true} {
		ctx, store, edits := t.Context(), blob.NewMemory(), 0
		overtake := func() {
			churn(t, store, PruneBlock)
			must(t, NewLedger(store).Prune(ctx, PruneBlock))
		}
		sleeper := NewLedger(hookedStore{store, func(name string) error {
			if afterItsWrite && name == object("records", 1) {
				overtake()
			}
			return nil
		}})
		_, err := sleeper.Update(ctx, func(c *Catalog) error {
			edits++
			c.NextAutoID++
			if !afterItsWrite && edits == 1 {
				overtake()
			}
			return nil
		})
		c, readErr := NewLedger(store).Latest(ctx)
		must(t, readErr)
		if failure.CodeOf(err) != failure.Unknown || edits != 1 || c.Version < PruneBlock || (c.NextAutoID == 1) != afterItsWrite {
			t.Errorf("asleep after its write: %v; it made %d edits and got %v; the catalog is %+v", afterItsWrite, edits, err, c)
		}
	}
}

// Bug 297.
func TestThePrunedCatalogLevelsOff(t *testing.T) {
	longTest(t)
	ctx, store := t.Context(), blob.NewMemory()
	after := func(blocks int) (objects int, bytes int64) {
		for range blocks {
			churn(t, store, PruneBlock)
			past := pastOf(t, store)
			must(t, errors.Join(NewLedger(store).Prune(ctx, past.Version), NewLedger(store).Expire(ctx, past)))
		}
		for _, folder := range []string{summaryFolder, archiveFolder} {
			listed, err := store.List(ctx, folder)
			must(t, err)
			for _, object := range listed {
				objects, bytes = objects+1, bytes+object.Size
			}
		}
		return objects, bytes
	}
	earlyObjects, earlyBytes := after(archivedNonces / PruneBlock)
	objects, bytes := after(10)
	if objects > earlyObjects || bytes > earlyBytes*102/100 {
		t.Errorf("the summaries grew from %d objects and %d bytes to %d and %d", earlyObjects, earlyBytes, objects, bytes)
	}
}
