package audit

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// namesFolder has a folder for each name, with an empty object for each Holder that had deletes or actions under it.
	namesFolder = root + "names/"
	// holderFormat has a Collection's ID, Shards and TextKeys. A holder that a restore added goes on with its Through and Cluster.
	holderFormat, restoredFormat, restoredMark = "%d-%d-%t", "%d-%s", "~"
)

// Collection is what a look-up must know of a collection, which may have left the catalog.
type Collection struct {
	ID       uint64
	Shards   int
	TextKeys bool
	// Cluster is empty, unless the records came from a backup and this cluster does not know the collection.
	Cluster string
}

// CollectionOf returns the Collection of a definition.
func CollectionOf(def *catalog.Collection) Collection {
	return Collection{ID: uint64(def.ID), Shards: len(def.Shards), TextKeys: def.Schema.Key.Type == schema.String}
}

// folder returns the stream, or the folder of the streams, that has one kind of c's records.
func (c Collection) folder(kind string) string {
	if c.Cluster != "" {
		return fmt.Sprintf("restored/%s/%s/%d/", c.Cluster, kind, c.ID)
	}
	return fmt.Sprintf("%s/%d/", kind, c.ID)
}

func (c Collection) stream(shard int) string {
	return fmt.Sprintf("%s%d-of-%d/", c.folder(deletesKind), shard, c.Shards)
}

// Holder is a collection whose records a look-up by some name shows.
type Holder struct {
	Collection
	// Through is hlc.Max if it has had the name. Otherwise its records came with a restore, and those up to this time count.
	Through hlc.Timestamp
}

func (h Holder) object(name string) string {
	object := namesFolder + name + "/" + fmt.Sprintf(holderFormat, h.ID, h.Shards, h.TextKeys)
	if h.Through == hlc.Max {
		return object
	}
	return object + restoredMark + fmt.Sprintf(restoredFormat, uint64(h.Through), h.Cluster)
}

func parseHolder(object string) (h Holder, ok bool) {
	collection, restored, isRestored := strings.Cut(path.Base(object), restoredMark)
	_, err := fmt.Sscanf(collection, holderFormat, &h.ID, &h.Shards, &h.TextKeys)
	h.Through = hlc.Max
	if isRestored && err == nil {
		_, h.Cluster, _ = strings.Cut(restored, "-")
		_, err = fmt.Sscanf(restored, "%d", &h.Through)
	}
	return h, err == nil && h.Shards > 0
}

// AddName lets Holders find a collection by a name for as long as it has records.
func (l Log) AddName(ctx context.Context, name string, c Collection) error {
	return l.addHolder(ctx, name, Holder{c, hlc.Max})
}

func (l Log) addHolder(ctx context.Context, name string, h Holder) error {
	err := l.Store.Put(blob.UsingReserve(ctx), h.object(name), nil)
	if errors.Is(err, blob.ErrExists) {
		return nil
	}
	return err
}

// Holders returns the collections that have had a name, and those whose records were restored under it.
// Live has the name now, or is nil. What was restored into that one follows it to any name.
func (l Log) Holders(ctx context.Context, name string, live *catalog.Collection) (holders []Holder, _ error) {
	names := []string{name}
	if live != nil {
		holders = []Holder{{CollectionOf(live), hlc.Max}}
	}
	if live != nil && live.Origin != nil {
		names = append(names, append(slices.Clone(live.Naming.FormerNames), live.Name)[0])
	}
	for _, listed := range slices.Compact(names) {
		objects, err := l.Store.List(ctx, namesFolder+listed+"/")
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			h, ok := parseHolder(object.Name)
			if !ok || listed != name && h.Through == hlc.Max {
				continue
			}
			i := slices.IndexFunc(holders, func(known Holder) bool { return known.Collection == h.Collection })
			if i < 0 {
				holders = append(holders, h)
			} else {
				holders[i].Through = max(holders[i].Through, h.Through)
			}
		}
	}
	return holders, nil
}
