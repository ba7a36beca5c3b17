package planner_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/placement"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// census follows where each row is, as the query nodes would.
type census struct {
	frontier hlc.Timestamp
	homes    []schema.Tag // by key, which is never used again; zero before it is sealed
	deleted  []bool
	dead     map[view.RegionID]int
	loaded   map[view.RegionID]bool
}

// host answers for a query node.
func (s *study) host(kind transport.Kind, share *view.View) (prepared protocol.Prepared) {
	c := &s.census
	if kind == protocol.KindPreload {
		for _, r := range share.Regions {
			if c.loaded[r.ID] {
				s.tally.moved += r.Rows
			}
		}
		return prepared
	}
	c.homes = append(c.homes, make([]schema.Tag, int(s.next)-len(c.homes))...)
	c.deleted = append(c.deleted, make([]bool, int(s.next)-len(c.deleted))...)
	for _, d := range share.DeltasAfter(c.frontier) {
		s.countDelta(must(segment.ReadShare(s.Context(), s.store, d.File, func(view.RegionID) bool { return true })))
		c.frontier, s.tally.deltas = d.Through, max(s.tally.deltas, len(share.Deltas))
	}
	for _, r := range share.Regions {
		if !c.loaded[r.ID] {
			c.loaded[r.ID] = true
			s.check(must(segment.OpenBase(s.Context(), s.store, r.File)).Blocks(s.Context(), func(b *segment.Block) error { return c.add(r.ID, b) }))
		}
		prepared.Regions = append(prepared.Regions, protocol.RegionState{ID: r.ID, Live: r.Rows + r.Added - c.dead[r.ID], Dead: c.dead[r.ID]})
	}
	return prepared
}

func (s *study) countDelta(delta *segment.Share) {
	c, dead, stored := &s.census, 0, 0
	for _, r := range s.planner.View().Regions {
		dead, stored = dead+c.dead[r.ID], stored+r.Rows+r.Added
	}
	s.tally.dead = max(s.tally.dead, float64(dead)/float64(max(stored-dead, 1)))
	for _, batch := range delta.Changed {
		for _, changed := range batch {
			if home := c.homes[changed.Key.Int]; home.Region != 0 {
				c.deleted[changed.Key.Int] = true
				c.dead[view.RegionID(home.Region)]++
			}
		}
	}
	for _, section := range delta.Sections {
		s.check(c.add(section.Region, &section.Block))
	}
}

func (c *census) add(id view.RegionID, b *segment.Block) error {
	for i, key := range b.Keys {
		if c.homes[key.Int] = (schema.Tag{Region: uint32(id), Cell: b.Cells[i]}); c.deleted[key.Int] {
			c.dead[id]++
		}
	}
	return nil
}

const studyQueries, studyK = 1000, 10

// queries returns the rows that would come next. The workload's own queries are
// so skewed that a thousand of them give recall only to within 0.01.
func (s *study) queries() (queries [][]float32) {
	for i := range uint64(studyQueries) {
		queries = append(queries, s.source.Row(uint64(s.next)+i))
	}
	return queries
}

// liveRows reads the sealed side back.
func (s *study) liveRows() (rows schema.Rows) {
	v := s.planner.View()
	rows.Vectors = make([]float32, 0, len(s.alive)*studyDim)
	for _, h := range must(segment.Replay(s.Context(), s.store, v.Regions, v)) {
		rows.Keys, rows.Vectors = append(rows.Keys, h.Keys...), append(rows.Vectors, h.Vectors...)
	}
	if rows.Len() != len(s.alive) {
		s.Fatalf("%d rows are sealed, and %d are live", rows.Len(), len(s.alive))
	}
	return rows
}

// nearest returns the positions of each query's true neighbours among vectors.
func nearest(queries [][]float32, vectors []float32) [][]int {
	type hit struct {
		row      int
		distance float32
	}
	const block = 512 // rows that stay in cache while several queries pass
	truth := make([][]int, len(queries))
	var searches sync.WaitGroup
	for first := 0; first < len(queries); first += 50 {
		searches.Go(func() {
			best, distances := make([][]hit, min(50, len(queries)-first)), make([]float32, block)
			for row := 0; row*studyDim < len(vectors); row += block {
				rows := vectors[row*studyDim : min(len(vectors), (row+block)*studyDim)]
				for q := range best {
					vector.L2.Distances(distances[:len(rows)/studyDim], queries[first+q], rows)
					for i, d := range distances[:len(rows)/studyDim] {
						if len(best[q]) < studyK || d < best[q][studyK-1].distance {
							best[q] = append(best[q][:min(len(best[q]), studyK-1)], hit{row + i, d})
							slices.SortFunc(best[q], func(a, b hit) int { return cmp.Compare(a.distance, b.distance) })
						}
					}
				}
			}
			for q, hits := range best {
				for _, h := range hits {
					truth[first+q] = append(truth[first+q], h.row)
				}
			}
		})
	}
	searches.Wait()
	return truth
}

// recall returns the share of true neighbours that lie in the probed cells, and
// the live rows in those cells, for each of some multiples of the effort.
func (s *study) recall(table *ivf.Table, rows schema.Rows, cellOf func(row int) ivf.Probe) (text string) {
	sizes, queries := map[ivf.Probe]int{}, s.queries()
	for row := range rows.Len() {
		sizes[cellOf(row)]++
	}
	truth := nearest(queries, rows.Vectors)
	for _, effort := range []float64{*studyEffort, *studyEffort * 1.5} {
		found, scanned := 0, 0
		for q, query := range queries {
			probed := map[ivf.Probe]bool{}
			for _, p := range table.Route(query, effort, nil) {
				p.Distance = 0
				probed[p], scanned = true, scanned+sizes[p]
			}
			for _, row := range truth[q] {
				if probed[cellOf(row)] {
					found++
				}
			}
		}
		text += fmt.Sprintf("recall %.3f scanning %d; ", float64(found)/studyQueries/studyK, scanned/studyQueries)
	}
	return text + fmt.Sprintf("%d cells, fullest %d", table.Cells(), slices.Max(slices.Collect(maps.Values(sizes))))
}

func (s *study) atlas() *cellmap.Atlas {
	return must(cellmap.NewCache(s.store).Open(s.Context(), s.planner.View().Regions, studyDim, vector.L2))
}

func (s *study) report(when string) {
	for s.census.frontier != s.planner.View().Frontier {
		s.run(10 * time.Millisecond)
	}
	a, rows, t := s.atlas(), s.liveRows(), s.tally
	fmt.Printf("%s: %d rows in %d regions; %s\n", when, rows.Len(), len(a.Regions), s.recall(a.Table, rows, func(row int) ivf.Probe {
		p, _ := a.Find(s.census.homes[rows.Keys[row].Int])
		return p
	}))
	stored := int64(0)
	for _, object := range must(s.store.List(s.Context(), "collections/")) {
		stored += object.Size
	}
	const rowBytes = 4*studyDim + 8
	n := float64(cmp.Or(t.inserted, rows.Len()))
	fmt.Printf("    a row: written %.1fx, rewritten %.1f, evicted %.2f, moved %.2f, jobs %.0f µs, planner %.1f µs; stored %.1fx; peaks: dead %.2f, deltas %d\n",
		float64(s.store.written)/rowBytes/n, float64(t.rewritten)/n, float64(t.evicted)/n, float64(t.moved)/n, float64(t.cpu.Microseconds())/n,
		float64(t.planning.Microseconds())/n, float64(stored)/rowBytes/float64(rows.Len()), t.dead, t.deltas)
	s.tally, s.store.written = tally{}, 0
}

// reportAfresh measures two standards: the same cells grouped into regions all
// at once, and the same rows clustered all at once.
func (s *study) reportAfresh() {
	rows := s.liveRows()
	var centres []float32
	firstCell := map[uint32]uint32{}
	for _, r := range s.planner.View().Regions {
		firstCell[uint32(r.ID)] = uint32(len(centres) / studyDim)
		centres = append(centres, must(segment.OpenBase(s.Context(), s.store, r.File)).Centres...)
	}
	cells := make([]uint32, rows.Len())
	for row, key := range rows.Keys {
		cells[row] = firstCell[s.census.homes[key.Int].Region] + s.census.homes[key.Int].Cell
	}
	fmt.Println("regrouped:", s.recallRegrouped(rows, centres, cells))
	centres, cells = ivf.Partition(rows.Vectors, studyDim, ivf.Options{RowsPerCell: cellRows()})
	fmt.Println("afresh:", s.recallRegrouped(rows, centres, cells))
}

func (s *study) recallRegrouped(rows schema.Rows, centres []float32, cells []uint32) string {
	grouped, probes := make([][]float32, len(s.planner.View().Regions)), make([]ivf.Probe, len(centres)/studyDim)
	for cell, group := range ivf.Group(centres, studyDim, nil, len(grouped)) {
		probes[cell] = ivf.Probe{Region: group, Cell: uint32(len(grouped[group]) / studyDim)}
		grouped[group] = append(grouped[group], centres[cell*studyDim:][:studyDim]...)
	}
	var pieces []*ivf.RegionCentroids
	for _, centres := range grouped {
		pieces = append(pieces, ivf.NewRegionCentroids(studyDim, centres))
	}
	return s.recall(ivf.NewTable(vector.L2, pieces), rows, func(row int) ivf.Probe { return probes[cells[row]] })
}

// reportFanOut measures the machines that a query must visit, with the owners as
// they have grown up, and on other numbers of machines.
func (s *study) reportFanOut() {
	regions := s.planner.View().Regions
	fmt.Printf("%d machines, as grown: %s\n", *studyHosts, s.fanOut(regions))
	for _, n := range []int{3, 16, 100, 600} {
		if n < len(regions)/2 {
			fmt.Printf("%d machines, placed at once: %s\n", n, s.fanOut(place(regions, machines("query", n))))
		}
	}
}

func place(regions []view.Region, nodes []transport.Addr) []view.Region {
	placed := make([]placement.Region, len(regions))
	for i, r := range regions {
		placed[i] = placement.Region{Rows: r.Rows + r.Added, Sketch: r.Sketch, Copies: 2}
	}
	sized := make([]placement.Node, len(nodes))
	for i, addr := range nodes {
		sized[i].Addr = addr
	}
	regions = slices.Clone(regions)
	for i, owners := range placement.New(sized, placed).Settle() {
		regions[i].Owners = owners
	}
	return regions
}

// fanOut covers each query's cells with owners, greedily.
func (s *study) fanOut(regions []view.Region) string {
	table, loads := s.atlas().Table, map[transport.Addr]int{}
	touched, all, most, single := 0, 0, 0, 0
	for _, query := range s.queries() {
		left, cells := map[int]int{}, 0
		for _, p := range table.Route(query, *studyEffort, nil) {
			left[p.Region]++
			cells++
		}
		touched += len(left)
		visits := 0
		for uncovered := cells; uncovered > 0; visits++ {
			if uncovered*20 > cells {
				most++
			}
			gains := map[transport.Addr]int{}
			for r, n := range left {
				for _, owner := range regions[r].Owners {
					gains[owner] += n
				}
			}
			best := slices.MaxFunc(slices.Sorted(maps.Keys(gains)), func(a, b transport.Addr) int { return gains[a] - gains[b] })
			maps.DeleteFunc(left, func(r, _ int) bool { return slices.Contains(regions[r].Owners, best) })
			uncovered -= gains[best]
		}
		if all += visits; visits == 1 {
			single++
		}
	}
	total := 0
	for _, r := range regions {
		for _, owner := range r.Owners {
			loads[owner], total = loads[owner]+r.Rows+r.Added, total+r.Rows+r.Added
		}
	}
	return fmt.Sprintf("%.1f regions, %.2f owners (one for %d%%), %.2f for 95%% of the cells; fullest machine %.2f of the mean",
		float64(touched)/studyQueries, float64(all)/studyQueries, 100*single/studyQueries, float64(most)/studyQueries,
		float64(slices.Max(slices.Collect(maps.Values(loads)))*len(loads))/float64(total))
}
