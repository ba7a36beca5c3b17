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

// A damaged file is repaired by compacting the regions that need it, from the rows that their owners
// hold, after which no view names it. A false report therefore costs some work, and never a row.

// damageExpiry is how long a report counts unless it is repeated. It ends the rewriting of a whole
// collection for a delta that has been put back, or that only seemed to be missing.
const damageExpiry = time.Minute

// damageReports holds the files of the published view that some node has found damaged or missing.
type damageReports struct {
	*env
	stats  *regionStats
	byFile map[string]damageReport
	// spoilt is the last draft in which a query node found a new file damaged.
	spoilt *view.View
}

// damageReport says when a file was first and last reported as damaged.
type damageReport struct {
	first, last time.Time
	through     hlc.Timestamp // where the file ends if it is a delta, and otherwise 0
}

// report records reports of damaged files. It ignores those that the published view does not
// name: they are missing because they have been replaced, or belong to work that will be done again.
func (d *damageReports) report(files []string) {
	if len(files) == 0 {
		return
	}
	reported := map[string]bool{}
	for _, file := range files {
		reported[file] = true
	}
	note := func(file string, through hlc.Timestamp) {
		report, known := d.byFile[file]
		if !known {
			d.log.Warn("mending a damaged or missing file from the query nodes", "file", file)
		}
		d.byFile[file] = damageReport{first: report.first, through: through}
	}
	for _, r := range d.view.Regions {
		if reported[r.File] {
			d.stats.of(r).damaged = true
			note(r.File, 0)
		}
	}
	for _, delta := range d.view.Deltas {
		if reported[delta.File] {
			note(delta.File, delta.Through)
		}
	}
	for _, checkpoint := range d.view.Checkpoints {
		if !reported[checkpoint.File] {
			continue
		}
		note(checkpoint.File, 0)
		for _, id := range checkpoint.Regions {
			if r := d.view.Region(id); r != nil {
				d.stats.of(*r).damaged = true
			}
		}
	}
}

// expire dates the reports that have come since the last Step, and forgets those that have expired.
func (d *damageReports) expire() {
	for file, report := range d.byFile {
		if report.last.IsZero() {
			report.first, report.last = cmp.Or(report.first, d.now), d.now
			d.byFile[file] = report
		}
		if d.reachedOrWake(report.last.Add(damageExpiry)) {
			delete(d.byFile, file)
		}
	}
}

// forgetRepaired forgets the damaged files that the published view no longer names.
func (d *damageReports) forgetRepaired() {
	if len(d.byFile) > 0 {
		files := d.view.Files()
		maps.DeleteFunc(d.byFile, func(file string, _ damageReport) bool { return !files[file] })
	}
}

// noteFailedLoads records the damage that a query node has met, and marks the regions of its
// share that it lacks and that need one of those files.
func (d *damageReports) noteFailedLoads(share *view.View, prepared protocol.Prepared) {
	d.report(prepared.Damaged)
	var through hlc.Timestamp
	for _, file := range prepared.Damaged {
		report, published := d.byFile[file]
		through = max(through, report.through)
		if !published && d.draft != nil && d.draft.Files()[file] {
			d.spoilt = d.draft
		}
	}
	for _, r := range share.Regions {
		if r.Base < through && !slices.ContainsFunc(prepared.Regions, func(s protocol.RegionState) bool { return s.ID == r.ID }) {
			d.stats.of(r).damaged = true
		}
	}
}

// checkBases takes the base files that a seal job could not read. A seal can do without a published
// one, but must not publish a compaction's damaged output in place of its sound input.
func (d *damageReports) checkBases(damaged []string) error {
	d.report(damaged)
	for _, file := range damaged {
		if _, published := d.byFile[file]; !published {
			return fmt.Errorf("the new file %s is damaged", file)
		}
	}
	return nil
}

// repairBase returns the time before which no region's base may lie, if the damaged deltas are to go.
func (d *damageReports) repairBase() (base hlc.Timestamp) {
	for _, report := range d.byFile {
		base = max(base, report.through)
	}
	return base
}

func (d *damageReports) damagedSince() map[string]time.Time {
	if len(d.byFile) == 0 {
		return nil
	}
	since := make(map[string]time.Time, len(d.byFile))
	for file, report := range d.byFile {
		since[file] = report.first
	}
	return since
}
