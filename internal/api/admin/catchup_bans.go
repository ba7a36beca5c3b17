package admin

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// StalledBans returns the gap of a collection whose bans after some time cannot be read.
func StalledBans(r Relative, after hlc.Timestamp) Gap {
	return Gap{
		Relative: r, Interval: takedown.Interval{After: after, Through: hlc.Max}, OfBans: true,
		Reason: "the collection is stalled, and its newest bans are only in its logs; bring back its stream nodes",
	}
}

// catchUpBans gives an open target the bans that were made before it opened, and returns the gaps in those.
// A replay of deletes must follow it. If that may miss some, set searchAll.
func (s *Server) catchUpBans(ctx context.Context, def *catalog.Collection, f Finish, searchAll bool) (gaps []Gap, err error) {
	relatives, err := s.findRelatives(ctx, f.Backup)
	if err != nil {
		return nil, err
	}
	var sources []ban.Source
	seen := map[string]bool{"": true, def.Name: true}
	for _, r := range slices.Backward(relatives) { // Only a name's last collection can be live.
		if seen[r.Name] || r.Name != f.Backup.Collection.Name && f.Backup.Supersedes(r, relatives) {
			continue
		}
		seen[r.Name] = true
		position, _ := f.position(r)
		searchAll = searchAll || f.Until != hlc.Max || position == hlc.Max && !r.Dropped
		snapshot, err := s.bansWithin(ctx, r.Name, stalledAfter)
		if err != nil && position != hlc.Max {
			gaps = append(gaps, StalledBans(r, r.Since))
		}
		source := ban.Source(snapshot.Each)
		if r.Name != f.Backup.Collection.Name {
			source = source.InForce(string(def.Origin.Root), string(r.Root))
		}
		sources = append(sources, source)
	}
	_, err = ban.Copy(ctx, sources, s.Gateway.BanSource(def.Name), func(records []ban.Record) error {
		if f.catchUpOnly {
			if err := s.checkCatchingUp(ctx, def.ID); err != nil {
				return err
			}
		}
		return s.Gateway.ImportBans(ctx, def.Name, records)
	})
	if err == nil && def.Schema.Key.Type == schema.String {
		err = s.deleteBannedStrings(ctx, def, searchAll)
	}
	if err != nil {
		return nil, failure.Unavailable.Errorf("cannot give %q its last bans: %w", def.Name, err)
	}
	return gaps, nil
}

// deleteBannedStrings is Gateway.DeleteBannedRows for a target that serves no reads yet. Unless searchAll
// is set, it looks only at the rows written since the opening, and leaves the others to the replay of deletes.
func (s *Server) deleteBannedStrings(ctx context.Context, def *catalog.Collection, searchAll bool) error {
	owed, _, err := ban.NewLedger(s.Store, def.RecordName()).Reminded(ctx)
	if err != nil || !owed {
		return err
	}
	bans, err := s.Gateway.BanSource(def.Name).Load(ctx)
	if err != nil {
		return err
	}
	after := def.Origin.Opened
	if searchAll {
		after = 0
	}
	keys, err := s.findKeys(ctx, def.ID, after, ban.Union{bans}.Banned)
	if err != nil {
		return err
	}
	_, err = s.Gateway.DeleteIfBanned(ctx, def.ID, keys)
	return err
}
