package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	version      = 3
	manifestFile = "manifest.json"
)

// Manifest describes one backup. It is written last, so a folder without one is not a backup.
type Manifest struct {
	Version int
	// Checksum is the SHA-256 of the manifest's text, with this field empty. Older programs wrote none.
	Checksum string
	// Sequence is above that of every backup that was in the collection's folder when this one began.
	// Times cannot order backups, since a log follows a wrong clock. Older programs wrote none.
	Sequence uint64
	admin.Snapshot
	Rows  int64
	Parts []Part
	// Related lists the collections that share this one's rows, itself included.
	Related []Related
	// Forgotten is the latest time at which a collection was dropped that Related may lack, or 0.
	Forgotten hlc.Timestamp `json:",omitempty"`
	// Known has the related deletes, of keys that are among the backup's rows, that were in the cluster or the place
	// when it was made. Its files are written by deletionWriter. Manifests before version 3 have none: see older.go.
	Known []Part `json:",omitempty"`
	// Earlier has the folders of the related backups that were in the place when this one began.
	Earlier []string `json:",omitempty"`
	// BanRecords says how many bans and lifts the place had, once this backup had added its own, under each related name that had any.
	// It also counts those that the cluster had lost, so that a restore misses them.
	BanRecords map[string]int `json:",omitempty"`
	// LostBans has those losses, for the caller of Backup. It is not stored.
	LostBans []error `json:"-"`
	// Audit has the collection's part of the audit log, in audit.Excerpts.
	Audit []Part `json:",omitempty"`
	// DeleteVersions has the collection's record of deletes, in lastwrite.Excerpts, if it has had versioned ones.
	DeleteVersions []Part `json:",omitempty"`
	// AuditWarnings says, for the caller of Backup, why that may lack some records. It is not stored.
	AuditWarnings []string `json:"-"`
	// Quiet is only in manifests of version 2. It has intervals in which the collection certainly had no delete, oldest first.
	Quiet []takedown.Interval `json:",omitempty"`
}

// Related is what a backup knows of one related collection in its cluster.
type Related struct {
	admin.Relative
	// Position is how far that collection's logs had got when the backup was made. A restore must have all its
	// later deletes. It is hlc.Max if the collection had been dropped, which holds only while that drop does: see reach.
	Position hlc.Timestamp
	// Takedowns has its deletes since the previous backup, for the sake of earlier backups.
	// They are complete over the intervals in Covered.
	Takedowns []Part              `json:",omitempty"`
	Covered   []takedown.Interval `json:",omitempty"`
	// Sums describes the deletes that the cluster's record had up to Position. The next backup copies every hour that differs.
	Sums hourlySums `json:",omitempty"`
}

// position returns how far a collection's logs had got when the backup was made, or 0 if it knew nothing of it.
// The description must be the newest that is known.
func (m *Manifest) position(of admin.Relative) hlc.Timestamp {
	noted, _ := m.note(of)
	return m.reach(noted, of)
}

// note returns what the backup knows of a collection, if anything.
func (m *Manifest) note(of admin.Relative) (Related, bool) {
	for _, r := range m.Related {
		if r.Is(of) {
			return r, true
		}
	}
	return Related{}, false
}

// reach returns the position that m has noted for a collection, given the newest description of that one.
func (m *Manifest) reach(noted Related, now admin.Relative) hlc.Timestamp {
	return limitToDrop(noted.Position, noted.DroppedAt, m.Time, now)
}

// limitToDrop interprets a position that was noted at some time. One of hlc.Max says that the collection had been dropped, and
// so can have no later deletes. But a rollback of the store may have undone that drop, and the collection is then live, or has been
// dropped at another time. The note then reaches only to the drop, or to its own time if an older program made the drop.
func limitToDrop(position, droppedAt, notedAt hlc.Timestamp, now admin.Relative) hlc.Timestamp {
	sameDrop := now.DroppedAt == droppedAt && (now.Dropped || droppedAt != 0)
	if position != hlc.Max || sameDrop {
		return position
	}
	return cmp.Or(droppedAt, notedAt)
}

// subject identifies the collection that was backed up.
func (m *Manifest) subject() admin.Relative {
	return admin.Relative{Cluster: m.Cluster, ID: m.Collection.ID, Root: m.Collection.Root(m.Cluster)}.Named(m.Collection)
}

// hasOwnName reports whether a collection had the backed-up one's name, in the same cluster.
func (m *Manifest) hasOwnName(c collection) bool {
	return c.cluster == m.Cluster && (c.name == m.Collection.Name || c.id == m.Collection.ID)
}

// Part is a file in a backup's folder.
type Part struct {
	Name   string
	SHA256 []byte
}

// Name is the backup's time, in a form that sorts.
func (m *Manifest) Name() string { return nameAt(m.Time) }

func nameAt(t hlc.Timestamp) string { return t.Time().UTC().Format("20060102T150405.000Z") }

func (m *Manifest) path(file string) string { return path.Join(m.Collection.Name, m.Name(), file) }

func (m *Manifest) put(ctx context.Context, store blob.Store, parts *[]Part, format string, data []byte) error {
	sum := sha256.Sum256(data)
	part := Part{fmt.Sprintf(format, len(*parts)), sum[:]}
	*parts = append(*parts, part)
	return store.Put(ctx, m.path(part.Name), data)
}

func (m *Manifest) get(ctx context.Context, store blob.Store, part Part) ([]byte, error) {
	data, err := store.Get(ctx, m.path(part.Name))
	if sum := sha256.Sum256(data); err == nil && !bytes.Equal(sum[:], part.SHA256) {
		err = damagedPart(m.path(part.Name))
	}
	return data, err
}

// damagedPart is the error for a file, of that name, that was read and is not what was stored.
type damagedPart string

func (name damagedPart) Error() string { return string(name) + " is damaged: it fails its checksum" }
func (damagedPart) Unwrap() error      { return blob.ErrDamaged }

// confirmPlace follows the finding that a file is lost. It fails if a file of m is missing too, as all are while the place is not mounted.
func (m *Manifest) confirmPlace(ctx context.Context, store blob.Store, file string) error {
	if err := store.ReadAt(ctx, m.path(file), make([]byte, 1), 0); err != nil {
		return fmt.Errorf("cannot read the place; check that it is mounted: %w", err)
	}
	return nil
}

// readRows passes the backup's rows to visit, always in the same order.
func (m *Manifest) readRows(ctx context.Context, store blob.Store, visit func(*schema.Rows) error) error {
	for _, part := range m.Parts {
		data, err := m.get(ctx, store, part)
		if err != nil {
			return err
		}
		file, err := parquetio.Open(bytes.NewReader(data), int64(len(data)))
		if err == nil {
			err = file.Read(&m.Collection.Schema, visit)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", m.path(part.Name), err)
		}
	}
	return nil
}

// readTakedowns passes to visit the backup's copy of one collection's deletes. It reports whether none of its files is lost.
func (m *Manifest) readTakedowns(ctx context.Context, store blob.Store, r Related, visit func(takedown.Entry) error) (whole bool, err error) {
	whole = true
	for _, part := range r.Takedowns {
		var entries []takedown.Entry
		data, err := m.get(ctx, store, part)
		if err != nil && !blob.IsLost(err) {
			return false, fmt.Errorf("cannot read the deletes in backup %s: %w", m.path(""), err)
		}
		if err == nil {
			entries, err = takedown.Unmarshal(data)
		}
		if err != nil {
			whole = false
			continue
		}
		if err := eachEntry(visit)(entries); err != nil {
			return false, err
		}
	}
	return whole, ctx.Err()
}

// eachEntry turns a visitor of entries into one of batches.
func eachEntry(visit func(takedown.Entry) error) func([]takedown.Entry) error {
	return func(entries []takedown.Entry) error {
		for _, e := range entries {
			if err := visit(e); err != nil {
				return err
			}
		}
		return nil
	}
}

// List returns the backups of a collection, oldest first. It also returns, by name, why any others cannot be read.
func List(ctx context.Context, store blob.Store, collection string) (backups []*Manifest, unreadable map[string]error, err error) {
	objects, err := store.List(ctx, collection+"/")
	unreadable = map[string]error{}
	for _, object := range objects {
		if path.Base(object.Name) != manifestFile {
			continue
		}
		// A manifest that merely could not be fetched may be whole, and later backups must be numbered after it.
		text, err := store.Get(ctx, object.Name)
		if err != nil && !blob.IsLost(err) {
			return nil, nil, err
		}
		var m *Manifest
		if err == nil {
			m, err = parseManifest(object.Name, text)
		}
		if err != nil {
			unreadable[path.Base(path.Dir(object.Name))] = err
			continue
		}
		backups = append(backups, m)
	}
	slices.SortFunc(backups, compareAge)
	return backups, unreadable, err
}

// listing is what a place has of some collections.
type listing struct {
	backups []*Manifest // oldest first
	// damaged has the manifests, of any collection, that cannot be parsed.
	damaged []damagedManifest
}

// listRelated lists the backups, under any name, of the collections that are related.
func listRelated(ctx context.Context, store blob.Store, related func(admin.Relative) bool) (l listing, err error) {
	objects, err := store.List(ctx, "")
	for _, object := range objects {
		if path.Base(object.Name) != manifestFile {
			continue
		}
		text, err := store.Get(ctx, object.Name)
		if err != nil && !blob.IsLost(err) {
			return listing{}, fmt.Errorf("cannot read %s: %w", object.Name, err)
		}
		if errors.Is(err, blob.ErrNotFound) {
			continue
		}
		m, err := parseManifest(object.Name, text)
		if err != nil {
			l.damaged = append(l.damaged, damagedManifest{path.Dir(object.Name), text, err})
		} else if related(m.subject()) {
			l.backups = append(l.backups, m)
		}
	}
	slices.SortFunc(l.backups, func(a, b *Manifest) int { return cmp.Compare(a.Time, b.Time) })
	return l, cmp.Or(err, ctx.Err())
}

// restoredFrom returns the one of some backups that a collection was restored from, or nil.
func restoredFrom(def *catalog.Collection, backups []*Manifest) *Manifest {
	for _, m := range backups {
		if def.Origin != nil && m.subject().GlobalID() == def.Origin.Parent && m.Time == def.Origin.BackupTime {
			return m
		}
	}
	return nil
}

// compareAge orders two backups of one name. Sequences are equal if the backups overlapped or
// have none. Within a cluster, a collection with a higher ID had the name later.
func compareAge(a, b *Manifest) int {
	order := cmp.Compare(a.Sequence, b.Sequence)
	if a.Cluster == b.Cluster {
		order = cmp.Or(order, cmp.Compare(a.Collection.ID, b.Collection.ID))
	}
	return cmp.Or(order, cmp.Compare(a.Time, b.Time))
}

// marshal returns the manifest's text, and sets its checksum.
func (m *Manifest) marshal() ([]byte, error) {
	m.Checksum = ""
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return nil, err
	}
	m.Checksum = checksum(text)
	return json.MarshalIndent(m, "", "  ")
}

func checksum(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

func readManifest(ctx context.Context, store blob.Store, name string) (*Manifest, error) {
	text, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	return parseManifest(name, text)
}

func parseManifest(name string, text []byte) (*Manifest, error) {
	m := &Manifest{}
	err := json.Unmarshal(text, m)
	if m.Version > version {
		return nil, fmt.Errorf("%s has version %d, and this program reads only up to %d", name, m.Version, version)
	}
	if err != nil || m.Collection == nil || m.path(manifestFile) != name {
		return nil, errors.Join(fmt.Errorf("%s is damaged, or has been moved", name), err)
	}
	// Either field marks a manifest that has a checksum, so damage to one cannot turn the check off.
	if (m.Checksum != "" || m.Sequence != 0) && m.Checksum != checksum(bytes.Replace(text, []byte(m.Checksum), nil, 1)) {
		return nil, fmt.Errorf("%s is damaged: it fails its checksum", name)
	}
	if m.Version == 1 && m.Related == nil {
		if err := m.convertVersion1(text); err != nil {
			return nil, fmt.Errorf("%s is damaged: %w", name, err)
		}
	}
	// This is as much as can be checked in a manifest that has none.
	if own, ok := m.note(admin.Relative{Cluster: m.Cluster, ID: m.Collection.ID}); !ok || own.Position != m.Time {
		return nil, fmt.Errorf("%s is damaged: it disagrees with itself about the backup's time", name)
	}
	for i := range m.Related {
		if r := &m.Related[i]; r.ID == m.Collection.ID && r.Created == 0 {
			r.Created = m.Collection.Created()
		}
		// The programs that did not record roots listed a restored collection only if it had the backup's.
		switch r := &m.Related[i]; {
		case r.Root != "":
		case r.Restored:
			r.Root = m.subject().Root
		default:
			r.Root = r.GlobalID()
		}
	}
	return m, nil
}

// commit makes the backup one that can be restored. It reads every file back, since a place may
// damage what it is given, or be unmounted part of the way through.
func (m *Manifest) commit(ctx context.Context, store blob.Store) error {
	parts := slices.Concat(m.Parts, m.Known, m.Audit, m.DeleteVersions)
	for _, r := range m.Related {
		parts = append(parts, r.Takedowns...)
	}
	for _, part := range parts {
		if _, err := m.get(ctx, store, part); err != nil {
			return fmt.Errorf("the backup cannot be read back: %w", err)
		}
	}
	text, err := m.marshal()
	if err != nil {
		return err
	}
	name := m.path(manifestFile)
	if err := store.Put(ctx, name, text); err != nil {
		return err
	}
	if _, err := readManifest(ctx, store, name); err != nil {
		return errors.Join(fmt.Errorf("the backup cannot be read back: %w", err), store.Delete(ctx, name))
	}
	return nil
}
