package ban

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/panics"
)

const (
	// fullFileBytes is the size from which a file is merged no more. It is about 300,000 records that share their notes.
	fullFileBytes = 8 << 20
	// mergeWidth is the fewest files that are merged at once.
	mergeWidth = 4
)

// Compact merges the small files that begin in a range, and restores any copy that is missing. Afterwards the range has a file for
// every fullFileBytes, and a number of smaller ones that grows with the logarithm of that size.
func (l Ledger) Compact(ctx context.Context, within Range) error {
	for {
		files, err := l.listOnce(ctx, within)
		if err != nil {
			return err
		}
		inputs := chooseInputs(slices.DeleteFunc(files, func(f file) bool { return !within.contains(f.First) }))
		if len(inputs) == 0 {
			return nil
		}
		err = l.merge(ctx, inputs)
		if errors.Is(err, errGone) {
			return nil // Somebody else is at work here.
		}
		if err != nil {
			return err
		}
	}
}

// chooseInputs returns the next files to rewrite as one, or none. It merges the smallest files, up to the largest one
// that is no bigger than the others together, so a record is rewritten about once each time that its file doubles.
func chooseInputs(files []file) (inputs []file) {
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(a.size, b.size) })
	var total int64
	for i, f := range files {
		if f.size >= fullFileBytes || total >= fullFileBytes && inputs != nil {
			break
		}
		if i+1 >= mergeWidth && f.size <= total {
			inputs = files[:i+1]
		}
		total += f.size
	}
	if i := slices.IndexFunc(files, func(f file) bool { return f.copies < len(copySuffixes) }); i >= 0 && inputs == nil {
		return files[i : i+1]
	}
	return inputs
}

func (l Ledger) merge(ctx context.Context, inputs []file) error {
	var records []Record
	for _, f := range inputs {
		some, err := l.read(ctx, f, withNotes)
		if err != nil {
			return err
		}
		records = append(records, some...)
	}
	output, err := l.add(ctx, records)
	if err != nil {
		return err
	}
	var deletes panics.Group // They go together, since a reader must list again for as long as files are going.
	deletes.SetLimit(partsAtOnce)
	for _, f := range inputs {
		if f.name == output { // It already held all that the others did.
			continue
		}
		for _, suffix := range copySuffixes {
			deletes.Go(func() error { return l.store.Delete(ctx, l.folder+f.name+suffix) })
		}
	}
	return deletes.Wait()
}
