package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"sync"
)

// Newer returns the newest catalog, or known itself if that is as new. A poll that finds no news then decodes nothing.
// The result shares memory with earlier ones, and must not be modified.
func (l *Ledger) Newer(ctx context.Context, known *Catalog) (*Catalog, error) {
	version, data, err := l.records.Latest(ctx)
	if err != nil || version <= known.Version {
		return known, err
	}
	return l.follower.decode(version, data)
}

// sharingDecoder decodes one catalog after another. A change touches one definition of perhaps thousands, so it reuses the rest.
type sharingDecoder struct {
	mu     sync.Mutex // guards the rest
	last   *Catalog
	data   []byte                 // its record
	byText map[string]*Collection // its definitions
}

func (d *sharingDecoder) decode(version uint64, data []byte) (*Catalog, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.last != nil && d.last.Version == version && bytes.Equal(d.data, data) { // A node hears of a change in two ways at once.
		return d.last, nil
	}
	byText := make(map[string]*Collection, len(d.byText))
	c, err := decodeWith(version, data, func(text json.RawMessage) (def *Collection, err error) {
		def = d.byText[string(text)]
		if def == nil {
			def, err = decodeDefinition(text)
		}
		byText[string(text)] = def
		return def, err
	})
	if err == nil {
		d.last, d.data, d.byText = c, data, byText
	}
	return c, err
}
