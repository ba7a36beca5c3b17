package stream

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A gateway has no disk. So while the object store is away, stream nodes hold the filters that restored collections must keep.
const filterSuffix = ".filter"

func (s *Server) lodgeFilter(_ context.Context, lodged protocol.LodgedFilter) (none struct{}, err error) {
	data, err := json.Marshal(lodged)
	if err != nil {
		return none, err
	}
	defer s.deliveryDue.Raise()
	return none, writeSynced(filepath.Join(s.Dir, rand.Text()+filterSuffix), data)
}

func (s *Server) storeFilters(ctx context.Context, none struct{}) (struct{}, error) {
	for _, path := range s.savedFiles(filterSuffix) {
		if err := s.storeFilter(ctx, path); err != nil {
			return none, err
		}
	}
	return none, nil
}

func (s *Server) storeFilter(ctx context.Context, path string) error {
	ctx, cancel := context.WithTimeout(blob.UsingReserve(ctx), recordTimeout)
	defer cancel()
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Another call has stored it.
	}
	if err != nil {
		return err
	}
	var lodged protocol.LodgedFilter
	if err := json.Unmarshal(data, &lodged); err != nil {
		s.Log.Warn("this node's copy of a delete's filter is damaged, so it is left to the other replicas", "error", err)
	} else if err := (takedown.Filters{Store: s.Store, Folder: lodged.Folder}).Add(ctx, lodged.Filter); err != nil {
		return err
	}
	return os.RemoveAll(path)
}
