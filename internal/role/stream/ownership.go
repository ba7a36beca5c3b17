package stream

import (
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// HasLogs reports whether a stream role's folder holds the log of any shard.
func HasLogs(dir string) bool { return len(foldersIn(dir)) > 0 }

// CheckCatalog fails if dir holds the log of a collection that c, the store's newest catalog,
// is too old to know. The next collection would get its ID, and with it either its rows or its deletion.
func CheckCatalog(dir string, c *catalog.Catalog) error {
	for _, id := range foldersIn(dir) {
		if uint64(id.Collection) > c.Version {
			return fmt.Errorf("%s is the log of a collection made by version %d of the catalog, and the store's catalog ends at %d",
				folderIn(dir, id), id.Collection, c.Version)
		}
	}
	return nil
}

// OtherOwnerError says that a folder's logs were written by the node at another address.
type OtherOwnerError struct{ Owner transport.Addr }

func (e OtherOwnerError) Error() string {
	return "the logs are those of the node at " + string(e.Owner)
}

// CheckLogs fails unless the logs in dir are those of the node at self in the cluster that c describes.
// It is for a folder that does not record its cluster, and goes by the addresses in the logs' rosters.
// The log of a dropped collection proves nothing, since any ID may have been dropped in another cluster.
func CheckLogs(dir string, self transport.Addr, c *catalog.Catalog) error {
	var matched, unmatched int
	for _, id := range foldersIn(dir) {
		// A log that cannot be read is never served, and its replica reports why.
		log, _ := raftlog.ReadProvenance(raftlog.Dir(folderIn(dir, id)))
		def := c.Get(id.Collection)
		switch {
		case log != nil && log.Owner != "" && log.Owner != self:
			return OtherOwnerError{log.Owner}
		case def != nil && (id.Index < 0 || id.Index >= len(def.Shards) || log != nil && log.Contradicts(def.Shards[id.Index].Founders)):
			return fmt.Errorf("%s is not a log of the store's collection %q, which has the same ID", folderIn(dir, id), def.Name)
		case def != nil && sharesNodes(def.Shards[id.Index], self, log):
			matched++
		case log != nil:
			unmatched++
		}
	}
	if matched == 0 && unmatched > 0 {
		return errors.New("none of its logs belongs to a collection in the store's catalog")
	}
	return nil
}

// sharesNodes reports whether the catalog has ever placed a shard on self, or on a member of log, which may be nil.
func sharesNodes(placed catalog.Shard, self transport.Addr, log *raftlog.Provenance) bool {
	nodes := slices.Concat(placed.Founders, placed.Members)
	return slices.Contains(nodes, self) ||
		log != nil && slices.ContainsFunc(log.Members, func(m raftlog.Member) bool { return slices.Contains(nodes, m.Addr) })
}
