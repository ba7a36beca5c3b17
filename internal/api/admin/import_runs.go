package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/importrun"
)

// ErrCleared stops a restarted import whose rows have nearly all been deleted. Only its operator knows whether to write them again.
var ErrCleared = errors.New("an earlier run of this import did not finish, and nearly all of its first rows have been deleted since")

// earlierRuns answers the start of a run.
type earlierRuns struct {
	Runs []importrun.Run
	// Unread, unless empty, says why Runs has only those that began at this gateway.
	Unread string
}

// Begin precedes the first Write. It takes what identifies the files, and the start of the run that this one resumes, or zero.
// It returns this run's start. That is zero if the deletes cannot be told, and every row is then written.
func (x *Importer) Begin(ctx context.Context, id catalog.ID, files uint64, resumed hlc.Timestamp) (hlc.Timestamp, error) {
	start, err := x.followDeletes(ctx, id, resumed)
	if err != nil || x.through == 0 {
		return start, err
	}
	run := importrun.Run{Files: files, Collection: id, Name: importrun.HashName(x.Name), Start: start}
	var earlier earlierRuns
	if err := x.callIfKnown(ctx, "begin-import", run, &earlier); err != nil {
		return start, err
	}
	x.runs = []importrun.Run{run}
	if x.New {
		return start, x.callIfKnown(ctx, "end-import", earlier.Runs, nil)
	}
	if earlier.Unread != "" && resumed == 0 {
		x.Unchecked(earlier.Unread)
	}
	x.runs = append(x.runs, earlier.Runs...)
	first := start
	for _, r := range earlier.Runs {
		first = min(first, r.Start)
	}
	if first == start {
		return start, nil
	}
	x.mayBeCleared = resumed == 0
	_, err = x.readDeletes(ctx, importDeletesRequest{Collection: id, After: first, EarlierHoldersOf: x.Name, WithoutTruncates: true})
	return start, err
}

// End records that every row is done, so that the next run with these files is a new import.
func (x *Importer) End(ctx context.Context) error {
	if len(x.runs) == 0 {
		return nil
	}
	return x.callIfKnown(ctx, "end-import", x.runs, nil)
}

// callIfKnown does nothing at a gateway that has yet to be upgraded.
func (x *Importer) callIfKnown(ctx context.Context, route string, request, answer any) error {
	err := persist(ctx, func(ctx context.Context) error { return x.Client.call(ctx, route, request, answer, nil) })
	if errors.Is(err, errNoRoute) {
		return nil
	}
	return err
}

func (s *Server) beginImport(ctx context.Context, run importrun.Run, out reply) error {
	current := s.State.Catalog()
	if !current.Allows(compat.Fenced) {
		return nil
	}
	unfinished, err := s.imports.Unfinished(ctx, s.Store, run.Start.Add(-current.Horizon()))
	earlier := earlierRuns{Runs: slices.DeleteFunc(unfinished, func(r importrun.Run) bool { return !run.Continues(r) })}
	if err != nil { // The logs take writes while the store is down, and so an import goes on.
		earlier.Unread = err.Error()
	}
	s.imports.Begin(ctx, s.Store, run)
	return out.answer(earlier)
}

func (s *Server) endImport(ctx context.Context, runs []importrun.Run, _ reply) error {
	if s.State.Catalog().Allows(compat.Fenced) {
		s.imports.End(ctx, s.Store, runs)
	}
	return nil
}
