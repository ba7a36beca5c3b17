package milvus

import (
	"errors"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 475, for the columns of further vectors.
func TestAReplyOfSparseVectorsIsChargedAndBounded(t *testing.T) {
	f, large := &schema.Field{Type: schema.Sparse}, schema.Value{Type: schema.Sparse, Bytes: make([]byte, 1<<19)}
	var b replyBuilder
	if _, err := b.furtherVectors(t.Context(), f, []schema.Value{large, {}}); err != nil || b.charged < int64(len(large.Bytes)) {
		t.Errorf("a reply of %d bytes was charged %d: %v", len(large.Bytes), b.charged, err)
	}
	tooMany := slices.Repeat([]schema.Value{large}, read.MaxBytes/len(large.Bytes))
	if _, err := b.furtherVectors(t.Context(), f, tooMany); !errors.Is(err, read.ErrTooLarge) {
		t.Errorf("a reply over the limit gave %v", err)
	}
}
