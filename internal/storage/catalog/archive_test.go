package catalog

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// pastOf describes the newest catalog. As in churn, a version is also a time.
func pastOf(t *testing.T, store blob.Store) Past {
	c, err := NewLedger(store).Latest(t.Context())
	must(t, err)
	return Past{Version: c.Version, Time: hlc.Timestamp(c.Version), Had: func(id ID) bool { return c.Get(id) != nil }}
}

func TestExpiryOfFewDropsForgetsNothingWhereverItStops(t *testing.T) {
	const versions = 4*PruneBlock + 10
	ctx, store := t.Context(), blob.NewMemory()
	churn(t, store, versions)
	must(t, errors.Join(store.Delete(ctx, object("records", 70)), store.Delete(ctx, object("spares", 70))))
	must(t, NewLedger(store).Prune(ctx, versions))
	remembered := func() (all []any) {
		history, err := new(History).Through(ctx, store, versions)
		must(t, err)
		for version := uint64(7); version < versions; version += 7 {
			nonce, err := NewLedger(store).Nonce(ctx, version)
			must(t, err)
			all = append(all, nonce)
		}
		return append(all, history)
	}
	want := remembered()
	checking := hookedStore{store, func(name string) error {
		if !reflect.DeepEqual(remembered(), want) {
			t.Errorf("the history or a nonce changed along with %s", name)
		}
		return nil
	}}
	must(t, NewLedger(checking).Expire(ctx, pastOf(t, store)))
	if left, _ := store.List(ctx, summaryFolder); len(left) != 2 {
		t.Errorf("the summaries are %v, want only the newest and its spare", left)
	}
}

func longTest(t *testing.T) {
	if testing.Short() {
		t.Skip("it publishes thousands of versions")
	}
	t.Parallel()
}

func TestExpirySaysWhatItHasForgotten(t *testing.T) {
	longTest(t)
	ctx, store := t.Context(), blob.NewMemory()
	l := NewLedger(store)
	churn(t, store, archivedNonces+2*PruneBlock)
	past := pastOf(t, store)
	churn(t, store, 3*PruneBlock)
	newest := pastOf(t, store).Version
	var history History
	all, err := history.Through(ctx, store, newest)
	must(t, errors.Join(err, l.Prune(ctx, newest), l.Expire(ctx, past)))

	for _, h := range []*History{&history, {}} {
		kept, err := h.Through(ctx, store, newest)
		must(t, err)
		if len(kept) < archivedOutlines || len(kept) > archivedOutlines+2*PruneBlock {
			t.Errorf("%d of %d collections are kept", len(kept), len(all))
		}
		for _, def := range all {
			mayGo := def.DroppedAt() != 0 && def.DroppedAt() <= min(h.Forgotten(), past.Time)
			if !mayGo && !slices.ContainsFunc(kept, func(other *Collection) bool { return reflect.DeepEqual(def, other) }) {
				t.Fatalf("%+v is missing, though only drops up to %d are forgotten", def, h.Forgotten())
			}
		}
	}
	if _, err := l.Nonce(ctx, 2*PruneBlock-1); !errors.Is(err, ErrForgotten) {
		t.Errorf("a forgotten nonce gave %v", err)
	}
	if nonce, err := l.Nonce(ctx, 2*PruneBlock); nonce == 0 || err != nil {
		t.Errorf("the oldest nonce in the archive is %d: %v", nonce, err)
	}
}
