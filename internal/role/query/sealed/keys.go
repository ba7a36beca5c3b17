package sealed

import "github.com/parcelbright/tidewater/internal/cluster/protocol"

// rowsPerKeys bounds one reply to 2 MiB, and a few milliseconds of hashing.
const rowsPerKeys = 1 << 18

// Keys returns the hashes of the rows past some bookmarks, as many as make a reply.
//
// It lists the rows that the view hides too. Some were added for a view that is yet
// to come, and a bookmark must never pass a row without having given its key.
func (s *Snapshot) Keys(ask *protocol.AskKeys) (keys protocol.Keys) {
	left, pacer := uint32(rowsPerKeys), s.shelf.host.newPacer()
	for _, from := range ask.From {
		if !s.Serves(from.Region) {
			continue
		}
		p, found := s.byID[from.Region], protocol.RegionKeys{Bookmark: from}
		if from.Copy != p.region.copy {
			found.Copy, found.Row = p.region.copy, 0
		}
		for ; found.Row < p.columns.rows && left > 0; found.Row, left = found.Row+1, left-1 {
			if hash := p.columns.key(found.Row).Hash(); ask.Partitions.Holds(hash) {
				found.Hashes = append(found.Hashes, hash)
			}
			pacer.step()
		}
		found.Done = found.Row >= p.columns.rows
		keys.Regions = append(keys.Regions, found)
	}
	return keys
}
