package horizon

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Mark says which writes had been made by some moment. The zero Mark covers none.
// It is stored as JSON, followed by a CRC-32C of that.
type Mark struct {
	// Uptime is how long coordinators had run since the first mark.
	Uptime time.Duration `json:"uptime"`
	// Wall is the coordinator's wall clock, which may be wrong.
	Wall hlc.Timestamp `json:"wall"`
	// Catalog is the catalog's version. Frontiers has each of its collections, with how far that had been sealed.
	// They are kept apart because one collection's logs can be far ahead of another's.
	Catalog   uint64                       `json:"catalog"`
	Frontiers map[catalog.ID]hlc.Timestamp `json:"frontiers"`
}

// Through returns the time in a collection's logs up to which m covers its writes.
// That is hlc.Max if it had been dropped, and zero only if it had yet to be created.
func (m Mark) Through(id catalog.ID) hlc.Timestamp {
	if frontier, live := m.Frontiers[id]; live {
		return max(frontier, 1)
	}
	if m.Catalog != 0 && uint64(id) <= m.Catalog {
		return hlc.Max
	}
	return 0
}

func (m Mark) marshal() []byte {
	data, _ := json.Marshal(m) // It has only numbers.
	return binary.LittleEndian.AppendUint32(data, codec.Checksum(data))
}

// readMark deletes a mark that is damaged, since the others serve without it.
func readMark(ctx context.Context, store blob.Store, name string) (m Mark, err error) {
	data, err := store.Get(ctx, name)
	if err != nil {
		return m, err
	}
	end := len(data) - crc32.Size
	if end <= 0 || binary.LittleEndian.Uint32(data[end:]) != codec.Checksum(data[:end]) {
		return m, errors.Join(fmt.Errorf("%s: %w", name, blob.ErrDamaged), store.Delete(ctx, name))
	}
	err = json.Unmarshal(data[:end], &m)
	return m, err
}
