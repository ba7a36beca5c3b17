package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/data/analysis"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/fieldsearch"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/postings"
)

// This file compares ways to divide postings, in one process and with no cluster.

// part is the titles of a region or a partition. It implements fieldsearch.Part.
type part struct {
	keys    []int64
	attrs   [][]byte
	visible postings.RowSet
	index   postings.Index
}

func (p *part) Visible() postings.RowSet               { return p.visible }
func (p *part) Key(row int) schema.Key                 { return schema.Key{Int: p.keys[row]} }
func (p *part) Row(row int) schema.Row                 { return schema.Row{Key: p.Key(row), Attrs: p.attrs[row]} }
func (p *part) Postings(postings.Field) postings.Index { return p.index }

// divide indexes the titles in n parts.
func divide(titles [][]byte, n int, partOf func(row uint64) int) []*part {
	parts := make([]*part, n)
	for i := range parts {
		parts[i] = new(part)
	}
	for row, attrs := range titles {
		p := parts[partOf(uint64(row))]
		if len(p.keys)%64 == 0 {
			p.visible.Words = append(p.visible.Words, 0)
		}
		p.visible.Words[len(p.keys)/64] |= 1 << (len(p.keys) % 64)
		p.keys, p.attrs = append(p.keys, int64(row)), append(p.attrs, attrs)
	}
	reader, _ := postings.Field{Analyzer: analysis.Standard}.Reader()
	for _, p := range parts {
		for p.index.End < len(p.keys) {
			p.index = p.index.Extend(reader, len(p.keys), postings.MaxRunRows, func(row int) []byte { return p.attrs[row] })
		}
	}
	return parts
}

// byPhoto clusters the photographs into about n regions. It returns how many there are, and each row's.
func (l listings) byPhoto(n int) (int, func(row uint64) int) {
	const sampleRows = 40_000
	var sample []float32
	for row := range uint64(sampleRows) {
		sample = l.photos.AppendRow(sample, row)
	}
	centroids, _ := ivf.Partition(sample, dim, ivf.Options{RowsPerCell: sampleRows / n})
	distances := make([]float32, len(centroids)/dim)
	return len(distances), func(row uint64) int {
		vector.L2.Distances(distances, l.photos.Row(row), centroids)
		return slices.Index(distances, slices.Min(distances))
	}
}

func answer(q read.Request, parts ...*part) read.Result {
	var partial read.Partial
	partial.Reset(q.Collector)
	search, _ := fieldsearch.New(&q, &partial, nil) // The analyzer is valid, and there is no meter to stop a run.
	all := make([]fieldsearch.Part, len(parts))
	for i, p := range parts {
		all[i] = p
	}
	_ = search.Run(all...)
	return partial.Result()
}

func best(f *read.FieldQuery, k int, parts ...*part) []read.Hit {
	return answer(read.Request{Source: read.Source{From: read.ByField, Field: f}, Collector: read.Collector{Limit: k}}, parts...).Hits
}

// bound returns the sum of each term's best score in a part, which is all that a summary of its terms could tell a router.
func bound(f read.FieldQuery, p *part) (sum float32) {
	terms, weights := f.Text.Terms, f.Text.Weights
	for i := range terms {
		f.Text.Terms, f.Text.Weights = terms[i:i+1], weights[i:i+1]
		for _, hit := range best(&f, 1, p) {
			sum -= hit.Distance
		}
	}
	return sum
}

// report prints what a search of some parts costs, and what share of them a router that knew the tenth best score would still ask.
func (l listings) report(layout string, parts []*part) {
	var queries []*read.FieldQuery
	var bytes int64
	asked := 0
	for n := range uint64(1000) {
		text, _ := l.query(n, *rows)
		f := &read.FieldQuery{Scoring: read.BM25, Text: read.TextQuery{Analyzer: analysis.Standard, K1: 1.2, B: 0.75}}
		_ = f.Text.SetText([]byte(text)) // It is short.
		f = f.Weigh(answer(read.CountTerms(f), parts...).Terms)
		hits := best(f, 10, parts...)
		for _, p := range parts {
			if bound(*f, p) >= -hits[len(hits)-1].Reach() {
				asked++
			}
		}
		queries = append(queries, f)
	}
	for _, p := range parts {
		bytes += p.index.Bytes()
	}
	fmt.Printf("%d parts %s: %d bytes a row; a router would ask %d%%; µs a query:", len(parts), layout, bytes/int64(*rows), 100*asked/len(queries)/len(parts))
	for range 3 {
		began := time.Now()
		for _, f := range queries {
			best(f, 10, parts...)
		}
		fmt.Print(" ", time.Since(began).Microseconds()/int64(len(queries)))
	}
	fmt.Println()
}

func (l listings) compareLayouts() {
	titles := make([][]byte, *rows)
	for n := range titles {
		titles[n] = schema.AppendAttrs(nil, []schema.Value{{Type: schema.String, Bytes: []byte(strings.Join(l.title(uint64(n)), " "))}})
	}
	for _, wanted := range []int{4, 40, 400} {
		n, regionOf := l.byPhoto(wanted)
		l.report("by photograph", divide(titles, n, regionOf))
		l.report("by key", divide(titles, n, func(row uint64) int { return schema.Key{Int: int64(row)}.Shard(n) }))
	}
}
