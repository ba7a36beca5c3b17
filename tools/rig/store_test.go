//go:build linux

package main

import (
	"bytes"
	"errors"
	"io"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestTheStoreServesTidewatersClient(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "node")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "unchecked")
	server := httptest.NewServer(newStore(io.Discard))
	defer server.Close()
	store, err := blob.Open("s3://bucket?endpoint=" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	large := make([]byte, 40<<20) // It is sent in parts.
	for i := range large {
		large[i] = byte(i % 251)
	}
	for name, data := range map[string][]byte{"a/large": large, "a/small": large[:100], "b/other": large[:1]} {
		if err := store.Put(ctx, name, data); err != nil {
			t.Fatal(err)
		}
		if err := store.Put(ctx, name, data[1:]); !errors.Is(err, blob.ErrExists) {
			t.Errorf("a second put of %s: %v", name, err)
		}
		if got, err := store.Get(ctx, name); err != nil || !bytes.Equal(got, data) {
			t.Errorf("%s has %d bytes of %d: %v", name, len(got), len(data), err)
		}
	}
	part := make([]byte, 10)
	if err := store.ReadAt(ctx, "a/small", part, 90); err != nil || !bytes.Equal(part, large[90:100]) {
		t.Errorf("the last bytes are %v: %v", part, err)
	}
	if store.ReadAt(ctx, "a/small", part, 95) == nil {
		t.Error("a read past the end succeeded")
	}
	if err := store.Delete(ctx, "a/large"); err != nil {
		t.Fatal(err)
	}
	if _, err := store.Get(ctx, "a/large"); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("a deleted object: %v", err)
	}
	if got, err := store.List(ctx, "a/"); err != nil || !slices.Equal(got, []blob.Object{{Name: "a/small", Size: 100}}) {
		t.Errorf("listed %v: %v", got, err)
	}
}

func TestALargeRequestMovesAsItsPartsWould(t *testing.T) {
	c := conditions{BytesPerSecond: 1e6, PartBytes: 1e6}
	for size, want := range map[int]time.Duration{5e5: time.Second / 2, 1e6: time.Second, 8e6: time.Second, 16e6: 2 * time.Second} {
		if got := c.moveTime(size); got != want {
			t.Errorf("%d bytes take %v, want %v", size, got, want)
		}
	}
}

func TestLargeUploadsShareTheirLimit(t *testing.T) {
	s, now := newStore(io.Discard), time.Unix(1000, 0)
	s.set(conditions{Least: 30 * time.Millisecond, Most: 30 * time.Millisecond, BytesPerSecond: 10e6, UploadBytesPerSecond: 1e6})
	for i, c := range []struct {
		size int
		want time.Duration
	}{{1e6, time.Second}, {1e5, 40 * time.Millisecond}, {1e6, 2 * time.Second}} {
		if due, _ := s.admit(now, c.size); due.Sub(now) != c.want {
			t.Errorf("request %d takes %v, want %v", i, due.Sub(now), c.want)
		}
	}
}
