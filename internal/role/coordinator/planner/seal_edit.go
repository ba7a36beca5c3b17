package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The sealer's edit is its oldest batch, with the compactions that the batch commits.

func (s *sealer) hasEdit() bool {
	batch := s.batch()
	return len(batch) > 0 && !slices.ContainsFunc(batch, func(c *interval) bool { return c.sealed == nil })
}

func (s *sealer) applyEdit(next *view.View) bool {
	if !s.hasEdit() {
		return false
	}
	for _, c := range s.batch() {
		c.proposed, next.Frontier = true, c.through
		next.Deltas = append(next.Deltas, c.sealed.Delta)
		c.commit(next)
		s.compactor.markDamaged(next, c.sealed.Damaged)
		admit(next, c.sealed.Regions)
		for _, section := range c.sealed.Sections {
			r := next.Region(section.Region)
			r.Add(section.Rows, section.Bytes)
			r.Lengths = r.Lengths.With(section.Longest)
			if r.Overgrown() {
				s.compactor.noteClosed(r, next.Frontier)
			}
		}
	}
	return true
}

func (s *sealer) editPublished() {
	s.logBatch()
	advanced, before := false, s.ingest.sealingBytes
	for len(s.intervals) > 0 && s.intervals[0].proposed {
		c := s.intervals[0]
		s.setIntervals(s.intervals[1:])
		s.stats.noteSeal(c.sealed)
		s.compactor.earnCredit(c)
		s.discardInputs(c)
		s.compactor.release(c)
		advanced = true
	}
	if advanced {
		s.ingest.notePublished(before - s.ingest.sealingBytes)
		s.backoff.reset()
		s.noteProgress()
	}
}

// editWithdrawn makes the batch's files again, since the fault may lie in them.
func (s *sealer) editWithdrawn(err error) {
	s.spoilt = nil
	if len(s.intervals) > 0 && s.intervals[0].proposed {
		s.sealAgain(s.intervals[0], "its view was withdrawn", err)
	}
}

func (s *sealer) oldestWork(limit view.Number) view.Number {
	for _, c := range s.intervals {
		if !c.proposed {
			limit = min(limit, c.createdIn)
		}
	}
	return s.compactor.oldestWork(limit)
}

// discardInputs deletes what an interval was made from, once its view is published. It does so only in a
// bulk load and the compactions that follow it, when ten seconds of such files are gigabytes.
func (s *sealer) discardInputs(c *interval) {
	s.gc.noteUnwanted(c.attempted)
	if !c.full && !s.workers.rushing() {
		return
	}
	files := slices.Clone(c.seals)
	for _, done := range c.commits {
		files = append(files, done.remnant.File)
	}
	s.gc.discard(files)
}

// discardSeals deletes the seal files of an interval that has no more use for them, after a failure. The store
// may be too full to take the view that would make them obsolete, and no view ever names such a file.
func (s *sealer) discardSeals(c *interval) {
	if len(c.attempted) > 0 {
		s.gc.noteUnwanted(c.attempted)
		s.gc.discard(c.attempted)
		c.attempted = nil
	}
}

// discardSegments deletes the log segments of an interval that has been given up, for the same reason.
func (s *sealer) discardSegments(c *interval) {
	if !c.archived() {
		return
	}
	files := make([]string, len(c.seals))
	for i := range files {
		files[i] = s.archiver.segment(c, i)
	}
	s.gc.discard(files)
}

// logBatch says where a bulk load's time goes, as each of its views is published.
func (s *sealer) logBatch() {
	if batch := s.batch(); len(batch) > 1 && batch[0].proposed {
		indexed := slices.MaxFunc(batch, func(a, b *interval) int { return a.indexed.Compare(b.indexed) }).indexed
		s.log.Info("published a batch of seals", "intervals", len(batch), "waiting", len(s.waiting()),
			"commits", len(batch[0].commits), "compacting", len(s.compactor.all), "regions", len(s.view.Regions),
			"lag", s.view.Number-s.view.Oldest, "index_ms", indexed.Sub(batch[0].sent).Milliseconds(), "load_ms", s.now.Sub(indexed).Milliseconds())
	}
}

// noteFailedPublish frees what the proposed view does not need, in case the store has no room for it.
func (s *sealer) noteFailedPublish(err error) {
	s.noteDue(err)
	s.ingest.noteWriteFailure(err)
	for _, c := range s.intervals {
		if c.proposed {
			s.discardSeals(c)
		} else if s.ingest.cannotWrite() {
			s.sealAgain(c, "the view before it cannot be published", err)
			return
		}
	}
}
