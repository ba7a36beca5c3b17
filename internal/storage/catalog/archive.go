package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	archiveFolder = "catalog/archive/"
	// archiveFormat gives the folder of the archive of so many blocks. It is a ledger of one record, for its checksum and spare.
	archiveFormat = archiveFolder + "%020d/"
	// A cluster with fewer drops and changes than these forgets nothing, however old it is.
	archivedOutlines = 256
	archivedNonces   = 4096
)

// ErrForgotten means that a version is older than the horizon, and than all that the archive has.
var ErrForgotten = errors.New("that version of the catalog has been forgotten")

// archive replaces the summaries that are older than the horizon, and has a bounded size.
// Each is stored before the last one and its summaries are deleted. So what a reader has
// seen is complete if the newest archive is the same afterwards as it was before.
type archive struct {
	blocks uint64 // how many it stands for

	// Nonces are those of its last versions.
	Nonces []uint64 `json:"Nonces"`
	// Collections has the outlines of the last collections to leave the catalog, in that order.
	// A lost version has one with only its ID, as in History.
	Collections []*Collection `json:"Collections"`
	// Forgotten is the latest time at which any other collection was dropped, or 0 if there is none.
	Forgotten hlc.Timestamp `json:"Forgotten"`
}

// end returns the first version that a does not stand for.
func (a *archive) end() uint64 { return a.blocks * PruneBlock }

func (a *archive) nonce(version uint64) (uint64, error) {
	age := a.end() - version
	if age > uint64(len(a.Nonces)) {
		return 0, ErrForgotten
	}
	return a.Nonces[uint64(len(a.Nonces))-age], nil
}

// Past describes the catalog as it was a horizon ago.
type Past struct {
	Version uint64
	Time    hlc.Timestamp
	// Had reports whether that version had a collection.
	Had func(ID) bool
}

// add extends a by the next block.
func (a *archive) add(s summary, past Past) {
	for i, nonce := range s.Nonces {
		id := ID(a.end()) + ID(i)
		if nonce == 0 && id != 0 && !slices.ContainsFunc(s.Collections, hasID(id)) {
			s.Collections = append(s.Collections, &Collection{ID: id})
		}
	}
	for _, def := range s.Collections {
		if !past.Had(def.ID) { // Any other is in later versions too.
			a.Collections = append(slices.DeleteFunc(a.Collections, hasID(def.ID)), def)
		}
	}
	for len(a.Collections) > archivedOutlines {
		a.Forgotten = max(a.Forgotten, cmp.Or(a.Collections[0].DroppedAt(), past.Time))
		a.Collections = a.Collections[1:]
	}
	a.Nonces = append(a.Nonces, s.Nonces[:]...)
	a.Nonces = a.Nonces[max(len(a.Nonces)-archivedNonces, 0):]
	a.blocks++
}

func hasID(id ID) func(*Collection) bool {
	return func(def *Collection) bool { return def.ID == id }
}

// Expire moves to the archive the summaries of the blocks before a version that is older than the horizon.
func (l *Ledger) Expire(ctx context.Context, past Past) error {
	if past.Version < PruneBlock {
		return nil
	}
	summarised, _, err := l.summaries.Latest(ctx)
	if err != nil || summarised == 0 {
		return err
	}
	blocks := min(past.Version/PruneBlock, summarised-1) // The newest summary stays, to mark the end of its ledger.
	var next *archive
	var grown bool
	err = l.withArchive(ctx, func(a *archive) error {
		next, grown = a, a.blocks < blocks
		for a.blocks < blocks {
			s, err := l.summary(ctx, a.blocks)
			if err != nil && !blob.IsLost(err) {
				return err
			}
			a.add(s, past)
		}
		return nil
	})
	if err != nil || !grown {
		return err
	}
	if err := l.storeArchive(ctx, next); err != nil {
		return err
	}
	return errors.Join(
		l.deleteBefore(ctx, archiveFolder, next.blocks),
		l.deleteBefore(ctx, summaryFolder+"records/", next.blocks+1),
		l.deleteBefore(ctx, summaryFolder+"spares/", next.blocks+1))
}

func (l *Ledger) storeArchive(ctx context.Context, a *archive) error {
	data, err := json.Marshal(a)
	if err != nil {
		return err
	}
	folder := blob.NewLedger(l.store, fmt.Sprintf(archiveFormat, a.blocks))
	if err := folder.Publish(ctx, 1, data); err != nil {
		return err
	}
	return folder.Duplicate(ctx)
}

// deleteBefore deletes the objects in a folder whose names begin with a number below n.
func (l *Ledger) deleteBefore(ctx context.Context, folder string, n uint64) error {
	objects, err := l.store.List(ctx, folder)
	if err != nil {
		return err
	}
	first := fmt.Sprintf("%s%020d", folder, n)
	return blob.DeleteAll(ctx, l.store, slices.DeleteFunc(objects, func(o blob.Object) bool { return o.Name >= first }))
}

// withArchive passes the newest archive to read, and does so again if another replaced it meanwhile.
func (l *Ledger) withArchive(ctx context.Context, read func(*archive) error) error {
	blocks, err := l.archivedBlocks(ctx)
	if err != nil {
		return err
	}
	for {
		a, err := l.readArchive(ctx, blocks)
		if err != nil {
			return err
		}
		readErr := read(a)
		after, err := l.archivedBlocks(ctx)
		if err != nil || after == blocks {
			return cmp.Or(err, readErr)
		}
		blocks = after
	}
}

func (l *Ledger) archivedBlocks(ctx context.Context) (blocks uint64, err error) {
	objects, err := l.store.List(ctx, archiveFolder)
	for _, object := range objects {
		var n uint64
		if _, err := fmt.Sscanf(object.Name, archiveFormat, &n); err == nil {
			blocks = max(blocks, n)
		}
	}
	return blocks, err
}

// readArchive returns the archive of so many blocks. One that is lost has forgotten everything.
func (l *Ledger) readArchive(ctx context.Context, blocks uint64) (*archive, error) {
	a := &archive{blocks: blocks}
	if blocks == 0 {
		return a, nil
	}
	data, err := blob.NewLedger(l.store, fmt.Sprintf(archiveFormat, blocks)).Get(ctx, 1)
	if blob.IsLost(err) {
		a.Forgotten = hlc.At(time.Now())
		return a, nil
	}
	if err != nil {
		return nil, err
	}
	return a, json.Unmarshal(data, a)
}
