package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path"

	"github.com/parcelbright/tidewater/internal/admin"
	"github.com/parcelbright/tidewater/internal/archive"
	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/takedown"
)

const (
	version      = 1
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
	// Takedowns has every delete in (TakedownsAfter, Time], for the sake of earlier backups.
	Takedowns      []Part
	TakedownsAfter hlc.Timestamp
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
		data, err := store.Get(ctx, object.Name)
		if err != nil {
			return nil, err
		}
		m := &Manifest{}
		if err = json.Unmarshal(data, m); m.Version != version && m.Version != 0 {
			return nil, fmt.Errorf("%s has version %d, and this program reads only %d", object.Name, m.Version, version)
		}
		if err != nil || m.Collection == nil || m.path(manifestFile) != object.Name {
			return nil, errors.Join(fmt.Errorf("%s is damaged, or has been moved", object.Name), err)
		}
		backups = append(backups, m)
	}
	return backups, err
}

// Backup adds a backup to those in store.
func (j Job) Backup(ctx context.Context, store blob.Store) (*Manifest, error) {
	earlier, err := List(ctx, store, j.Collection)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Version: version}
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
	if m.TakedownsAfter = m.Time; err == nil && len(earlier) > 0 {
		err = j.copyTakedowns(ctx, store, m, earlier[len(earlier)-1])
	}
	if err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return nil, err
	}
	return m, store.Put(ctx, m.path(manifestFile), text)
}

func (j Job) copyTakedowns(ctx context.Context, store blob.Store, m, previous *Manifest) error {
	var entries []takedown.Entry
	flush := func(atLeast int) error {
		if len(entries) < atLeast {
			return nil
		}
		defer func() { entries = entries[:0] }()
		return m.put(ctx, store, &m.Takedowns, "takedowns-%05d", takedown.Marshal(entries))
	}
	record, err := j.Gateway.Takedowns(ctx, previous.Collection, previous.Time, func(batch []takedown.Entry) error {
		entries = append(entries, batch...)
		return flush(takedownsPerPart)
	})
	if m.TakedownsAfter = record.After; err != nil {
		return err
	}
	return flush(1)
}
