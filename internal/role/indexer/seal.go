package indexer

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// arrival is a row in search of a region.
type arrival struct {
	schema.Row
	tag schema.Tag // the writer's hint; the zero tag names no region
}

// Seal writes the delta that takes the sealed side to the next frontier.
func (w *Worker) Seal(ctx context.Context, job protocol.SealJob) (result protocol.Sealed, err error) {
	var (
		seals, earlier []*segment.Seal
		remnants       []*segment.Holding
		a              *cellmap.Atlas
		reads          panics.Group
	)
	reads.Go(func() (err error) {
		seals, err = w.readSeals(ctx, job.Seals, segment.ReadSeal)
		return err
	})
	reads.Go(func() (err error) {
		earlier, err = w.readSeals(ctx, job.Earlier, segment.ReadSealKeys)
		return err
	})
	reads.Go(func() (err error) {
		remnants, err = segment.Replay(ctx, w.store, job.Remnants, &view.View{Deltas: job.Deltas})
		return err
	})
	reads.Go(func() (err error) {
		a, err = w.atlases.Open(ctx, job.Regions, job.Dim, job.Metric)
		return err
	})
	if err := reads.Wait(); err != nil {
		return result, err
	}
	result.Damaged = a.Damaged
	changed, rows := arrivals(seals)
	rows = appendRemnants(rows, remnants, append(earlier, seals...))
	var sections []segment.Section
	if len(a.Regions) > 0 {
		sections = route(a, rows, job.Dim, cpu.Handoff)
		result.Sections = describe(sections, job.Dim)
	} else if result.Regions, err = w.writeFirstRegions(ctx, job, rows); err != nil {
		return result, err
	}
	result.Delta, sections = layOutDelta(job.Job, view.Delta{After: job.After, Through: job.Through}, job.Regions, changed, sections)
	if job.Ticket != "" && w.Offer != nil {
		ctx = peercache.Early(ctx, func() { w.Offer(job.Ticket, result) })
	}
	return result, segment.WriteDelta(ctx, w.store, result.Delta.File, changed, sections)
}

// sealsAtOnce files are read together: those of a few cuts.
const sealsAtOnce = 32

func (w *Worker) readSeals(ctx context.Context, files []string, read func(context.Context, blob.Store, string) (*segment.Seal, error)) ([]*segment.Seal, error) {
	seals := make([]*segment.Seal, len(files))
	var group panics.Group
	group.SetLimit(sealsAtOnce)
	for i, file := range files {
		group.Go(func() (err error) {
			seals[i], err = read(ctx, w.store, file)
			return err
		})
	}
	return seals, group.Wait()
}

func arrivals(seals []*segment.Seal) (changed []segment.Changed, rows []arrival) {
	for _, seal := range seals {
		changed, rows = append(changed, seal.Changed...), slices.Grow(rows, len(seal.Tags))
		for i, tag := range seal.Tags {
			rows = append(rows, arrival{seal.Rows.Row(i), tag})
		}
	}
	return changed, rows
}

// appendRemnants adds the rows that compactions left behind and that the seals have
// not changed. A delta kills before it adds, so even its own changes must be applied here.
func appendRemnants(rows []arrival, holdings []*segment.Holding, seals []*segment.Seal) []arrival {
	n := 0
	for _, h := range holdings {
		n += h.Len()
	}
	live := make(map[schema.Key]struct{}, n)
	for _, h := range holdings {
		for _, key := range h.Keys {
			live[key] = struct{}{}
		}
	}
	for _, seal := range seals {
		for _, c := range seal.Changed {
			delete(live, c.Key)
		}
	}
	rows = slices.Grow(rows, len(live))
	for _, h := range holdings {
		for i, key := range h.Keys {
			if _, ok := live[key]; ok {
				rows = append(rows, arrival{Row: h.Row(i)})
			}
		}
	}
	return rows
}

// rowsPerRouter is the fewest rows that are worth another goroutine.
const rowsPerRouter = 8192

// route returns a section for each region of the atlas.
func route(a *cellmap.Atlas, rows []arrival, dim int, priority cpu.Priority) []segment.Section {
	cells := make([]ivf.Probe, len(rows))
	share := max(rowsPerRouter, len(rows)/cpu.Cores()+1)
	var routers panics.Group
	for from := 0; from < len(rows); from += share {
		routeShare := func() error {
			for i := from; i < min(from+share, len(rows)); i++ {
				var tagged bool
				cells[i], tagged = a.Find(rows[i].tag)
				if !tagged {
					kernel.Prefetch(rows[min(i+1, len(rows)-1)].Vector)
					cells[i] = a.Table.Assign(rows[i].Vector, rows[i].Key.Hash())
				}
			}
			return nil
		}
		routers.Go(func() error { return cpu.Run(priority, routeShare) })
	}
	_ = routers.Wait()

	sections, sizes := make([]segment.Section, len(a.Regions)), make([]int, len(a.Regions))
	for _, cell := range cells {
		sizes[cell.Region]++
	}
	for i, id := range a.Regions {
		sections[i] = segment.Section{Region: id, Block: newBlock(sizes[i], dim)}
	}
	for i, cell := range cells {
		sections[cell.Region].Add(rows[i].Row, cell.Cell)
	}
	return sections
}

func describe(sections []segment.Section, dim int) (described []protocol.Section) {
	for _, s := range sections {
		if s.Len() == 0 {
			continue
		}
		d, counts := protocol.Section{Region: s.Region, Rows: s.Len(), Bytes: s.Size()}, make([]int, slices.Max(s.Cells)+1)
		d.Longest = view.MeasureLengths(s.Vectors, dim).Longest
		for _, cell := range s.Cells {
			counts[cell]++
			if counts[cell] > d.Crowd {
				d.Busiest, d.Crowd = cell, counts[cell]
			}
		}
		described = append(described, d)
	}
	return described
}

// writeFirstRegions is all the training that a collection gets: however few
// rows there are, their cells are the table until compaction draws better ones.
func (w *Worker) writeFirstRegions(ctx context.Context, job protocol.SealJob, rows []arrival) ([]view.Region, error) {
	region := segment.Region{Block: newBlock(len(rows), job.Dim)}
	for _, row := range rows {
		region.Add(row.Row, 0)
	}
	drawCells(job.Job, &region)
	parts := split(job.Job, &region)
	for i, part := range parts {
		part.Lineage.Sibling = uint32(i)
	}
	return w.writeRegions(ctx, job.Job, job.Through, parts)
}
