package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/parcelbright/tidewater/internal/admin"
	"github.com/parcelbright/tidewater/internal/archive"
	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/takedown"
)

const (
	version      = 2
	manifestFile = "manifest.json"
	// takedownsPerPart makes files of about 17 MB.
	takedownsPerPart = 1 << 20
)

// Manifest describes one backup. It is written last, so a folder without one is not a backup.
type Manifest struct {
	Version int
	admin.Snapshot
	Rows  int64
	Parts []Part
	// Related lists the collections that share this one's rows, itself included.
	Related []Related
}

// Related is what a backup knows of one related collection in its cluster.
type Related struct {
	admin.Relative
	// Position is how far that collection's logs had got when the backup was made. Clocks
	// differ, so this, and not the backup's time, says which of its deletes came later.
	Position hlc.Timestamp
	// Takedowns has its deletes since the previous backup, for the sake of earlier backups.
	// They are complete over the intervals in Covered.
	Takedowns []Part              `json:",omitempty"`
	Covered   []takedown.Interval `json:",omitempty"`
}

// position returns how far a collection's logs had got when the backup was made, if it knew of it.
func (m *Manifest) position(id catalog.GlobalID) (hlc.Timestamp, bool) {
	for _, r := range m.Related {
		if r.GlobalID() == id {
			return r.Position, true
		}
	}
	return 0, false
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

// List returns the backups of a collection, oldest first.
func List(ctx context.Context, store blob.Store, collection string) (backups []*Manifest, err error) {
	objects, err := store.List(ctx, collection+"/")
	for _, object := range objects {
		if path.Base(object.Name) != manifestFile {
			continue
		}
		m, err := readManifest(ctx, store, object.Name)
		if err != nil {
			return nil, err
		}
		backups = append(backups, m)
	}
	return backups, err
}

func readManifest(ctx context.Context, store blob.Store, name string) (*Manifest, error) {
	data, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	m := &Manifest{}
	err = json.Unmarshal(data, m)
	if m.Version != version && m.Version != 0 {
		return nil, fmt.Errorf("%s has version %d, and this program reads only %d", name, m.Version, version)
	}
	if err != nil || m.Collection == nil || m.path(manifestFile) != name {
		return nil, errors.Join(fmt.Errorf("%s is damaged, or has been moved", name), err)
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
		if err == nil && to.RelatedTo(m.Cluster, m.Collection) {
			backups = append(backups, m)
		}
	}
	slices.SortFunc(backups, func(a, b *Manifest) int { return cmp.Compare(a.Time, b.Time) })
	return backups, cmp.Or(err, ctx.Err())
}

// Backup adds a backup to those in store.
func (j Job) Backup(ctx context.Context, store blob.Store) (*Manifest, error) {
	def, err := j.Gateway.Describe(ctx, j.Collection)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Version: version}
	m.Related, err = j.positions(ctx, def)
	if err != nil {
		return nil, err
	}
	err = j.Gateway.Snapshot(ctx, j.Collection, &m.Snapshot, func(rows *schema.Rows, share float64) error {
		var file bytes.Buffer
		w, err := archive.NewWriter(&file, m.Collection)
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
	previous, err := m.previous(ctx, store)
	if err != nil {
		return nil, err
	}
	for i := range m.Related {
		r := &m.Related[i]
		if r.ID == def.ID {
			r.Position = m.Time
		}
		if err := j.copyTakedowns(ctx, store, m, previous, r); err != nil {
			return nil, err
		}
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return nil, err
	}
	return m, store.Put(ctx, m.path(manifestFile), text)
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
		related = append(related, Related{Relative: r, Position: reading.Through})
	}
	return related, nil
}

// previous returns the backup whose copy of the record m continues, or nil. One of the same
// name is preferred, so that deleting another collection's backups leaves no gap in this one's.
func (m *Manifest) previous(ctx context.Context, store blob.Store) (*Manifest, error) {
	sameName, err := List(ctx, store, m.Collection.Name)
	if err != nil {
		return nil, err
	}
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
	after, _ := previous.position(r.GlobalID())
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
	r.Covered = takedown.Interval{After: after, Through: r.Position}.Without(reading.Gaps)
	return flush(1)
}
