package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// state is what one part of a later benchmark needs in order to reuse a
// collection, or to finish loading it.
type state struct {
	Collection   string
	Catalogue    Catalogue
	Index, Count int
	// Loaded is how many of the part's first rows the server has. Rows is nil
	// until it has all the parts' rows, and has settled.
	Loaded  int
	Rows    []row
	Queries uint64
}

// restore reads the state file, if there is one.
func (b *Bench) restore() error {
	path := b.config.StateFile
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var s state
	if err := gob.NewDecoder(file).Decode(&s); err != nil {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	if s.Index != b.part.Index || s.Count != b.part.Count {
		return fmt.Errorf("%s was written by part %d of %d", path, s.Index, s.Count)
	}
	b.config.Collection, b.config.Catalogue = s.Collection, s.Catalogue
	b.restored, b.loaded, b.queries = true, s.Loaded, s.Queries
	if s.Rows != nil {
		b.ledger = ledgerOf(s.Rows)
	}
	return nil
}

// agree has all the parts use the first one's catalogue, and so its fresh seed.
func (b *Bench) agree(ctx context.Context) error {
	type premise struct {
		Collection       string
		Catalogue        Catalogue
		Restored, Served bool
	}
	own := premise{b.config.Collection, b.config.Catalogue, b.restored, b.ledger != nil}
	all, err := pool(ctx, b.meeting, own)
	if err != nil {
		return err
	}
	for i, p := range all {
		if (p.Restored || all[0].Restored) && p != all[0] {
			return fmt.Errorf("the state files of parts 0 and %d disagree, or one is missing; remove them all to load afresh", i)
		}
	}
	b.config.Collection, b.config.Catalogue = all[0].Collection, all[0].Catalogue
	return nil
}

// discardState removes the state file before the rows change, so that a crash
// leaves no false record.
func (b *Bench) discardState() error {
	if err := os.Remove(b.config.StateFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (b *Bench) save() error {
	path := b.config.StateFile
	if path == "" {
		return nil
	}
	s := state{
		Collection: b.config.Collection, Catalogue: b.config.Catalogue,
		Index: b.part.Index, Count: b.part.Count, Loaded: b.loaded, Queries: b.queries,
	}
	if b.ledger != nil {
		s.Rows = b.ledger.rows
	}
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(file).Encode(s), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
