package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A collection may have been altered since its backup. A restore takes
// each later setting that protects a row or a takedown, and no other.

// Settings says what a restore does about the settings that were changed after its backup.
type Settings struct {
	// Last are the newest that are known, which may be the backup's.
	Last admin.Settings
	// Target is the definition that the new collection is made like.
	Target catalog.Collection
	// Successor, unless empty, got the backed-up collection's takedowns, and does not get the target's.
	Successor catalog.GlobalID
	// Resumed is the forwarding of takedowns that the restore has set again. NotResumed, unless nil, says why it could not.
	Resumed    []admin.Forwarding
	NotResumed error
}

// inPlace returns the backed-up collection, and those restored in its place since, oldest first.
func (p *Plan) inPlace() (found []*source) {
	noted, _ := p.note(admin.Relative{Cluster: p.Cluster, ID: p.Collection.ID})
	for _, s := range p.sources.all {
		if s.Is(noted.Relative) || s.Root == noted.Root && s.Name == p.Collection.Name && s.Since > p.Time {
			found = append(found, s)
		}
	}
	slices.SortStableFunc(found, func(a, b *source) int { return cmp.Compare(a.Since, b.Since) })
	return found
}

// lastInPlace returns the last of inPlace that passes a test. It may be nil.
func (p *Plan) lastInPlace(test func(*source) bool) *source {
	for _, s := range slices.Backward(p.inPlace()) {
		if test(s) {
			return s
		}
	}
	return nil
}

// inheritExpired hides in def the rows that had expired in a collection in place by its drop, or by its last backup if the cluster lacks it.
// It may never have purged them, and a collection that was restored from a later backup never had them, so no delete tells of them.
func (p *Plan) inheritExpired(def *catalog.Collection) {
	backedUp := p.Collection.Properties.TTL
	ttl := backedUp
	for _, s := range p.inPlace() {
		if s.latest.Settings != nil {
			ttl = s.latest.Settings.Properties.TTL
		}
		lengthened := backedUp.Seconds > 0 && ttl.Seconds > backedUp.Seconds
		end := cmp.Or(s.DroppedAt, s.position)
		if (ttl == backedUp || lengthened) && end > p.Time && end != hlc.Max {
			def.InheritExpired(ttl, time.Now(), end.Time())
		}
	}
}

// hasLaterTTL leaves out a collection that has only kept the TTL that the restore of an older backup gave it.
// If that restore left no record of its choice, the backup stands in for one.
func (p *Plan) hasLaterTTL(s *source) bool {
	settings := s.latest.Settings
	if settings != nil && settings.TTLAsOf != 0 && s.Since > p.Time {
		return settings.TTLAsOf >= p.Time
	}
	return settings != nil && !slices.ContainsFunc(p.backups, func(m *Manifest) bool {
		return m.Time == settings.BackupTime && m.Time < p.Time && m.Collection.Properties.TTL == settings.Properties.TTL
	})
}

// chooseSettings sets p.Settings.
func (p *Plan) chooseSettings() {
	def := *p.Collection
	last, cluster := admin.SettingsOf(&def), p.Cluster
	if s := p.lastInPlace(func(s *source) bool { return s.latest.Settings != nil }); s != nil {
		last, cluster = *s.latest.Settings, s.Cluster
	}
	last.Properties.TTL = def.Properties.TTL
	if s := p.lastInPlace(p.hasLaterTTL); s != nil {
		last.Properties.TTL, last.Expired = s.latest.Settings.Properties.TTL, s.latest.Settings.Expired
	}
	def.Properties.DeletesAreBans = def.Properties.DeletesAreBans || last.Properties.DeletesAreBans
	was, is := def.Properties.TTL, last.Properties.TTL
	shortened := is.Seconds > 0 && is.Seconds < was.Seconds
	if was != (catalog.TTL{}) && is != was && !shortened {
		def.Properties.TTL = catalog.TTL{} // A TTL of another kind could expire any row.
		if was.Seconds > 0 {
			def.Properties.TTL.Seconds = is.Seconds
		}
		def.Expired = maps.Collect(maps.All(def.Expired))
		for field, through := range last.Expired {
			if p.Until == hlc.Max && def.Schema.Attr(field) >= 0 { // What expired before the change stays so.
				def.Expired[field] = max(def.Expired[field], through)
			}
		}
		if p.Until == hlc.Max {
			p.inheritExpired(&def)
		}
	}
	p.Settings = Settings{Last: last, Target: def}
	if last.Successor != 0 {
		p.Settings.Successor = last.Successor.In(cluster)
	}
}

// givenTTL returns the target's catalog.Origin.GivenTTL. A TTL gets no newer by being restored and backed up again.
func (p *Plan) givenTTL() catalog.GivenTTL {
	ttl := p.Settings.Target.Properties.TTL
	if ttl != p.Collection.Properties.TTL && ttl == p.Settings.Last.Properties.TTL {
		return catalog.GivenTTL{}
	}
	return catalog.GivenTTL{TTL: ttl, AsOf: cmp.Or(admin.SettingsOf(p.Collection).TTLAsOf, p.Time)}
}

// resumeForwarding is for a target that takes the place of a dropped collection. The target is whole even if it fails.
func (j Job) resumeForwarding(ctx context.Context, def *catalog.Collection, p *Plan) {
	if s := p.lastInPlace(func(s *source) bool { return s.local }); s != nil && s.Dropped && s.Name == p.target {
		p.Settings.Resumed, p.Settings.NotResumed = j.Gateway.ResumeForwarding(ctx, def.ID, s.ID)
	}
}
