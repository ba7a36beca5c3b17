package operations

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// takeDownTexts fills a collection that has text and further vectors, and no dense vector to place its rows. It then deletes one
// row by a word, bans one by a phrase, and lets one expire. It returns their values and terms, and a time before they went.
func (s *site) takeDownTexts() (marks [][]byte, began time.Time) {
	ctx := s.t.Context()
	c, err := client.Create[int64](ctx, s.client, client.Spec{Name: "texts", Fields: []client.Field{
		{Name: "title", Type: client.VarChar, MaxLength: 100, Analyzer: `{"type": "english"}`},
		{Name: "words", Type: client.SparseFloatVector, BM25Of: "title"},
		{Name: "learned", Type: client.SparseFloatVector},
		{Name: "hash", Type: client.BinaryVector, Dim: 128, Nullable: true},
		{Name: "photo", Type: client.FloatVector, Dim: 4, Nullable: true},
		{Name: "ends", Type: client.Timestamptz, Nullable: true},
	}})
	s.check(err)
	var batch []client.Row[int64]
	for key := range int64(3000) {
		batch = append(batch, client.Row[int64]{Key: key, Fields: map[string]any{"title": fmt.Sprint("lamp ", key), "learned": client.Sparse{1: 1}}})
	}
	const deleted, banned, expired, kept = 0, 1, 2, 3
	var terms [][]byte
	for key, word := range []string{deleted: "ombat", banned: "arthog", expired: "easel", kept: "hippet"} {
		x := 0.137 * float32(key+1)
		title, hash, photo := "Stuffed W"+word+"s", fmt.Append(nil, "hash of the row", key), []float32{0.11, x, 0.22, 0.33}
		batch[key].Fields = map[string]any{"title": title, "learned": client.Sparse{7: x, 8: x}, "hash": hash, "photo": photo}
		if key != kept {
			learned := schema.SparseValue([]schema.SparseElement{{Index: 7, Weight: x}, {Index: 8, Weight: x}})
			marks, terms = append(marks, []byte(title), hash, codec.FloatBytes(photo), learned.Bytes), append(terms, []byte("w"+word))
		}
	}
	batch[expired].Fields["ends"] = time.Now().Add(-time.Hour)
	_, err = c.Insert(ctx, batch...)
	s.check(err)
	s.check(c.Flush(ctx))
	s.everyFieldFinds(c, deleted, banned, expired, kept)
	for _, mark := range marks {
		if len(s.holding(mark)) == 0 {
			s.t.Fatalf("the search finds no file with %q even now, so it proves nothing", mark)
		}
	}

	began = time.Now()
	_, err = c.DeleteWhere(ctx, "TEXT_MATCH(title, 'wombat')")
	s.check(err)
	_, err = c.BanWhere(ctx, "protected species", "PHRASE_MATCH(title, 'STUFFED WARTHOG')")
	s.check(err)
	s.check(c.SetProperties(ctx, map[string]string{"ttl_field": "ends"}))
	s.everyFieldFinds(c, kept)
	return append(marks, terms...), began
}

// everyFieldFinds searches for the marked rows of takeDownTexts by each field, and by all at once.
func (s *site) everyFieldFinds(c *client.Collection[int64], want ...int64) {
	s.t.Helper()
	ctx, strong := s.t.Context(), client.Options{Level: client.Strong}
	expect := func(result client.Result[int64], err error) {
		s.t.Helper()
		s.check(err)
		var got []int64
		for _, hit := range result.Hits {
			got = append(got, hit.Key)
		}
		slices.Sort(got)
		if !slices.Equal(got, want) {
			s.t.Fatalf("found the rows %v, want %v", got, want)
		}
	}
	var branches []client.Branch
	for _, target := range []client.Target{
		client.ByText("words", "stuffed"), client.BySparse("learned", client.Sparse{7: 1}),
		client.ByBits("hash", make([]byte, 16)), client.ByVector("photo", make([]float32, 4)),
	} {
		expect(c.SearchField(ctx, target, 10, strong))
		branches = append(branches, client.Branch{Target: target})
	}
	expect(c.HybridSearch(ctx, branches, client.RRF(60), 10, strong))
}
