package milvus

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestATTLIsDescribedUntilItHasEnded(t *testing.T) {
	for _, ending := range []catalog.TTL{{Seconds: 4}, {Field: "ends"}} {
		for _, next := range []catalog.TTL{{}, {Seconds: 86400}, {Field: "closes"}} {
			c := &collection{Collection: &catalog.Collection{EndingTTL: ending}, declared: &schemapb.CollectionSchema{}}
			declareTTL(c.declared, next)
			described, _ := ttlIn(c.withTTLInForce().declared.Properties)
			if kept, _ := ttlIn(c.declared.Properties); described != ending || kept != next {
				t.Errorf("from %v to %v: %v is described, and %v is kept", ending, next, described, kept)
			}
		}
	}
}
