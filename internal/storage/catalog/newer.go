package catalog

import "context"

// Newer returns the newest catalog, or known itself if that is as new. A poll that finds no news then decodes nothing.
func (l *Ledger) Newer(ctx context.Context, known *Catalog) (*Catalog, error) {
	version, data, err := l.records.Latest(ctx)
	if err != nil || version <= known.Version {
		return known, err
	}
	return decode(version, data)
}
