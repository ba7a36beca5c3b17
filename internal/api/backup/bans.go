package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// saveBans gives the place the bans under the name of every related collection, and reads them back to set m.BanRecords.
func (j Job) saveBans(ctx context.Context, m *Manifest, store blob.Store) error {
	saved := map[string]bool{"": true}
	m.BanRecords = map[string]int{}
	for _, r := range m.Related {
		if saved[r.Name] {
			continue
		}
		saved[r.Name] = true
		source := j.Gateway.BansOf(r.Name)
		if r.Name != m.Collection.Name { // A stalled copy must not stop the backup. A restore reports what is missing as a gap.
			source = j.Gateway.ReachableBansOf(r.Name)
		}
		var loss *ban.Loss
		if err := j.Gateway.CheckBans(ctx, r.Name); errors.As(err, &loss) {
			m.LostBans, m.BanRecords[r.Name] = append(m.LostBans, loss), loss.Expected
		} else if err != nil {
			return fmt.Errorf("cannot count the bans of %q: %w", r.Name, err)
		}
		ledger := ban.NewLedger(store, r.Name)
		if _, err := ledger.Save(ctx, source); err != nil {
			return fmt.Errorf("cannot copy the bans of %q: %w", r.Name, err)
		}
		copied, err := ledger.Load(ctx, ban.All)
		if err != nil {
			return fmt.Errorf("the bans of %q cannot be read back: %w", r.Name, err)
		}
		if !copied.Empty() {
			m.BanRecords[r.Name] = max(m.BanRecords[r.Name], copied.Len())
		}
	}
	return nil
}

// banSources returns the bans that the target must have, from the place and the cluster: those
// under the backup's name or the target's, and those that were made in related collections of other names.
// The bans under an alias that only a copy of another name has are returned apart, since they may be of any root.
func (j Job) banSources(p *Plan) (own, others, copyAliases []ban.Source) {
	abandoned := map[string]bool{p.Collection.Name: false, p.target: false}
	roots := map[string][]string{} // A collection that has taken a name from the backed-up one has a root of its own.
	for _, s := range p.sources.all {
		if s.superseded && s.latest.Name != p.Collection.Name {
			continue
		}
		roots[s.latest.Name] = append(roots[s.latest.Name], string(p.subject().Root), string(cmp.Or(s.Root, p.subject().Root)))
		abandoned[s.latest.Name] = abandoned[s.latest.Name] || s.local && s.abandoned && !s.Dropped
	}
	delete(abandoned, "")
	for _, name := range p.laterNames() {
		delete(roots, name) // The backed-up collection may have inherited bans of any root.
	}
	for _, name := range slices.Sorted(maps.Keys(abandoned)) {
		inCluster := j.Gateway.BansOf(name)
		if abandoned[name] {
			inCluster = j.Gateway.ReachableBansOf(name)
		}
		source := ban.Concat(ban.NewLedger(p.store, name).Source(), inCluster)
		if name == p.Collection.Name || name == p.target {
			own = append(own, source)
		} else {
			others = append(others, source.InForce(roots[name]...))
		}
	}
	// A sync stores bans under the name that it was given.
	isOwnAlias := map[string]bool{}
	for _, alias := range p.Collection.Naming.Aliases {
		isOwnAlias[alias] = true
	}
	for _, s := range p.sources.all {
		if s.superseded || s.Root != p.subject().Root {
			continue
		}
		inPlace := s.GlobalID() == p.subject().GlobalID() || s.latest.Name == p.Collection.Name || s.latest.Name == p.target
		for _, alias := range s.latest.Aliases {
			isOwnAlias[alias] = isOwnAlias[alias] || inPlace
		}
	}
	for _, alias := range slices.Sorted(maps.Keys(isOwnAlias)) {
		source := ban.Concat(ban.NewLedger(p.store, alias).Source(), j.Gateway.ReachableBansOf(alias)).InForce()
		if isOwnAlias[alias] {
			others = append(others, source)
		} else {
			copyAliases = append(copyAliases, source)
		}
	}
	return own, others, copyAliases
}

// laterNames returns the names to which the backed-up collection has been renamed since the backup.
func (p *Plan) laterNames() []string {
	noted, _ := p.note(admin.Relative{Cluster: p.Cluster, ID: p.Collection.ID})
	s := p.sources.find(noted.Relative)
	if s == nil {
		return nil
	}
	return slices.DeleteFunc(append(slices.Clone(s.latest.FormerNames), s.latest.Name), noted.HasHadName)
}

// readBans returns the target's own bans, and those made in related collections of other names.
func (j Job) readBans(ctx context.Context, p *Plan) (*ban.Set, *ban.Set, error) {
	ownSources, otherSources, copyAliases := j.banSources(p)
	own, others, root := new(ban.Set), new(ban.Set), string(p.subject().Root)
	laterNames, relatedRoots := p.laterNames(), map[string]bool{}
	for _, s := range p.sources.all {
		relatedRoots[string(s.Root)] = true
	}
	readRelated := func(sources []ban.Source, importsAreOwn bool) error {
		return ban.Concat(sources...)(ctx, func(records []ban.Record) error {
			for _, r := range records {
				imported := !relatedRoots[r.Note.Root] // It can only have come through a later name or an alias.
				if imported && importsAreOwn || slices.Contains(laterNames, r.Note.Collection) || r.Note.Root == root && r.Note.Collection == p.Collection.Name {
					own.Add(r)
				} else {
					others.Add(r)
				}
			}
			return nil
		})
	}
	err := readRelated(otherSources, true)
	if err == nil {
		err = readRelated(copyAliases, false)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("cannot read the bans of a related collection: %w", err)
	}
	err = ban.Concat(ownSources...)(ctx, func(records []ban.Record) error {
		for _, r := range records {
			if r.Note.Root == root && r.Note.Collection != p.Collection.Name && r.Note.Collection != p.target && !slices.Contains(laterNames, r.Note.Collection) {
				others.Add(r) // An earlier restore may have brought it here.
			} else {
				own.Add(r)
			}
		}
		return nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("cannot read the bans: %w", err)
	}
	return own, others, nil
}

// eachBanned passes to visit each of the backup's rows whose key is banned, and whether all its bans were made in related collections of other names.
func (j Job) eachBanned(ctx context.Context, p *Plan, visit func(r row, byOthers bool) error) error {
	var own, others *ban.Set
	err := retryStep(ctx, func() (err error) {
		own, others, err = j.readBans(ctx, p)
		return err
	})
	if err != nil {
		return err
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
	sources := slices.Concat(j.banSources(p))
	return retryStep(ctx, func() error { return j.Gateway.LoadBans(ctx, def, sources...) })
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

// importLastBans gives the open target the bans that have been made or synced since it opened, and counts the rows of all the last ones.
func (j Job) importLastBans(ctx context.Context, def *catalog.Collection, p *Plan) error {
	sources := slices.Concat(j.banSources(p))
	err := retryStep(ctx, func() error {
		_, err := j.Gateway.ImportBans(ctx, def.Name, sources...)
		return err
	})
	if err != nil {
		return err
	}
	p.Uncounted = cmp.Or(p.Uncounted, j.countLastBans(ctx, def, p))
	return nil
}

// countLastBans counts and lists the rows whose bans the target got as it opened. Its sources may have had more since.
func (j Job) countLastBans(ctx context.Context, def *catalog.Collection, p *Plan) error {
	imported, err := j.Gateway.BansOf(def.Name).Load(ctx)
	if err != nil || imported.Empty() {
		return err
	}
	err = j.eachBanned(ctx, p, func(r row, byOthers bool) error {
		if !(ban.Union{imported}).Banned(r.key) {
			return nil
		}
		return p.leaveBanned(r, byOthers)
	})
	if err != nil {
		return err
	}
	return j.storeSettled(ctx, def, p)
}

// namesWithBans returns the names from which banSources reads, each with its latest collection.
func (p *Plan) namesWithBans() map[string]admin.Relative {
	names := map[string]admin.Relative{p.target: {Name: p.target}}
	for _, name := range append([]string{p.Collection.Name}, p.Collection.Naming.Aliases...) {
		names[name] = p.subject()
	}
	for _, s := range p.sources.all {
		if !s.superseded || s.latest.Name == p.Collection.Name || s.latest.Name == p.target {
			names[s.latest.Name] = s.Relative
		}
		if !s.superseded && s.Root == p.subject().Root {
			for _, alias := range s.latest.Aliases {
				names[alias] = s.Relative
			}
		}
	}
	delete(names, "")
	return names
}

// checkLedgers adds a gap for each related name that has fewer records than a backup or the cluster has counted.
func (j Job) checkLedgers(ctx context.Context, p *Plan) error {
	names := p.namesWithBans()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		var reason string
		err := retryStep(ctx, func() (err error) {
			reason, err = j.missingBans(ctx, p, name)
			return err
		})
		if err != nil {
			return fmt.Errorf("cannot read the bans of %q: %w", name, err)
		}
		if reason != "" {
			p.Gaps = append(p.Gaps, admin.Gap{Relative: names[name], Interval: takedown.Interval{Through: hlc.Max}, Reason: reason, OfBans: true})
		}
	}
	return nil
}

// missingBans says what shows that a name has had bans which the restore may lack, if anything does.
func (j Job) missingBans(ctx context.Context, p *Plan, name string) (reason string, err error) {
	backedUp, loss := 0, new(ban.Loss)
	for _, m := range p.backups {
		backedUp = max(backedUp, m.BanRecords[name])
	}
	if err := j.Gateway.CheckBans(ctx, name); err != nil && !errors.As(err, &loss) {
		return "", err
	}
	if loss.Expected > 0 { // Counts cannot show that the place has the very bans that are lost.
		reason = loss.Error()
	}
	if backedUp == 0 {
		return reason, nil
	}
	found, err := ban.Concat(ban.NewLedger(p.store, name).Source(), j.Gateway.ReachableBansOf(name)).Load(ctx)
	switch {
	case err != nil:
		return "", err
	case found.Len() < backedUp:
		return fmt.Sprintf("a backup counted %d bans and lifts for %s%s in this place, but the place and the cluster have only %d; "+
			"put that folder back, or sync the bans that the cluster had lost", backedUp, ban.Folder, name, found.Len()), nil
	}
	return reason, nil
}
