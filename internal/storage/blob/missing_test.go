package blob

import "testing"

func TestLedgerFindsItsEndWhicheverRecordIsMissing(t *testing.T) {
	const last = 9
	for lost := uint64(1); lost <= last; lost++ {
		ctx, store := t.Context(), NewMemory()
		writer, follower, rival := NewLedger(store, "v/"), NewLedger(store, "v/"), NewLedger(store, "v/")
		publishThrough(t, writer, lost-1)
		for _, l := range []*Ledger{follower, rival} {
			_, _, err := l.Latest(ctx)
			must(t, err)
		}
		publishThrough(t, writer, last)
		must(t, writer.Duplicate(ctx))
		must(t, store.Delete(ctx, writer.record(lost)))

		wantLatest(t, NewLedger(store, "v/"), last)
		wantError(t, rival.Publish(ctx, lost, []byte("a rival's")), ErrExists)
		for range verifyEvery {
			_, _, err := follower.Latest(ctx)
			must(t, err)
		}
		wantLatest(t, follower, last)
		wantLatest(t, rival, last)
		publishThrough(t, rival, last+1)
	}
}

func TestLedgerWithAMissingRecordAndADamagedSpareDoesNotGoBack(t *testing.T) {
	ctx, store := t.Context(), NewMemory()
	l := NewLedger(store, "v/")
	publishThrough(t, l, 2)
	must(t, store.Put(ctx, l.spare(3), []byte("damaged")))
	_, _, err := NewLedger(store, "v/").Latest(ctx)
	wantError(t, err, ErrDamaged)
}

func TestLedgerNoticesThatItsStoreWasRolledBack(t *testing.T) {
	ctx, current, old := t.Context(), NewMemory(), NewMemory()
	publishThrough(t, NewLedger(old, "v/"), 2)
	mount := &mountPoint{Store: current}
	l := NewLedger(mount, "v/")
	publishThrough(t, l, 5)

	mount.Store = old
	wantError(t, l.Prune(ctx, 5), ErrRolledBack)
	wantError(t, l.Publish(ctx, 6, recordOf(6)), ErrRolledBack)
	var err error
	for range verifyEvery {
		_, _, err = l.Latest(ctx)
	}
	wantError(t, err, ErrRolledBack)

	mount.Store = current
	publishThrough(t, l, 6)
}
