package planner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A damaged file is mended by compacting the regions that need it, from the rows that their owners
// hold, after which no view names it. A false report therefore costs some work, and never a row.

// damageExpiry is how long a report counts unless it is repeated. It ends the rewriting of a whole
// collection for a delta that has been put back, or that only seemed to be missing.
const damageExpiry = time.Minute

// damageReport says when a file was first and last reported as damaged.
type damageReport struct {
	first, last time.Time
	through     hlc.Timestamp // where the file ends if it is a delta, and otherwise 0
}

// noteDamage records reports of damaged files. It ignores those that the published view does not
// name: they are missing because they have been replaced, or belong to work that will be done again.
func (p *Planner) noteDamage(files []string) {
	if len(files) == 0 {
		return
	}
	reported := map[string]bool{}
	for _, file := range files {
		reported[file] = true
	}
	note := func(file string, through hlc.Timestamp) {
		report, known := p.damage[file]
		if !known {
			p.log.Warn("mending a damaged or missing file from the query nodes", "file", file)
		}
		p.damage[file] = damageReport{first: report.first, through: through}
	}
	for _, r := range p.view.Regions {
		if reported[r.File] {
			p.regions.of(r).damaged = true
			note(r.File, 0)
		}
	}
	for _, d := range p.view.Deltas {
		if reported[d.File] {
			note(d.File, d.Through)
		}
	}
}

// watchDamage dates the reports that have come since the last Step, and forgets those that have expired.
func (p *Planner) watchDamage() {
	for file, report := range p.damage {
		if report.last.IsZero() {
			report.first, report.last = cmp.Or(report.first, p.now), p.now
			p.damage[file] = report
		}
		if p.due(report.last.Add(damageExpiry)) {
			delete(p.damage, file)
		}
	}
}

// forgetMended forgets the damaged files that the published view no longer names.
func (p *Planner) forgetMended() {
	if len(p.damage) > 0 {
		files := p.view.Files()
		maps.DeleteFunc(p.damage, func(file string, _ damageReport) bool { return !files[file] })
	}
}

// noteFailedLoads records the damage that a query node has met, and marks the regions of its
// share that it lacks and that need one of those files.
func (p *Planner) noteFailedLoads(share *view.View, prepared protocol.Prepared) {
	p.noteDamage(prepared.Damaged)
	var through hlc.Timestamp
	for _, file := range prepared.Damaged {
		through = max(through, p.damage[file].through)
	}
	for _, r := range share.Regions {
		if r.Base < through && !slices.ContainsFunc(prepared.Regions, func(s protocol.RegionState) bool { return s.ID == r.ID }) {
			p.regions.of(r).damaged = true
		}
	}
}

// checkBases takes the base files that a seal job could not read. A seal can do without a published
// one, but must not publish a compaction's damaged output in place of its sound input.
func (p *Planner) checkBases(damaged []string) error {
	p.noteDamage(damaged)
	for _, file := range damaged {
		if _, published := p.damage[file]; !published {
			return fmt.Errorf("the new file %s is damaged", file)
		}
	}
	return nil
}

// markDamaged marks the regions of a draft whose base files a seal could not read, or any node has reported. Some
// of the seal's rows may belong in their cells and yet lie elsewhere, where a search that used those cells would not look.
func (p *Planner) markDamaged(next *view.View, unread []string) {
	if len(p.damage) == 0 && len(unread) == 0 {
		return
	}
	for i := range next.Regions {
		r := &next.Regions[i]
		_, reported := p.damage[r.File]
		if !r.Damaged && (reported || slices.Contains(unread, r.File)) {
			r.Damaged = true
			p.compactions.noteClosed(r, next.Frontier)
		}
	}
}

// mendingBase returns the time before which no region's base may lie, if the damaged deltas are to go.
func (p *Planner) mendingBase() (base hlc.Timestamp) {
	for _, report := range p.damage {
		base = max(base, report.through)
	}
	return base
}

func (p *Planner) damagedSince() map[string]time.Time {
	if len(p.damage) == 0 {
		return nil
	}
	since := make(map[string]time.Time, len(p.damage))
	for file, report := range p.damage {
		since[file] = report.first
	}
	return since
}
