package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

// state is what one part of a later benchmark needs in order to reuse a
// collection, or to finish loading it. What runs have written since is in the
// diary, beside it.
type state struct {
	Collection   string
	Catalogue    Catalogue
	Metric       vector.Metric
	Index, Count int
	// Loaded is how many of the part's first rows the server has.
	Loaded int
	// Settled is set once it has all the parts' rows, and has indexed them.
	Settled bool
	// Queries is above the number of any query that has been sent.
	Queries uint64
}

// lock keeps a second benchmark from using the state while this one does.
func (b *Bench) lock() (err error) {
	if b.config.StateFile == "" {
		return nil
	}
	if b.held, err = os.OpenFile(b.config.StateFile+".lock", os.O_RDWR|os.O_CREATE, 0o644); err != nil {
		return err
	}
	if err := syscall.Flock(int(b.held.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("another benchmark is using %s: %w", b.config.StateFile, err), b.held.Close())
	}
	return nil
}

// restore reads the state file, if there is one.
func (b *Bench) restore() error {
	path := b.config.StateFile
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var s state
	if err := json.Unmarshal(text, &s); err != nil {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	if s.Index != b.part.Index || s.Count != b.part.Count {
		return fmt.Errorf("%s was written by part %d of %d", path, s.Index, s.Count)
	}
	s.Catalogue.Metric = s.Metric
	b.config.Collection, b.config.Catalogue = s.Collection, s.Catalogue
	b.restored, b.loaded, b.settled, b.queries = true, s.Loaded, s.Settled, s.Queries
	return nil
}

// agree has all the parts use the first one's catalogue, and so its fresh seed.
func (b *Bench) agree(ctx context.Context) error {
	type premise struct {
		Collection        string
		Catalogue         Catalogue
		Restored, Settled bool
	}
	all, err := rendezvous.Pool(ctx, b.meeting, premise{b.config.Collection, b.config.Catalogue, b.restored, b.settled})
	if err != nil {
		return err
	}
	for i, p := range all {
		b.settled = b.settled || p.Settled // one may have been stopped before it could say so
		if p.Settled = all[0].Settled; (p.Restored || all[0].Restored) && p != all[0] {
			return fmt.Errorf("the state files of parts 0 and %d disagree, or one is missing; remove them all to load afresh", i)
		}
	}
	b.config.Collection, b.config.Catalogue = all[0].Collection, all[0].Catalogue
	return nil
}

// save replaces the state file, if there is to be one.
func (b *Bench) save() error {
	path := b.config.StateFile
	if path == "" {
		return nil
	}
	text := jsonText(state{
		Collection: b.config.Collection, Catalogue: b.config.Catalogue, Metric: b.config.Catalogue.Metric,
		Index: b.part.Index, Count: b.part.Count, Loaded: b.loaded, Settled: b.settled, Queries: b.queries,
	})
	if err := os.WriteFile(path+".new", []byte(text+"\n"), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
