package ban

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Folder is where a store keeps every ledger.
const Folder = "bans/"

// A ledger cannot be recomputed, so each of its files is stored under both of these suffixes.
var copySuffixes = [...]string{".a", ".b"}

// A look-up reads a little of many files, and so waits mostly for round trips. A load is bounded by memory.
const partsAtOnce, wholeFilesAtOnce = 32, 4

// Ledger is the sealed records of every collection that has had one name. It does not depend on a collection's
// ID or shard count, so it outlives a drop. It may be in a cluster's store or in a place for backups.
//
// It is the union of the files in its folder. A file is named by its contents, and is deleted only once a file that
// includes it has been stored. Any number of processes may therefore add, merge and read at once.
type Ledger struct {
	store  blob.Store
	folder string
}

// NewLedger returns the ledger of a collection's name.
func NewLedger(store blob.Store, collection string) Ledger {
	return Ledger{store, Folder + collection + "/"}
}

// Names returns the names that have a ledger in a store, in order. One that has lost all its files counts.
func Names(ctx context.Context, store blob.Store) ([]string, error) {
	objects, err := store.List(ctx, Folder)
	var names []string
	for _, object := range objects {
		name, rest, _ := strings.Cut(strings.TrimPrefix(object.Name, Folder), "/")
		if _, ok := parseName(rest); ok || isLink(rest) || strings.HasPrefix(rest, tallyFolder) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// Add stores records. It may reorder them.
func (l Ledger) Add(ctx context.Context, records []Record) error {
	_, err := l.add(ctx, records)
	return err
}

// add returns the name of the file that it stored.
func (l Ledger) add(ctx context.Context, records []Record) (string, error) {
	if len(records) == 0 {
		return "", nil
	}
	name, data := encodeFile(normalize(records))
	var puts panics.Group
	for _, suffix := range copySuffixes {
		puts.Go(func() error {
			err := l.store.Put(ctx, l.folder+name+suffix, data)
			if errors.Is(err, blob.ErrExists) {
				return nil
			}
			return err
		})
	}
	return name, puts.Wait()
}

// listOnce returns the files that overlap a range. It may miss both the inputs and the output of a merge that runs meanwhile.
func (l Ledger) listOnce(ctx context.Context, within Range) ([]file, error) {
	objects, err := l.store.List(ctx, l.folder)
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", l.folder, err)
	}
	return l.filesAmong(objects, within), nil
}

func (l Ledger) filesAmong(objects []blob.Object, within Range) (files []file) {
	for _, object := range objects {
		name, suffix := strings.TrimPrefix(object.Name, l.folder), path.Ext(object.Name)
		f, ok := parseName(strings.TrimSuffix(name, suffix))
		if !ok || !slices.Contains(copySuffixes[:], suffix) || !f.overlaps(within) {
			continue
		}
		if len(files) == 0 || files[len(files)-1].name != f.name {
			files = append(files, f)
		}
		last := &files[len(files)-1]
		last.copies, last.size = last.copies+1, max(last.size, object.Size)
	}
	return files
}

// Empty reports whether the ledger is sure never to have had a record in a range. It lists twice, for eachFile's reason.
func (l Ledger) Empty(ctx context.Context, within Range) (bool, error) {
	for range 2 {
		objects, err := l.store.List(ctx, l.folder)
		if err != nil || len(l.filesAmong(objects, within))+len(l.talliesAmong(objects, within)) > 0 {
			return false, err
		}
	}
	return true, nil
}

// fromEitherCopy calls read with the name of each copy of a file in turn, until one call succeeds.
func (l Ledger) fromEitherCopy(f file, read func(object string) error) error {
	var problems []error
	var unread error // A copy that the store failed to read may be whole, so the file is not known to be damaged.
	for _, suffix := range copySuffixes {
		object := l.folder + f.name + suffix
		err := read(object)
		if err == nil {
			return nil
		}
		if !errors.Is(err, blob.ErrNotFound) {
			problems = append(problems, fmt.Errorf("%s: %w", object, err))
		}
		if !blob.IsLost(err) && !errors.Is(err, errVersion) {
			unread = errors.Join(unread, fmt.Errorf("%s: %w", object, err))
		}
	}
	if unread != nil {
		return unread
	}
	if problems == nil {
		return fmt.Errorf("%w: %s", errGone, l.folder+f.name)
	}
	return errors.Join(problems...)
}

// read returns all of a file's records. If it meets a damaged copy and then a good one, it tries to replace the first.
func (l Ledger) read(ctx context.Context, f file, wanted detail) (records []Record, err error) {
	var damaged string
	err = l.fromEitherCopy(f, func(object string) error {
		data, err := l.store.Get(ctx, object)
		if err != nil {
			return err
		}
		records, err = decodeFile(data, wanted)
		if err != nil {
			damaged = object
		} else if damaged != "" && l.store.Delete(ctx, damaged) == nil {
			_ = l.store.Put(ctx, damaged, data) // If this fails, Compact finds the copy missing.
		}
		return err
	})
	return records, err
}

// each visits every record in a range, a file at a time and in no order. Some may be visited twice.
func (l Ledger) each(ctx context.Context, within Range, wanted detail, visit func([]Record) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var visiting sync.Mutex
	err := l.eachFile(ctx, within, wholeFilesAtOnce, func(f file) error {
		records, err := l.read(ctx, f, wanted)
		if err != nil {
			return err
		}
		records = slices.DeleteFunc(records, func(r Record) bool { return !within.contains(r.Key.Hash) })
		visiting.Lock()
		defer visiting.Unlock()
		if ctx.Err() == nil {
			err = visit(records)
		}
		if err != nil {
			stop(err)
		}
		return err
	})
	return cmp.Or(context.Cause(ctx), err)
}

// Load returns the set of the records in a range.
func (l Ledger) Load(ctx context.Context, within Range) (*Set, error) {
	set := new(Set)
	err := l.each(ctx, within, withoutNotes, func(records []Record) error {
		set.Add(records...)
		return nil
	})
	return set, err
}
