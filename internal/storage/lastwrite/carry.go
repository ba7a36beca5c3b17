package lastwrite

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// A collection that takes over another's rows, by a restore or a switch of names, takes over its event stream too. So the record of
// deletes is exported, and carried into the new collection's through its logs. To carry the same entries twice changes nothing.

// excerptBytes ends an Excerpt, which becomes one log entry. It is the size of the chunks of other large writes.
const excerptBytes = 256 << 10

// Excerpt is a part of the deletes that one shard has on record, with their versions.
type Excerpt struct {
	Shard, Shards int
	Entries       []byte
}

// Check refuses an excerpt that Export cannot have made.
func (e *Excerpt) Check() error {
	if e.Shard < 0 || e.Shard >= e.Shards || len(e.Entries)%entryBytes != 0 || len(e.Entries) > 2*excerptBytes {
		return errors.New("this is no excerpt of a record of deletes")
	}
	return nil
}

// Export passes to visit the sealed deletes of a collection that are within the horizon. If it has been dropped, the name's next
// collection may have inherited them, so that one's are included. Large runs are held in dir meanwhile.
func Export(ctx context.Context, expiry *Expiry, dir string, of catalog.RecordOf, visit func(Excerpt) error) (err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	expired, err := expiry.refresh(ctx)
	if err != nil {
		return err
	}
	// Inherited and carried entries are from logs that the mark cannot name: see inherit.
	expiredBefore := min(expired.Wall, hlc.At(time.Now().Add(-expiry.horizon())))
	s := Shard{Store: expiry.Store, Name: of.RecordName}
	namesakes, err := s.listNamesakes(ctx)
	for _, n := range namesakes {
		for index := 0; err == nil && n.id >= of.ID && index < len(n.byShard); index++ {
			f := &folder{store: s.Store, path: s.nameFolder() + fmt.Sprintf(shardFolderFormat, n.id, index, len(n.byShard)), dir: dir}
			err = f.export(ctx, expiredBefore, func(entries []byte) error { return visit(Excerpt{index, len(n.byShard), entries}) })
		}
	}
	return err
}

func (f *folder) export(ctx context.Context, after hlc.Timestamp, visit func(entries []byte) error) error {
	defer f.keepOnly(nil)
	c, err := f.loadThroughMerges(ctx)
	if err != nil {
		return err
	}
	var cursors []cursor
	for _, r := range c.runs {
		cursors = append(cursors, r.cursor().after(after))
	}
	var entries []byte
	var last entry
	for next := interleave(cursors); ; {
		e, err := next()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		// A version stays with the entry that has its time.
		if len(entries) > 0 && (err != nil || len(entries) >= excerptBytes && e.digest&^slotMask != last.digest&^slotMask) {
			if err := visit(entries); err != nil {
				return err
			}
			entries = nil
		}
		if err != nil {
			return nil
		}
		if e.digest&callBit == 0 {
			entries, last = e.appendTo(entries), e
		}
	}
}

// loadThroughMerges reads all of a folder's runs. It lists them again if a leader merges some meanwhile.
func (f *folder) loadThroughMerges(ctx context.Context) (coverage, error) {
	for merges := 0; ; merges++ {
		objects, err := f.store.List(ctx, f.path)
		if err != nil {
			return coverage{}, err
		}
		c, err := f.load(ctx, objects, hlc.Max)
		if !errors.Is(err, blob.ErrNotFound) || merges == maxMergesMet {
			return c, err
		}
	}
}

// appendCarried adds the entries that a change carries. Any from a clock that is ahead are dated just before the change.
// Such a delete loses its version, since its time could no longer be told from that of a later delete without one.
func appendCarried(entries []entry, c *growing.Change) []entry {
	data := []byte(c.Carried)
	var ahead uint64 // the digest of the last such entry
	for i := range len(data) / entryBytes {
		switch e := entryAt(data, i); {
		case isVersion(e.time) && e.digest&^slotMask == ahead:
		case isVersion(e.time) || e.time < c.Time-1:
			entries = append(entries, e)
		case isFollowedByVersion(data, i):
			ahead = e.digest
		default:
			entries = append(entries, entry{e.digest, c.Time - 1})
		}
	}
	return entries
}

// isFollowedByVersion reports whether an entry has the time of a versioned delete.
func isFollowedByVersion(data []byte, i int) bool {
	digest := entryAt(data, i).digest
	for i++; i < len(data)/entryBytes && entryAt(data, i).digest&^slotMask == digest; i++ {
		if isVersion(entryAt(data, i).time) {
			return true
		}
	}
	return false
}
