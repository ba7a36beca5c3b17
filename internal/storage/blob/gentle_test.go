package blob

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestGentlePartsShareTheRateOnlyIfAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		part, gently := make([]byte, gentleRate/16), Gently(t.Context())
		for ctx, want := range map[context.Context]time.Duration{WithGentleParts(gently): time.Second / 4, gently: 0, WithGentleParts(t.Context()): 0} {
			began := time.Now()
			if n, err := io.Copy(io.Discard, partBody(ctx, part, 4)); err != nil || int(n) != len(part) {
				t.Fatalf("read %d bytes of %d: %v", n, len(part), err)
			}
			if took := time.Since(began); took.Round(10*time.Millisecond) != want {
				t.Errorf("one of four parts took %v, want %v", took, want)
			}
		}
	})
}

func TestAGentleBodyIsWholeAndSpreadOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, began := bytes.Repeat([]byte("0123456789"), gentleRate/10/4), time.Now()
		if got, err := io.ReadAll(requestBody(Gently(t.Context()), data)); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("read %d bytes of %d: %v", len(got), len(data), err)
		}
		if took := time.Since(began); took.Round(10*time.Millisecond) != time.Second/4 {
			t.Errorf("a quarter of a second's bytes took %v", took)
		}
	})
}

func TestSpreadingOnlySlowsABodyOfSeveralBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			size         int
			period, want time.Duration
		}{
			{3 << 20, 500 * time.Millisecond, 500 * time.Millisecond},
			{800 << 10, 200 * time.Millisecond, 200 * time.Millisecond},
			{gentleRate / 5, 100 * time.Millisecond, 200 * time.Millisecond},
			{gentleRate / 5, 0, 200 * time.Millisecond},
			{gentleBurst, time.Second, 0},
		} {
			began := time.Now()
			n, err := io.Copy(io.Discard, requestBody(SpreadOver(Gently(t.Context()), c.period), make([]byte, c.size)))
			if took := time.Since(began); err != nil || int(n) != c.size || took.Round(20*time.Millisecond) != c.want {
				t.Errorf("%d of %d bytes spread over %v took %v, want %v: %v", n, c.size, c.period, took, c.want, err)
			}
		}
	})
}
