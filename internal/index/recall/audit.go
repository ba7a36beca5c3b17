package recall

// A search of every cell costs as much as hundreds of ordinary ones. So most samples are compared with a
// near reference, which probes only a few times the answer's cells. An audit is a sample that runs both. It
// measures the blind spot: the misses that a near reference does not show, such as rows that lie where no
// route leads. journal/search/cheaper-samples.md has the measurements.
const (
	// A kind's first samples are all audits.
	firstAudits = 6
	// The blind spot is the mean of about auditWindow audits. A class with few leans on that of
	// its kind, as if auditPrior more had found the same.
	auditWindow, auditPrior = 32, 4
	// Every sample is an audit while the blind spot exceeds this share of the misses that the target allows.
	maxBlindShare = 0.25
)

// audits is sums over some audits, in which the older count for less.
type audits struct{ count, unseen float64 }

func (a *audits) add(unseen float64) {
	const kept = 1 - 1.0/auditWindow
	a.count, a.unseen = kept*a.count+1, kept*a.unseen+unseen
}

func (a audits) mean() float64 { return a.unseen / max(a.count, 1) }

// blindSpot returns the fraction of the true neighbours that the search is expected to have
// missed unnoticed by a near reference. The calibrator must be locked.
func (s *Search) blindSpot() float64 {
	kind, class := s.kind.pooled.audits, s.class.audits
	return (class.unseen + auditPrior*kind.mean()) / (class.count + auditPrior)
}

// NeedsAudit reports whether a near reference cannot be trusted to sample the search.
func (s *Search) NeedsAudit() bool {
	s.calibrator.mu.Lock()
	defer s.calibrator.mu.Unlock()
	return s.kind.pooled.audits.count < firstAudits || s.blindSpot() > maxBlindShare*(1-float64(s.kind.Target))
}

// AddAudit is AddSample for a search of which a near reference showed only the misses seen.
func (s *Search) AddAudit(missed, seen float64) {
	s.add(sample{missed: missed, audited: true, unseen: max(0, missed-seen)})
}

// AddNearSample is AddSample for the misses that a near reference showed.
func (s *Search) AddNearSample(seen float64) {
	s.calibrator.mu.Lock()
	missed := min(1, seen+s.blindSpot())
	s.calibrator.mu.Unlock()
	s.AddSample(missed)
}
