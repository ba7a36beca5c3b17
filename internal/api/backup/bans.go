package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// saveBans gives the place the bans under the name of every related collection.
func (j Job) saveBans(ctx context.Context, m *Manifest, store blob.Store) error {
	saved := map[string]bool{"": true}
	for _, r := range m.Related {
		if saved[r.Name] {
			continue
		}
		saved[r.Name] = true
		source := j.Gateway.BansOf(r.Name)
		if r.Name != m.Collection.Name { // A stalled copy must not stop the backup. A restore reports what is missing as a gap.
			source = j.Gateway.ReachableBansOf(r.Name)
		}
		if _, err := ban.NewLedger(store, r.Name).Save(ctx, source); err != nil {
			return fmt.Errorf("cannot copy the bans of %q: %w", r.Name, err)
		}
	}
	return nil
}

// banSources returns the bans that the target must have, from the place and the cluster: those
// under the backup's name or the target's, and those that were made in related collections of other names.
func (j Job) banSources(p *Plan) (own, others []ban.Source) {
	abandoned := map[string]bool{p.Collection.Name: false, p.target: false}
	for _, s := range p.sources.all {
		abandoned[s.Name] = abandoned[s.Name] || s.local && s.abandoned && !s.Dropped
	}
	delete(abandoned, "")
	for _, name := range slices.Sorted(maps.Keys(abandoned)) {
		inCluster := j.Gateway.BansOf(name)
		if abandoned[name] {
			inCluster = j.Gateway.ReachableBansOf(name)
		}
		source := ban.Concat(ban.NewLedger(p.store, name).Source(), inCluster)
		if name == p.Collection.Name || name == p.target {
			own = append(own, source)
		} else {
			others = append(others, bansInForce(source, p.subject().Root))
		}
	}
	return own, others
}

// bansInForce returns a source's unlifted bans of the rows of one root. A name such as "staging" may also
// have held copies of other collections, and a lift that was made in a copy must not reach its original.
func bansInForce(source ban.Source, root catalog.GlobalID) ban.Source {
	return func(ctx context.Context, visit func([]ban.Record) error) error {
		all, err := source.Load(ctx)
		if err != nil || all.Empty() {
			return err
		}
		return source(ctx, func(records []ban.Record) error {
			return visit(slices.DeleteFunc(records, func(r ban.Record) bool {
				return r.Lifted || r.Note.Root != string(root) || all.Has(ban.Record{Key: r.Key, ID: r.ID, Lifted: true})
			}))
		})
	}
}

// eachBanned passes to visit each of the backup's rows whose key is banned, and whether only other names ban it.
func (j Job) eachBanned(ctx context.Context, p *Plan, visit func(r row, byOthers bool) error) error {
	ownSources, otherSources := j.banSources(p)
	own, err := ban.Concat(ownSources...).Load(ctx)
	if err != nil {
		return fmt.Errorf("cannot read the bans: %w", err)
	}
	others, err := ban.Concat(otherSources...).Load(ctx)
	if err != nil {
		return fmt.Errorf("cannot read the bans of a related collection: %w", err)
	}
	if own.Empty() && others.Empty() {
		return nil
	}
	return p.keys.each(func(r row) error {
		if !(ban.Union{own, others}).Banned(r.key) {
			return nil
		}
		return visit(r, !(ban.Union{own}).Banned(r.key))
	})
}

// leaveBanned counts a row as banned, unless it is left out already.
func (p *Plan) leaveBanned(r row, byOthers bool) error {
	if p.leftOut.has(r.number) {
		return nil
	}
	p.leftOut.add(r.number)
	p.Banned++
	if byOthers {
		p.BannedByOthers++
	}
	return p.deletes.add(deletion{key: takedown.DigestOf(r.key), flags: banned})
}

// installBans gives the target the bans that it lacks. It deletes no row.
func (j Job) installBans(ctx context.Context, def *catalog.Collection, p *Plan) error {
	own, others := j.banSources(p)
	return j.Gateway.LoadBans(ctx, def, slices.Concat(own, others)...)
}

// catchUpBans gives the loaded target the bans that have been made since the plan, and deletes their rows.
func (j Job) catchUpBans(ctx context.Context, def *catalog.Collection, p *Plan) error {
	for _, key := range p.refused {
		r, _, err := p.keys.find(takedown.DigestOf(key))
		if err == nil {
			err = p.leaveBanned(r, false)
		}
		if err != nil {
			return err
		}
	}
	// The first pass can still tell other names' bans from the target's, and the second sees all that were installed.
	if err := j.deleteBanned(ctx, def, p); err != nil {
		return err
	}
	if err := j.installBans(ctx, def, p); err != nil {
		return err
	}
	return j.deleteBanned(ctx, def, p)
}

func (j Job) deleteBanned(ctx context.Context, def *catalog.Collection, p *Plan) error {
	deletes := deleter{gateway: j.Gateway, def: def}
	err := j.eachBanned(ctx, p, func(r row, byOthers bool) error {
		if p.leftOut.has(r.number) {
			return nil
		}
		return errors.Join(p.leaveBanned(r, byOthers), deletes.add(ctx, r.key))
	})
	if err != nil {
		return err
	}
	return deletes.flush(ctx)
}

// importLastBans gives the open target the bans that were made as it opened. Unless the
// operator chose to disregard some deletes, the rows that the restore wrote have gone already.
func (j Job) importLastBans(ctx context.Context, def *catalog.Collection, p *Plan) error {
	own, others := j.banSources(p)
	_, err := j.Gateway.ImportBans(ctx, def.Name, slices.Concat(own, others)...)
	return err
}

// ResumeBans gives a collection whose restore was interrupted as it opened the bans that have been made since.
func (j Job) ResumeBans(ctx context.Context, store blob.Store, def *catalog.Collection) error {
	from := def.Origin.CatchUp
	backedUp := &catalog.Collection{ID: from.ID, Name: from.Name, Origin: &catalog.Origin{Root: def.Origin.Root}}
	p := &Plan{Manifest: &Manifest{Snapshot: admin.Snapshot{Cluster: from.Cluster, Collection: backedUp}}, store: store, target: def.Name}
	_, relatives, err := j.Gateway.Relatives(ctx, p.Snapshot)
	if err != nil {
		return err
	}
	for _, r := range relatives {
		p.addSource(r, true).abandoned = true // If one is stalled, the resumed restore asks for consent.
	}
	return j.importLastBans(ctx, def, p)
}
