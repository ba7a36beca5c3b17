package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/importrun"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// importWitnesses is how many of the first gateways are told of each run, so that it outlasts its own in an outage of the store.
	importWitnesses = 3
	// The last two outlast a gateway's own waits for the store.
	witnessProbeTimeout, witnessBeginTimeout, witnessEndTimeout = 2 * time.Second, 10 * time.Second, 3 * time.Second
)

// DoubtError stops a run that may be a restart or a new import, if some rows depend on which. Only its operator knows.
type DoubtError struct{ Rows int }

func (e DoubtError) Error() string {
	return fmt.Sprintf("an import with the same first rows did not finish, and the keys of %d of these rows have been deleted since it began", e.Rows)
}

// ImportStart says which deletes an import must not undo. It is zero if they cannot be told, and every row is then written.
type ImportStart struct {
	// Run is when a run began, or the one that it resumes. Every delete since then counts.
	Run hlc.Timestamp
	// First, unless zero, is when the run began that it restarts. The deletes since then count too, except for truncates.
	First hlc.Timestamp
}

// ImportFiles gives the checksums of an importrun.Run.
type ImportFiles interface {
	Fingerprint() uint64
	Checksum() (uint64, error)
}

// earlierRuns answers the start of a run.
type earlierRuns struct {
	Runs []importrun.Run
	// Unread, unless empty, says why Runs has only those that began at this gateway.
	Unread string
}

// Begin precedes the first Write. It takes the start of the run that this one resumes, or zero.
// It returns this run's start, and the one to resume with if the doubtful rows are to be left out too.
func (x *Importer) Begin(ctx context.Context, id catalog.ID, files ImportFiles, resumed ImportStart) (start, ifRestart ImportStart, err error) {
	start = resumed
	start.Run, err = x.followDeletes(ctx, id, resumed.Run)
	if err == nil && start.First != 0 {
		_, err = x.readDeletes(ctx, x.deleted, x.beforeRun(id, start.First))
	}
	if err != nil || x.through == 0 {
		return start, start, err
	}
	run := importrun.Run{FirstRows: files.Fingerprint(), Collection: id, Name: importrun.HashName(x.Name), Start: start.Run}
	run.Input, err = files.Checksum()
	if err != nil {
		return start, start, err
	}
	others, err := x.record(ctx, run, resumed.Run != 0)
	known := cmp.Or(start.First, start.Run)
	identical, similar := known, known
	for _, other := range others {
		similar = min(similar, other.Start)
		if other.Input == run.Input {
			identical = min(identical, other.Start)
		}
	}
	if err == nil && similar < known {
		err = x.readEarlierDeletes(ctx, id, identical, similar)
	}
	if err == nil && identical < known {
		start.First = identical
	}
	return start, ImportStart{Run: start.Run, First: similar}, err
}

// record puts a run on record, and returns the unfinished ones that it may continue.
func (x *Importer) record(ctx context.Context, run importrun.Run, resumed bool) ([]importrun.Run, error) {
	var earlier earlierRuns
	var witnessed [importWitnesses]earlierRuns
	wait := x.atWitnesses(ctx, witnessBeginTimeout, func(ctx context.Context, i int, witness Client) {
		brief, cancel := context.WithTimeout(ctx, witnessProbeTimeout)
		defer cancel()
		// This ends no run. A paused gateway must not be sent the start, which it might read after the end.
		if witness.callOnce(brief, "end-import", []importrun.Run{}, nil, nil) == nil {
			_ = witness.callOnce(ctx, "begin-import", run, &witnessed[i], nil)
		}
	})
	err := x.callIfKnown(ctx, "begin-import", run, &earlier)
	wait()
	if err != nil {
		return nil, err
	}
	for _, answer := range witnessed {
		if answer.Unread != "" && earlier.Unread == "" {
			continue // The store knows better than a witness, which may have missed an end.
		}
		earlier.Runs = append(earlier.Runs, slices.DeleteFunc(answer.Runs, func(r importrun.Run) bool { return slices.Contains(earlier.Runs, r) })...)
	}
	x.runs = []importrun.Run{run}
	if x.New {
		return nil, x.endRuns(ctx, earlier.Runs)
	}
	if earlier.Unread != "" && !resumed {
		x.Unchecked(earlier.Unread)
	}
	x.runs = append(x.runs, earlier.Runs...)
	return earlier.Runs, nil
}

// beforeRun asks for the deletes since an earlier run began.
func (x *Importer) beforeRun(id catalog.ID, began hlc.Timestamp) importDeletesRequest {
	return importDeletesRequest{Collection: id, After: began, EarlierHoldersOf: x.Name, WithoutTruncates: true}
}

// readEarlierDeletes takes the starts of the first run with the same input, and of the first that resembles this one.
// A delete by key since the former is a takedown that is newer than the files. Any other since the latter is doubtful.
func (x *Importer) readEarlierDeletes(ctx context.Context, id catalog.ID, identical, similar hlc.Timestamp) error {
	x.doubtful = map[takedown.Digest]bool{}
	if _, err := x.readDeletes(ctx, x.doubtful, x.beforeRun(id, similar)); err != nil {
		return err
	}
	certain := x.beforeRun(id, identical)
	certain.OnlyByKey = true
	if _, err := x.readDeletes(ctx, x.deleted, certain); err != nil {
		return err
	}
	err := x.catchUp(ctx, id) // No delete during this run is doubtful.
	maps.DeleteFunc(x.doubtful, func(key takedown.Digest, _ bool) bool { return x.deleted[key] })
	return err
}

// HasDoubts reports whether the rows must be counted with CountDoubtful. Write refuses a doubtful one.
func (x *Importer) HasDoubts() bool { return len(x.doubtful) > 0 }

// CountDoubtful returns how many rows a restart would leave out, and a new import would write.
func (x *Importer) CountDoubtful(rows *schema.Rows) (n int) {
	if !x.HasDoubts() {
		return 0
	}
	for _, key := range rows.Keys {
		if x.doubtful[takedown.DigestOf(key)] {
			n++
		}
	}
	return n
}

// End records that every row is done, so that the next run with these files is a new import.
func (x *Importer) End(ctx context.Context) error { return x.endRuns(ctx, x.runs) }

func (x *Importer) endRuns(ctx context.Context, runs []importrun.Run) error {
	if len(runs) == 0 {
		return nil
	}
	wait := x.atWitnesses(ctx, witnessEndTimeout, func(ctx context.Context, _ int, witness Client) {
		_ = witness.callOnce(ctx, "end-import", runs, nil, nil)
	})
	defer wait()
	return x.callIfKnown(ctx, "end-import", runs, nil)
}

// atWitnesses starts a call at each witness but the gateway in use. An import goes on without those that fail.
func (x *Importer) atWitnesses(ctx context.Context, timeout time.Duration, call func(context.Context, int, Client)) (wait func()) {
	var calls sync.WaitGroup
	all := x.Client.gateways
	for i := 0; all != nil && i < min(importWitnesses, len(all.urls)); i++ {
		if i == int(all.inUse.Load()) {
			continue
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			call(ctx, i, x.Client.at(all.urls[i]))
		})
	}
	return calls.Wait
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
	if !current.Allows(compat.Attributed) {
		return nil
	}
	unfinished, err := s.imports.Unfinished(ctx, s.Store, run.Start.Add(-current.Horizon()))
	earlier := earlierRuns{Runs: slices.DeleteFunc(unfinished, func(r importrun.Run) bool { return r == run || !run.Resembles(r) })}
	if err != nil { // The logs take writes while the store is down, and so an import goes on.
		earlier.Unread = err.Error()
	}
	s.imports.Begin(ctx, s.Store, run)
	return out.answer(earlier)
}

func (s *Server) endImport(ctx context.Context, runs []importrun.Run, _ reply) error {
	if s.State.Catalog().Allows(compat.Attributed) {
		s.imports.End(ctx, s.Store, runs)
	}
	return nil
}
