package model_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// Sellers list, edit and take down their own rows, and search for each by every kind of field, while nodes are killed in turn.
func TestEveryBranchIsFreshUnderCrashes(t *testing.T) {
	const stepsPerFault = 16
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 3, Index: 1, Env: []string{"TIDEWATER_SEAL=60,50ms"}})
	fields := []client.Field{
		{Name: "title", Type: client.VarChar, MaxLength: 64, Analyzer: `{"type": "english"}`},
		{Name: "words", Type: client.SparseFloatVector, BM25Of: "title"},
		{Name: "learned", Type: client.SparseFloatVector},
		{Name: "hash", Type: client.BinaryVector, Dim: 32, Metric: client.Jaccard},
		{Name: "meaning", Type: client.Float16Vector, Dim: 2, Nullable: true},
	}
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	var sellers sync.WaitGroup
	defer sellers.Wait()
	defer stop()
	var steps, serial atomic.Int64
	for i := range 4 {
		// The collection that has no dense vector in every row places its rows by key.
		spec := []client.Spec{{Name: "by_photo", Dim: 2, Shards: 2, Fields: fields}, {Name: "by_key", Shards: 2, Fields: fields}}[i%2]
		s := textSeller{ctx: ctx, Collection: open[int64](t, nodes, spec), hasVector: spec.Dim > 0, serial: &serial}
		sellers.Go(func() {
			for ctx.Err() == nil {
				if err := s.sell(int(steps.Add(1))); err != nil && ctx.Err() == nil {
					t.Errorf("%s: %v", spec.Name, err)
					stop()
				}
			}
		})
	}
	awaitSteps := func() {
		for before := steps.Load(); steps.Load() < before+stepsPerFault; {
			must(t, wait.Sleep(ctx, time.Millisecond))
		}
	}
	awaitSteps()
	for _, victim := range []*local.Node{nodes.WithRole("query")[0], nodes.WithRole("stream")[0], nodes.WithRole("query")[1]} {
		victim.Kill()
		awaitSteps()
		must(t, nodes.Launch(victim))
		awaitReady(t, nodes)
	}
	awaitSteps()
	requireNoDuplicates(t, nodes.WithRole("gateway")...)
}

type textSeller struct {
	*client.Collection[int64]
	ctx       context.Context
	hasVector bool
	serial    *atomic.Int64 // gives keys, and the marks that tell versions apart
}

// listing returns a row whose every field has a mark that no other row's has, and a search of each field for that mark.
func (s textSeller) listing(key int64) (client.Row[int64], []client.Branch) {
	mark := uint32(s.serial.Add(1))
	word, learned := fmt.Sprint("model", mark), client.Sparse{mark: 1}
	hash, meaning := binary.LittleEndian.AppendUint32(nil, mark), []float32{float32(mark % 1024), float32(mark / 1024)}
	row := client.Row[int64]{Key: key, Fields: map[string]any{"title": "Bikes: " + word, "learned": learned, "hash": hash, "meaning": meaning}}
	if s.hasVector {
		row.Vector = meaning
	}
	return row, []client.Branch{
		{Target: client.ByText("words", "a bike "+word)}, {Target: client.BySparse("learned", learned)}, {Target: client.ByBits("hash", hash)},
		{Target: client.ByVector("meaning", meaning)}, {Target: client.ByText("words", "bike"), Filter: `phrase_match(title, "bike ` + word + `")`},
	}
}

// sell lists a row and edits it. It then deletes it, bans it or leaves it.
func (s textSeller) sell(step int) error {
	key := s.serial.Add(1)
	first, firstMarks := s.listing(key)
	second, secondMarks := s.listing(key)
	second.Vector = nil
	persist(s.ctx, func() (any, error) { return s.Insert(s.ctx, first) })
	if err := s.expect(client.Strong, firstMarks, key, &first); err != nil {
		return fmt.Errorf("after its insert: %w", err)
	}
	persist(s.ctx, func() (any, error) { return s.Edit(s.ctx, client.EditOptions{}, second) })
	if err := errors.Join(s.expect(client.Session, secondMarks, key, &second), s.expect(client.Session, []client.Branch{firstMarks[1], firstMarks[4]}, key, nil)); err != nil {
		return fmt.Errorf("after its edit: %w", err)
	}
	if step%4 == 0 {
		persist(s.ctx, func() (any, error) { return nil, s.Flush(s.ctx) })
	}
	switch step % 3 {
	case 0:
		return s.expect(client.Strong, secondMarks, key, &second)
	case 1:
		persist(s.ctx, func() (any, error) { return s.Delete(s.ctx, key) })
	default:
		persist(s.ctx, func() (any, error) { return s.Ban(s.ctx, "counterfeit", key) })
	}
	return s.expect(client.Bounded, secondMarks, key, nil)
}

// expect makes a hybrid search. The wanted row must come first in every branch or, if that is nil, no branch may find the key.
func (s textSeller) expect(level client.Level, branches []client.Branch, key int64, want *client.Row[int64]) error {
	hits := persist(s.ctx, func() (client.Result[int64], error) {
		return s.HybridSearch(s.ctx, branches, client.RRF(1), 20, client.Options{Level: level, Fields: []string{"*"}})
	}).Hits
	if want == nil && slices.ContainsFunc(hits, func(hit client.Hit[int64]) bool { return hit.Key == key }) {
		return fmt.Errorf("row %d is still found: %v", key, hits)
	}
	if want != nil && (len(hits) == 0 || hits[0].Key != key || hits[0].Score != float32(len(branches))/2 || !reflect.DeepEqual(hits[0].Fields, want.Fields)) {
		return fmt.Errorf("row %v is not first in every branch: %v", *want, hits)
	}
	return nil
}

// persist repeats a call until it succeeds, or ctx ends.
func persist[T any](ctx context.Context, call func() (T, error)) T {
	for {
		result, err := call()
		if err == nil || wait.Sleep(ctx, 10*time.Millisecond) != nil {
			return result
		}
	}
}
