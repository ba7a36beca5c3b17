package meta

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestAStrayNodesGenerationSupersedesNothing(t *testing.T) {
	ctx := t.Context()
	s := &Server{ServerConfig: ServerConfig{Members: []string{"a:1", "b:1"}}, generations: blob.NewLedger(blob.NewMemory(), generationsFolder)}
	for i, step := range []struct {
		founder string
		own     uint64
	}{{"stray:1", 0}, {"a:1", 2}, {"stray:1", 2}, {"stray:1", 2}, {"b:1", 5}} {
		generation := uint64(i + 1)
		if err := s.generations.Publish(ctx, generation, []byte(newToken(generation, step.founder))); err != nil {
			t.Fatal(err)
		}
		last, own, err := newestOwn(ctx, s.generations, s.Members)
		if err != nil || last != generation || own != step.own || s.superseded(ctx, 2) != (step.own > 2) {
			t.Errorf("after generation %d: last %d, own %d, %v; want own %d", generation, last, own, err, step.own)
		}
	}
}
