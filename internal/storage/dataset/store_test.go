package dataset

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
)

func TestFoldersInAStore(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	for _, name := range []string{
		"a/part-10.parquet", "a/part-2.parquet", "a/_SUCCESS", "a/_temporary/part-3.parquet",
		"delta/part-1.parquet", "delta/_delta_log/0.json", "mixed/a.parquet", "mixed/b.csv", "hive/category=shoes/a.parquet",
	} {
		if err := store.Put(ctx, StoreFolder+name, []byte{1}); err != nil {
			t.Fatal(err)
		}
	}
	want := []blob.Object{{Name: "imports/a/part-2.parquet", Size: 1}, {Name: "imports/a/part-10.parquet", Size: 1}}
	if got, err := FindStored(ctx, store, []string{"imports/a/"}); err != nil || !slices.Equal(got, want) {
		t.Errorf("the files are %v, with the error %v", got, err)
	}
	for _, path := range []string{"imports/delta/", "imports/mixed/", "imports/hive/", "imports/none/", "imports/a/../../bans/", "importsx/"} {
		if got, err := FindStored(ctx, store, []string{path}); !errors.Is(err, failure.Invalid) {
			t.Errorf("%s gave %v, with the error %v", path, got, err)
		}
	}
}

type unreadableStore struct{ blob.Store }

var errStoreDown = errors.New("the store is down")

func (unreadableStore) ReadAt(context.Context, string, []byte, int64) error { return errStoreDown }

func TestAStoreThatIsDownIsNoFaultOfTheFile(t *testing.T) {
	err := WithStored(t.Context(), unreadableStore{}, blob.Object{Name: "imports/a.parquet", Size: 100}, func(*parquetio.File) error { return nil })
	if !errors.Is(err, errStoreDown) || errors.Is(err, failure.Invalid) {
		t.Errorf("the error is %v", err)
	}
}

func TestAnObjectLargerThanTheCacheReadsBack(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	data, store, random := make([]byte, (readBlocks+8)*readBlockBytes+17), blob.NewMemory(), rand.New(source)
	source.Read(data)
	if err := store.Put(t.Context(), "a", data); err != nil {
		t.Fatal(err)
	}
	r, got := &objectReader{ctx: t.Context(), store: store, object: blob.Object{Name: "a", Size: int64(len(data))}}, make([]byte, readBlockBytes/3)
	for range 400 {
		at := min(random.IntN(len(data)), len(data)-len(got))
		if _, err := r.ReadAt(got, int64(at)); err != nil || !bytes.Equal(got, data[at:][:len(got)]) || len(r.blocks) > readBlocks {
			t.Fatalf("a read at %d is wrong, with %d blocks and the error %v", at, len(r.blocks), err)
		}
	}
}
