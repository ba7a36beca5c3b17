package ban

import (
	"context"
	"errors"
	"slices"
)

// copyBatch is how many records Copy gathers before it passes them on. In a ledger they make about one full file.
const copyBatch = 1 << 17

// Source visits records, in batches that the visitor may keep or change. Snapshot.Each is one.
type Source func(ctx context.Context, visit func([]Record) error) error

// Source returns all of the ledger's records.
func (l Ledger) Source() Source { return Snapshot{Ledger: l}.Each }

// Load returns the set of the source's records.
func (s Source) Load(ctx context.Context) (*Set, error) {
	set := new(Set)
	return set, s(ctx, func(records []Record) error {
		set.Add(records...)
		return nil
	})
}

// InForce returns the source's unlifted bans of the rows of some roots, or of any if none is given.
// A name such as "staging" may also have held copies of other collections,
// and a lift that was made in a copy must not reach its original.
func (s Source) InForce(roots ...string) Source {
	return func(ctx context.Context, visit func([]Record) error) error {
		all, err := s.Load(ctx)
		if err != nil || all.Empty() {
			return err
		}
		return s(ctx, func(records []Record) error {
			return visit(slices.DeleteFunc(records, func(r Record) bool {
				return r.Lifted || len(roots) > 0 && !slices.Contains(roots, r.Note.Root) || all.Has(Record{Key: r.Key, ID: r.ID, Lifted: true})
			}))
		})
	}
}

// AddAndCompact is Add, for a ledger that no replica keeps compact or counts. The records can hide no earlier loss, and no later one.
func (l Ledger) AddAndCompact(ctx context.Context, records []Record) error {
	set, whole, err := l.doubt(ctx, All)
	if err == nil {
		err = l.Add(ctx, records)
	}
	if err != nil {
		return err
	}
	set.Add(records...)
	for _, within := range whole {
		n, sum := set.countIn(within)
		if err := errors.Join(l.Tally(ctx, within, n, sum), l.PruneTallies(ctx, within)); err != nil {
			return err
		}
	}
	return l.Compact(ctx, All)
}

// Copy passes to add the records of some sources that target lacks, and returns how many there were. Lifts go first, so that
// a ban which was lifted long ago deletes no row. Copy reads target only if the sources have some record, and then holds it as a Set.
func Copy(ctx context.Context, sources []Source, target Source, add func([]Record) error) (int, error) {
	c := copier{target: target, add: add}
	err := c.pass(ctx, sources, true)
	if err == nil && c.deferred {
		err = c.pass(ctx, sources, false)
	}
	return c.copied, err
}

type copier struct {
	target   Source
	add      func([]Record) error
	held     *Set     // the target's records and those found since, or nil until a source has any
	missing  []Record // found, and not yet added
	deferred bool     // the pass for lifts met a ban that the target lacks
	copied   int
}

func (c *copier) pass(ctx context.Context, sources []Source, onlyLifts bool) error {
	visit := func(records []Record) (err error) {
		if c.held == nil && len(records) > 0 {
			c.held, err = c.target.Load(ctx)
			if err != nil {
				return err
			}
		}
		for _, r := range records {
			switch {
			case c.held.Has(r):
			case onlyLifts && !r.Lifted:
				c.deferred = true
			default:
				c.held.Add(r)
				c.missing = append(c.missing, r)
			}
		}
		if len(c.missing) < copyBatch {
			return nil
		}
		return c.flush()
	}
	for _, source := range sources {
		if err := source(ctx, visit); err != nil {
			return err
		}
	}
	return c.flush()
}

func (c *copier) flush() error {
	if len(c.missing) == 0 {
		return nil
	}
	batch := c.missing
	c.copied, c.missing = c.copied+len(batch), nil
	return c.add(batch)
}

// Concat returns a source that has the records of all of some others.
func Concat(sources ...Source) Source {
	return func(ctx context.Context, visit func([]Record) error) error {
		for _, source := range sources {
			if err := source(ctx, visit); err != nil {
				return err
			}
		}
		return nil
	}
}

// Save adds the records that the ledger lacks of a source, and returns how many there were. It is for a ledger that no replica keeps.
func (l Ledger) Save(ctx context.Context, source Source) (int, error) {
	return Copy(ctx, []Source{source}, l.Source(), func(records []Record) error { return l.AddAndCompact(ctx, records) })
}
