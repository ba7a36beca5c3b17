package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// gapsIn returns the gaps that need consent in a reading of a local source.
func (p *Plan) gapsIn(s *source, reading admin.Reading) (gaps []admin.Gap) {
	for _, missing := range reading.Gaps {
		for _, gap := range p.uncovered(s, missing) {
			gaps = append(gaps, admin.Gap{Relative: s.Relative, Interval: gap, Reason: explainGap(reading, gap, missing.Through == hlc.Max)})
		}
		stalled := missing.Through == hlc.Max && reading.Through != hlc.Max
		if stalled && p.Until != hlc.Max && !s.abandoned { // Until excuses deletes, but not bans.
			gaps = append(gaps, admin.StalledBans(s.Relative, missing.After))
		}
	}
	for _, lost := range reading.Lost {
		for _, missing := range lost.Without(s.lost) {
			for _, gap := range p.uncovered(s, missing) {
				gaps = append(gaps, admin.Gap{Relative: s.Relative, Interval: gap, Reason: lostReason})
			}
		}
	}
	return gaps
}

// uncovered returns the parts of an interval whose deletes are needed, and are in no backup.
func (p *Plan) uncovered(s *source, missing takedown.Interval) []takedown.Interval {
	if s.excused || s.abandoned {
		return nil
	}
	missing.After, missing.Through = max(missing.After, s.start), min(missing.Through, p.Until)
	return missing.Without(s.covered)
}

const (
	lostReason      = "a promotion or force-recover --accept-data-loss gave up a shard's writes in that interval; deletes that you have repeated since do count"
	forgottenReason = "the cluster no longer knows of that collection, as happens when its store is rolled back, or long after a drop"
)

func explainGap(reading admin.Reading, gap takedown.Interval, endless bool) string {
	switch {
	case reading.Through != hlc.Max && endless:
		return "the collection is stalled, and those deletes are only in its logs; bring back its stream nodes"
	case gap.After != 0 && gap.After < hlc.At(time.Now().Add(-reading.Horizon)):
		return fmt.Sprintf("the cluster keeps its record for only its horizon of %v, and no backup in this place has a copy", reading.Horizon)
	}
	return "files under takedowns/ in the object store are missing or damaged, and no backup in this place has a copy"
}

// gapsElsewhere returns the gaps of the collections of which only backups tell.
func (p *Plan) gapsElsewhere(ctx context.Context) (gaps []admin.Gap, err error) {
	// Another cluster matters if the rows came through it, or if it has backed up a related collection since.
	others := p.clusters()
	for _, s := range p.sources.all {
		switch {
		case s.local || !s.outlivedBackup:
		case s.Cluster != p.cluster:
			others = append(others, s.Cluster)
		default:
			for _, gap := range p.uncovered(s, takedown.Interval{Through: hlc.Max}) {
				gaps = append(gaps, admin.Gap{Relative: s.Relative, Interval: gap, Reason: forgottenReason})
			}
		}
	}
	slices.Sort(others)
	for _, cluster := range slices.Compact(others) {
		if cluster == p.cluster {
			continue
		}
		retired, err := p.isRetired(ctx, cluster)
		if err != nil {
			return nil, err
		}
		if !retired {
			gaps = append(gaps, p.gapsSinceBackups(cluster)...)
		}
		gaps = append(gaps, p.gapsBetweenBackups(cluster)...)
	}
	return gaps, nil
}

// gapsSinceBackups returns a gap for each name under which another cluster may have taken deletes since its last backup.
// That includes dropped collections, which a rollback may have brought back.
func (p *Plan) gapsSinceBackups(cluster string) (gaps []admin.Gap) {
	reason := fmt.Sprintf("they, and any made in a later copy of it, are recorded in cluster %s, which is not this one. If that cluster takes "+
		"no more deletes, and this place lacks none that matter, run 'tidewater retire %s PLACE --cluster %[1]s'", cluster, p.Collection.Name)
	named := map[string]bool{}
	for _, s := range slices.Backward(p.sources.all) {
		if s.Cluster != cluster || s.Dropped && named[s.Name] {
			continue
		}
		named[s.Name] = true
		if !s.abandoned && s.position < p.Until {
			gaps = append(gaps, admin.Gap{Relative: s.Relative, Interval: takedown.Interval{After: s.position, Through: p.Until}, Reason: reason})
		}
	}
	if len(named) == 0 { // It has no backup in this place.
		gaps = append(gaps, admin.Gap{Relative: admin.Relative{Cluster: cluster}, Interval: takedown.Interval{Through: p.Until}, Reason: reason})
	}
	slices.Reverse(gaps)
	return gaps
}

// gapsBetweenBackups returns the gaps in what another cluster's backups have copied.
func (p *Plan) gapsBetweenBackups(cluster string) (gaps []admin.Gap) {
	reason := fmt.Sprintf("they are recorded in cluster %s, which is not this one, and no backup in this place has a copy", cluster)
	for _, s := range p.sources.all {
		if s.Cluster == cluster {
			for _, gap := range p.uncovered(s, takedown.Interval{Through: s.position}) {
				gaps = append(gaps, admin.Gap{Relative: s.Relative, Interval: gap, Reason: reason})
			}
		}
	}
	return gaps
}
