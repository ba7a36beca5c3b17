package router

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// graph is a prototype of the other way to find the nearest regions: a beam search of a pruned
// graph of near neighbours, scored from one byte for each dimension.
type graph struct {
	codes   *Piece
	edges   [][]uint32
	entries []uint32

	visited []uint32
	search  uint32
	beam    []graphNode
	fresh   []uint32
	coded   []kernel.Coded
	scores  []float32
}

type graphNode struct {
	score    float32
	region   uint32
	expanded bool
}

func newGraph(t *Table) *graph {
	const candidates, degree, alpha = 96, 24, 1.1
	all := make([]uint32, len(t.pieces))
	for r := range all {
		all[r] = uint32(r)
	}
	g := &graph{codes: groupPiece(t.pieces, all), edges: make([][]uint32, len(all)), entries: all[:64], visited: make([]uint32, len(all))}
	inParallel(len(all), func(r int) {
		d := &descent{table: t, query: t.pieces[r].origin}
		d.scoreRegions(nil)
		for _, c := range d.nearestRegions(candidates) {
			point := t.pieces[c].origin
			direct := kernel.SquaredL2(point, d.query)
			covers := func(kept uint32) bool { return alpha*kernel.SquaredL2(point, t.pieces[kept].origin) < direct }
			if int(c) != r && len(g.edges[r]) < degree && !slices.ContainsFunc(g.edges[r], covers) {
				g.edges[r] = append(g.edges[r], c)
			}
		}
	})
	for r, edges := range slices.Clone(g.edges) {
		for _, c := range edges {
			if len(g.edges[c]) < 2*degree && !slices.Contains(g.edges[c], uint32(r)) {
				g.edges[c] = append(g.edges[c], uint32(r))
			}
		}
	}
	return g
}

func (g *graph) nearest(query []float32, n, width int, buf []uint32) []uint32 {
	g.search, g.beam = g.search+1, g.beam[:0]
	for next := g.entries; ; {
		g.visit(query, next, width)
		i := slices.IndexFunc(g.beam, func(n graphNode) bool { return !n.expanded })
		if i < 0 {
			break
		}
		g.beam[i].expanded, next = true, g.edges[g.beam[i].region]
	}
	for _, node := range g.beam[:min(n, len(g.beam))] {
		buf = append(buf, node.region)
	}
	return buf
}

func (g *graph) visit(query []float32, regions []uint32, width int) {
	const ahead = 4
	g.fresh, g.coded = g.fresh[:0], g.coded[:0]
	for _, r := range regions {
		if g.visited[r] != g.search {
			g.visited[r], g.fresh, g.coded = g.search, append(g.fresh, r), append(g.coded, g.codes.coded(int(r)))
		}
	}
	if len(g.fresh) == 0 {
		return
	}
	for range ahead {
		g.coded = append(g.coded, g.coded[len(g.coded)-1])
	}
	g.scores = extend(g.scores[:0], len(g.fresh))
	kernel.CodesL2(g.scores, query, g.coded, g.coded[ahead:])
	for i, score := range g.scores {
		if len(g.beam) < width || score < g.beam[width-1].score {
			at, _ := slices.BinarySearchFunc(g.beam, score, func(n graphNode, s float32) int { return cmp.Compare(n.score, s) })
			g.beam = slices.Insert(g.beam, at, graphNode{score: score, region: g.fresh[i]})
			g.beam = g.beam[:min(len(g.beam), width)]
		}
	}
}

// compareGraph times finding as many regions as a tag opens, and as a query may.
func compareGraph(b *testing.B, table, flat *Table, vectors matrix) {
	g := newGraph(table)
	exact := make([][]uint32, vectors.len())
	inParallel(len(exact), func(i int) {
		d := flat.beginDescent(vectors.row(i))
		defer d.end()
		exact[i] = flat.NearestRegions(vectors.row(i), 2000, nil)
		distances := map[uint32]float32{}
		for _, r := range exact[i] {
			distances[r] = kernel.SquaredL2(d.query, flat.pieces[r].origin)
		}
		slices.SortFunc(exact[i], func(a, b uint32) int { return cmp.Compare(distances[a], distances[b]) })
	})
	for _, n := range []int{14, 400} {
		run := func(name string, find func(vec []float32, n int, buf []uint32) []uint32) {
			b.Run(fmt.Sprintf("Regions/%d/%s", n, name), func(b *testing.B) {
				var got []uint32
				for i := 0; b.Loop(); i++ {
					got = find(vectors.row(i%len(exact)), n, got[:0])
				}
				found := 0
				for i, want := range exact {
					got = find(vectors.row(i), n, got[:0])
					for _, r := range want[:n/2] {
						if slices.Contains(got, r) {
							found++
						}
					}
				}
				b.ReportMetric(float64(found)/float64(len(exact)*(n/2)), "nearer-half")
			})
		}
		run("flat", flat.NearestRegions)
		run("levels", table.NearestRegions)
		for _, width := range []int{n, n + 20, n + 50} {
			run(fmt.Sprint("graph", width), func(vec []float32, n int, buf []uint32) []uint32 {
				d := table.beginDescent(vec)
				defer d.end()
				return g.nearest(d.query, n, width, buf)
			})
		}
	}
}
