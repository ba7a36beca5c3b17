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
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	version      = 2
	manifestFile = "manifest.json"
	// takedownsPerPart makes files of about 17 MB.
	takedownsPerPart = 1 << 20
	// A backup whose name is taken begins again after namePause, at most nameAttempts times in all.
	namePause    = 250 * time.Millisecond
	nameAttempts = 10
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
	// Writes is set only if a restore links the collection to another.
	Writes *Writes `json:",omitempty"`
	// Quiet has the longest intervals before the backup in which its collection certainly had no delete, oldest first.
	Quiet []takedown.Interval `json:",omitempty"`
}

// Related is what a backup knows of one related collection in its cluster.
type Related struct {
	admin.Relative
	// Position is how far that collection's logs had got when the backup was made. Clocks
	// differ, so this, and not the backup's time, says which of its deletes came later.
	// It is hlc.Max if the collection had been dropped, which holds only while that drop does: see reach.
	Position hlc.Timestamp
	// Takedowns has its deletes since the previous backup, for the sake of earlier backups.
	// They are complete over the intervals in Covered.
	Takedowns []Part              `json:",omitempty"`
	Covered   []takedown.Interval `json:",omitempty"`
}

// position returns how far a collection's logs had got when the backup was made, if it knew of it.
// The description must be the newest that is known.
func (m *Manifest) position(of admin.Relative) (hlc.Timestamp, bool) {
	noted, ok := m.note(of)
	return m.reach(noted, of), ok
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

// mayFollow reports whether m may be no older than another backup. Their times alone cannot
// show that it is older, since they may be from different logs, and a log follows a wrong clock.
func (m *Manifest) mayFollow(other *Manifest) bool {
	sameName := m.Collection.Name == other.Collection.Name
	if m.Time >= other.Time || sameName && m.Sequence > other.Sequence {
		return true
	}
	id := other.subject().GlobalID()
	if origin := m.Collection.Origin; origin != nil && origin.Parent == id && origin.BackupTime >= other.Time {
		return true
	}
	for _, r := range other.Related {
		if r.GlobalID() != id {
			continue
		}
		noted, ok := m.note(r.Relative)
		if ok && noted.Position != hlc.Max {
			return noted.Position >= other.Time
		}
		// A backup of a collection that is later than its drop was made after a rollback had undone that drop.
		if ok && noted.DroppedAt != 0 {
			return noted.DroppedAt >= other.Time
		}
	}
	return !sameName || m.Sequence == other.Sequence
}

// subject identifies the collection that was backed up.
func (m *Manifest) subject() admin.Relative {
	return admin.Relative{Cluster: m.Cluster, ID: m.Collection.ID, Name: m.Collection.Name, Root: m.Collection.Root(m.Cluster)}
}

// Part is a file in a backup's folder.
type Part struct {
	Name   string
	SHA256 []byte
}

// Name is the backup's time, in a form that sorts.
func (m *Manifest) Name() string { return m.Time.Time().UTC().Format("20060102T150405.000Z") }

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
		err = fmt.Errorf("%s is damaged: it fails its checksum", m.path(part.Name))
	}
	return data, err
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
		if err != nil && !errors.Is(err, blob.ErrNotFound) && !errors.Is(err, blob.ErrDamaged) {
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
	if m.Version != version && m.Version != 0 {
		return nil, fmt.Errorf("%s has version %d, and this program reads only %d", name, m.Version, version)
	}
	if err != nil || m.Collection == nil || m.path(manifestFile) != name {
		return nil, errors.Join(fmt.Errorf("%s is damaged, or has been moved", name), err)
	}
	// Either field marks a manifest that has a checksum, so damage to one cannot turn the check off.
	if (m.Checksum != "" || m.Sequence != 0) && m.Checksum != checksum(bytes.Replace(text, []byte(m.Checksum), nil, 1)) {
		return nil, fmt.Errorf("%s is damaged: it fails its checksum", name)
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

// listRelated returns the backups, under any name, of the collections related to one, oldest
// first. It skips unreadable manifests: a restore reports what they alone covered as a gap.
func listRelated(ctx context.Context, store blob.Store, to admin.Snapshot) (backups []*Manifest, err error) {
	objects, err := store.List(ctx, "")
	for _, object := range objects {
		if path.Base(object.Name) != manifestFile {
			continue
		}
		m, err := readManifest(ctx, store, object.Name)
		if err == nil && to.RelatedTo(m.subject()) {
			backups = append(backups, m)
		}
	}
	slices.SortFunc(backups, func(a, b *Manifest) int { return cmp.Compare(a.Time, b.Time) })
	return backups, cmp.Or(err, ctx.Err())
}

// Backup adds a backup to those in store.
//
// A backup is named after its time, and an idle log's time moves only at its ticks. So another backup
// may have the name already. Its files cannot be overwritten, and this one then takes a later snapshot.
func (j Job) Backup(ctx context.Context, store blob.Store) (*Manifest, error) {
	for attempt := 1; ; attempt++ {
		m, err := j.backupOnce(ctx, store)
		if !errors.Is(err, blob.ErrExists) || attempt == nameAttempts {
			return m, err
		}
		if err := wait.Sleep(ctx, namePause); err != nil {
			return nil, err
		}
	}
}

func (j Job) backupOnce(ctx context.Context, store blob.Store) (*Manifest, error) {
	def, err := j.Gateway.Describe(ctx, j.Collection)
	if err != nil {
		return nil, err
	}
	earlier, _, err := List(ctx, store, def.Name)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Version: version, Sequence: 1}
	if len(earlier) > 0 {
		m.Sequence = earlier[len(earlier)-1].Sequence + 1
	}
	m.Related, err = j.positions(ctx, def)
	if err != nil {
		return nil, err
	}
	err = j.Gateway.Snapshot(ctx, j.Collection, &m.Snapshot, func(rows *schema.Rows, share float64) error {
		var file bytes.Buffer
		w, err := parquetio.NewWriter(&file, m.Collection)
		if err := errors.Join(err, w.Write(rows), w.Close()); err != nil {
			return err
		}
		m.Rows += int64(rows.Len())
		defer j.Progress(m.Rows, share)
		return m.put(ctx, store, &m.Parts, "rows-%05d.parquet", file.Bytes())
	})
	if err != nil {
		return nil, err
	}
	if m.Collection.ID != def.ID {
		return nil, fmt.Errorf("collection %q was dropped and created again meanwhile", def.Name)
	}
	previous, err := m.previous(ctx, store, earlier)
	if err != nil {
		return nil, err
	}
	for i := range m.Related {
		r := &m.Related[i]
		if r.ID == def.ID {
			r.Position = m.Time
			if err := j.noteQuiet(ctx, m, r.Since); err != nil {
				return nil, err
			}
		}
		if err := j.copyTakedowns(ctx, store, m, previous, r); err != nil {
			return nil, err
		}
	}
	if err := j.copyWrites(ctx, store, m, earlier); err != nil {
		return nil, err
	}
	return m, m.commit(ctx, store)
}

// commit makes the backup one that can be restored. It reads every file back, since a place may
// damage what it is given, or be unmounted part of the way through.
func (m *Manifest) commit(ctx context.Context, store blob.Store) error {
	parts := slices.Clone(m.Parts)
	for _, r := range m.Related {
		parts = append(parts, r.Takedowns...)
	}
	if m.Writes != nil {
		parts = slices.Concat(parts, m.Writes.Keys, m.Writes.Checkpoints)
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

// positions notes how far each related collection has got. It runs before the snapshot
// is taken, so that a delete that races with the backup counts as a later one.
func (j Job) positions(ctx context.Context, def *catalog.Collection) (related []Related, err error) {
	_, relatives, err := j.Gateway.Relatives(ctx, admin.Snapshot{Collection: def})
	if err != nil {
		return nil, err
	}
	for _, r := range relatives {
		reading, err := j.Gateway.Takedowns(ctx, r.ID, hlc.Max, nil)
		if err != nil {
			return nil, err
		}
		r.Dropped, r.DroppedAt = reading.Through == hlc.Max, reading.DroppedAt // It may have been dropped since it was listed.
		related = append(related, Related{Relative: r, Position: reading.Through})
	}
	return related, nil
}

// previous returns the backup whose copy of the record m continues, or nil. One of the same
// name is preferred, so that deleting another collection's backups leaves no gap in this one's.
func (m *Manifest) previous(ctx context.Context, store blob.Store, sameName []*Manifest) (*Manifest, error) {
	related, err := listRelated(ctx, store, m.Snapshot)
	if err != nil {
		return nil, err
	}
	for _, earlier := range slices.Backward(append(related, sameName...)) {
		if earlier.Cluster == m.Cluster {
			return earlier, nil
		}
	}
	if len(related) > 0 { // The collection was restored here from another cluster's backup.
		return related[len(related)-1], nil
	}
	return nil, nil
}

// copyTakedowns copies into the backup the deletes made in r since the previous backup.
func (j Job) copyTakedowns(ctx context.Context, store blob.Store, m, previous *Manifest, r *Related) error {
	if previous == nil {
		return nil
	}
	after, _ := previous.position(r.Relative)
	after = max(after, r.Since)
	if after >= r.Position {
		return nil
	}
	var entries []takedown.Entry
	flush := func(atLeast int) error {
		if len(entries) < atLeast {
			return nil
		}
		defer func() { entries = entries[:0] }()
		return m.put(ctx, store, &r.Takedowns, fmt.Sprintf("takedowns-%d-%%05d", r.ID), takedown.Marshal(entries))
	}
	reading, err := j.Gateway.Takedowns(ctx, r.ID, after, func(batch []takedown.Entry) error {
		entries = append(entries, batch...)
		return flush(takedownsPerPart)
	})
	if err != nil {
		return err
	}
	r.Covered = takedown.Interval{After: after, Through: r.Position}.Without(slices.Concat(reading.Gaps, reading.Lost))
	return flush(1)
}
