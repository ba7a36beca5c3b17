package bench

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// state is what a later benchmark needs in order to reuse a collection.
type state struct {
	Collection string
	Catalogue  Catalogue
	Queries    uint64
	Rows       []row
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
	b.config.Collection, b.config.Catalogue = s.Collection, s.Catalogue
	b.queries, b.ledger = s.Queries, ledgerOf(s.Rows)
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
	if b.config.StateFile == "" {
		return nil
	}
	file, err := os.Create(b.config.StateFile)
	if err != nil {
		return err
	}
	err = gob.NewEncoder(file).Encode(state{b.config.Collection, b.config.Catalogue, b.queries, b.ledger.rows})
	return errors.Join(err, file.Close())
}
