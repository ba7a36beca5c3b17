package planner

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// maxImportWithdrawals is how often the query nodes may fail to load an import's regions before those are built again.
const maxImportWithdrawals = 8

// importer publishes the regions of a bulk import, which the coordinator has built outside the planner.
// Like a compaction's outputs, they have a base in the past, and the deltas since then apply to them.
type importer struct {
	*env

	building  bool
	createdIn view.Number

	job         catalog.Import
	regions     []view.Region // that await a view
	proposed    bool
	withdrawals int
	err         error
}

// CheckImport says why a running import's regions cannot be added to a view.
// No view passes once they have been, so no two coordinators can both add them.
func CheckImport(job catalog.Import, v *view.View) error {
	if v.LastRegion != view.RegionID(job.LastRegion) {
		return failure.Invalid.Errorf("the collection gained other rows during the import, or the object store lost the imported ones")
	}
	if v.DeltasBegin() > job.Base || v.Frontier < job.Base {
		return failure.Invalid.Errorf("the deletes that were made during the import are no longer on record")
	}
	return nil
}

// keepsDeltas reports whether regions that no view has yet may need the deltas.
func (m *importer) keepsDeltas() bool { return m.collection.Importing() }

func (m *importer) hasEdit() bool {
	deltasLeft := len(m.collection.Imports) > 0 && !m.keepsDeltas() && len(m.view.Regions) == 0 && len(m.view.Deltas) > 0
	return len(m.regions) > 0 || deltasLeft
}

func (m *importer) applyEdit(next *view.View) bool {
	if len(m.regions) == 0 {
		return false
	}
	m.err = CheckImport(m.job, next)
	if m.err != nil {
		m.regions = nil
		return false
	}
	admit(next, m.regions)
	m.proposed = true
	return true
}

func (m *importer) editPublished() {
	if m.proposed {
		m.regions, m.proposed = nil, false
	}
}

func (m *importer) editWithdrawn(err error) {
	if !m.proposed {
		return
	}
	m.proposed = false
	m.withdrawals++
	if m.withdrawals == maxImportWithdrawals {
		m.regions, m.err = nil, fmt.Errorf("the query nodes could not load the regions: %v", err)
	}
}

func (m *importer) oldestWork(limit view.Number) view.Number {
	if m.building {
		return min(limit, m.createdIn)
	}
	return limit
}

// BeginImport starts an attempt at an import, and returns what its tasks have in common.
// Files whose names begin with that prefix are kept until EndImport.
func (p *Planner) BeginImport() protocol.Job {
	*p.importer = importer{env: p.env, building: true, createdIn: p.currentNumber()}
	job := p.workers.job(p.importer.createdIn)
	job.Offer = false
	return job
}

// CellRowsFor returns the mean size of a new cell if the collection has so many rows.
func (p *Planner) CellRowsFor(rows int64) int {
	return p.policy.cellRowsFor(rows, p.collection.Schema.Dim)
}

// PublishImport asks for one view that adds the attempt's regions.
func (p *Planner) PublishImport(job catalog.Import, regions []view.Region) {
	p.importer.job, p.importer.regions = job, regions
}

// ImportPublished reports whether that view has been published, or why it never will be.
func (p *Planner) ImportPublished() (bool, error) {
	return len(p.importer.regions) == 0 && p.importer.err == nil, p.importer.err
}

// EndImport has the attempt's files deleted, unless a view names them. No view may be awaited.
func (p *Planner) EndImport() {
	*p.importer = importer{env: p.env}
	p.gc.noteOrphans()
}

// Settle reports whether the views before a published one have been retired. Until then it asks for the view that retires them.
func (p *Planner) Settle(published view.Number) bool {
	p.publisher.changed = max(p.publisher.changed, published)
	return p.view.Oldest >= published
}
