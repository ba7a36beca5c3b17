package blob

import (
	"context"
	"testing"
)

// overwriting ignores If-None-Match, as some S3 servers do.
type overwriting struct{ Store }

func (o overwriting) Put(ctx context.Context, name string, data []byte) error {
	_ = o.Store.Put(ctx, name, data)
	return nil
}

func TestVerifyTellsAStoreThatOverwrites(t *testing.T) {
	if err := Verify(t.Context(), NewMemory(), 20); err != nil {
		t.Error(err)
	}
	if Verify(t.Context(), overwriting{NewMemory()}, 20) == nil {
		t.Error("every racer won, and nothing was said")
	}
}
