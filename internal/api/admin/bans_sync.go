package admin

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// recordsPerChunk keeps a request far below maxRequest, even if every record has a note of its own.
const recordsPerChunk = 16384

func encodeRecords(records []ban.Record) []byte {
	var w codec.Writer
	ban.Encode(&w, records)
	return w.Buf
}

func decodeRecords(data []byte) ([]ban.Record, error) {
	r := codec.NewReader(data)
	records := ban.Decode(r)
	if err := r.Finish(); err != nil {
		return nil, failure.Invalid.Errorf("these are not bans: %w", err)
	}
	return records, nil
}

// BanNames returns the names that may have bans in the cluster, in order. Some may be those of dropped collections.
func (c Client) BanNames(ctx context.Context) (names []string, err error) {
	err = c.call(ctx, "ban-names", struct{}{}, &names, nil)
	return names, err
}

func (s *Server) banNames(ctx context.Context, _ struct{}, out reply) error {
	live, err := s.Gateway.List(ctx) // First, since a collection stores its bans before it leaves the catalog.
	if err != nil {
		return err
	}
	names, err := ban.Names(ctx, s.Store)
	if err != nil {
		return err
	}
	// Such a ledger is reached through the name of its collection, or a link that the collection has left.
	names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, catalog.RecordSuffix) })
	for _, def := range live {
		names = append(append(names, def.Name), def.Naming.Aliases...)
	}
	slices.Sort(names)
	return out.answer(slices.Compact(names))
}

// BansOf returns the bans and lifts that the cluster has under a name.
func (c Client) BansOf(name string) ban.Source { return c.exportedBans(exportRequest{Name: name}) }

// ReachableBansOf is BansOf, except that it returns just the sealed ones if the collection's logs do not answer.
func (c Client) ReachableBansOf(name string) ban.Source {
	return c.exportedBans(exportRequest{Name: name, OrSealed: true})
}

type exportRequest struct {
	Name     string
	OrSealed bool
}

// stalledAfter outlasts a failover, and importPatience several seals.
const stalledAfter, importPatience = 5 * time.Second, 30 * time.Second

func (c Client) exportedBans(request exportRequest) ban.Source {
	return func(ctx context.Context, visit func([]ban.Record) error) error {
		return c.call(ctx, "export-bans", request, nil, func(next chunk) error {
			records, err := decodeRecords(next.Data)
			if err != nil {
				return err
			}
			return visit(records)
		})
	}
}

// bansWithin is Gateway.Bans with a time limit. After an error, the snapshot still has the sealed records.
func (s *Server) bansWithin(ctx context.Context, name string, timeout time.Duration) (ban.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.Gateway.Bans(ctx, name)
}

func (s *Server) exportBans(ctx context.Context, r exportRequest, out reply) error {
	timeout := writePatience
	if r.OrSealed {
		timeout = stalledAfter
	}
	snapshot, err := s.bansWithin(ctx, r.Name, timeout)
	if err != nil && (!r.OrSealed || errors.Is(err, failure.Invalid)) {
		return err
	}
	return snapshot.Each(ctx, func(records []ban.Record) error {
		for some := range slices.Chunk(records, recordsPerChunk) {
			if err := out.data(encodeRecords(some), 0); err != nil {
				return err
			}
		}
		return nil
	})
}

// CheckBans fails with a *ban.Loss if the cluster's store has lost some of the bans under a name.
func (c Client) CheckBans(ctx context.Context, name string) error {
	var loss *ban.Loss
	err := c.call(ctx, "check-bans", name, &loss, nil)
	switch {
	case errors.Is(err, errNoRoute):
		return nil // Such a gateway cannot tell.
	case loss != nil:
		return loss
	}
	return err
}

// CheckImportedBans is CheckBans after an import of so many records. Those may be the lost ones, which count only once they are sealed.
func (c Client) CheckImportedBans(ctx context.Context, name string, imported int) error {
	deadline := time.Now().Add(importPatience)
	for {
		err := c.CheckBans(ctx, name)
		if imported == 0 || !errors.Is(err, ban.ErrLost) || time.Now().After(deadline) || wait.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

func (s *Server) checkBans(ctx context.Context, name string, out reply) error {
	if err := catalog.CheckName(name); err != nil {
		return err
	}
	var loss *ban.Loss
	if err := s.Gateway.CheckBans(ctx, name); !errors.As(err, &loss) {
		return err
	}
	return out.answer(loss)
}

// SaveBans gives a place the records that it lacks of those that the cluster has under a name, and returns how many there were.
func (c Client) SaveBans(ctx context.Context, name string, place blob.Store) (int, error) {
	return ban.NewLedger(place, name).Save(ctx, c.BansOf(name))
}

// LoadBans gives a collection that is being restored the records that it lacks of some sources.
// It deletes no row.
func (c Client) LoadBans(ctx context.Context, def *catalog.Collection, sources ...ban.Source) error {
	_, err := c.copyBans(ctx, importRequest{Collection: def.Name, Empty: def.ID}, sources)
	return err
}

// ImportBans gives the cluster, under a name, the records that it lacks of some sources. It deletes the rows
// that they ban, and any that an interrupted import has left. It returns how many records there were.
func (c Client) ImportBans(ctx context.Context, name string, sources ...ban.Source) (int, error) {
	copied, err := c.copyBans(ctx, importRequest{Collection: name}, sources)
	if err != nil {
		return copied, err
	}
	return copied, c.call(ctx, "delete-banned", deleteBannedRequest{name, copied > 0}, nil, nil)
}

type importRequest struct {
	Collection string
	Empty      catalog.ID // unless zero, the ID of the collection, which has no row to delete
	Records    []byte
}

func (c Client) copyBans(ctx context.Context, request importRequest, sources []ban.Source) (int, error) {
	return ban.Copy(ctx, sources, c.BansOf(request.Collection), func(records []ban.Record) error {
		for some := range slices.Chunk(records, recordsPerChunk) {
			request.Records = encodeRecords(some)
			err := persist(ctx, func(ctx context.Context) error { return c.call(ctx, "import-bans", request, nil, nil) })
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Server) importBans(ctx context.Context, r importRequest, _ reply) error {
	records, err := decodeRecords(r.Records)
	if err != nil {
		return err
	}
	if r.Empty != 0 {
		return s.Gateway.AddBans(ctx, r.Empty, records)
	}
	return s.Gateway.ImportBans(ctx, r.Collection, records)
}

type deleteBannedRequest struct {
	Collection string
	Always     bool
}

func (s *Server) deleteBanned(ctx context.Context, r deleteBannedRequest, _ reply) error {
	if err := catalog.CheckName(r.Collection); err != nil {
		return err
	}
	deleted, err := s.Gateway.DeleteBannedRows(ctx, r.Collection, r.Always)
	if deleted > 0 {
		s.Log.Info("deleted the rows of imported bans", "collection", r.Collection, "rows", deleted)
	}
	return err
}
