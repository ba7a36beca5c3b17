package shard

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// The leader checks a write against the bans at the moment that it stamps it, which for a staged write is after its last chunk.
// Bans that are proposed and not yet committed count too: if the write commits, so have they. So no row follows its key's ban in the log.

// bansBefore returns the bans that precede the next write of a proposal that is being built. It is empty if there are none.
func (l *leader) bansBefore(p *proposal) ban.Union {
	sets := l.banScratch[:0]
	if !l.bans.set.Empty() {
		sets = append(sets, &l.bans.set)
	}
	for i := range l.proposals {
		if l.proposals[i].bans != nil {
			sets = append(sets, l.proposals[i].bans)
		}
	}
	if p.bans != nil {
		sets = append(sets, p.bans)
	}
	l.banScratch = sets
	return sets
}

// mayHaveBans reports whether some insert might be refused because of a ban.
func (l *leader) mayHaveBans() bool { return l.bans.incomplete || len(l.bansBefore(&proposal{})) > 0 }

// judgeBans says whether the bans allow an attempt as the next write of p. If not, it returns some of its banned keys.
func (l *leader) judgeBans(a *protocol.Attempt, p *proposal) (_ protocol.Verdict, banned []schema.Key) {
	inserted := a.InsertedKeys()
	onlyDeletesBanned := a.BanMode == protocol.DeleteBanned && len(a.Bans) == 0
	if l.bans.incomplete && (len(inserted) > 0 || onlyDeletesBanned) {
		return protocol.LoadingBans, nil
	}
	bans := l.bansBefore(p)
	if len(bans) == 0 || a.BanMode == protocol.SkipBanned {
		return protocol.Applied, nil
	}
	for _, key := range inserted {
		if len(banned) < protocol.MaxNamedBans && bans.Banned(key) {
			banned = append(banned, key)
		}
	}
	if len(banned) > 0 {
		return protocol.Banned, banned
	}
	return protocol.Applied, nil
}

// passesBanCheck reports whether an attempt only asks about bans, and has no banned key. Such an answer promises nothing,
// since the write itself is checked again, so it need not wait for a round. A refusal must, in case this leader has been deposed.
func (l *leader) passesBanCheck(a *protocol.Attempt) bool {
	if a.BanMode != protocol.CheckBanned {
		return false
	}
	verdict, _ := l.judgeBans(a, &proposal{})
	return verdict == protocol.Applied
}

// enforceBans gives w, the next write of p, the records that its attempt brings, and takes from it the keys that the attempt's mode skips.
func (l *leader) enforceBans(w *write, a *protocol.Attempt, p *proposal) {
	w.Bans = withoutKeys(a.Bans, w.skipped) // A key that fails the write's condition is not banned either.
	if len(w.Bans) > 0 {
		if p.bans == nil {
			p.bans = new(ban.Set)
		}
		p.bans.Add(w.Bans...)
	}
	if a.BanMode != protocol.SkipBanned && a.BanMode != protocol.DeleteBanned {
		return
	}
	bans := l.bansBefore(p)
	var skipped []schema.Key
	for _, key := range w.Rows.Keys {
		if bans.Banned(key) {
			skipped = append(skipped, key)
		}
	}
	for _, key := range w.Deletes {
		if a.BanMode == protocol.DeleteBanned && !bans.Banned(key) {
			skipped = append(skipped, key)
		}
	}
	w.Write, w.skipped = without(w.Write, skipped), append(w.skipped, skipped...)
}

func withoutKeys(records []ban.Record, keys []schema.Key) []ban.Record {
	if len(records) == 0 || len(keys) == 0 {
		return records
	}
	dropped := make(map[ban.Digest]bool, len(keys))
	for _, key := range keys {
		dropped[ban.DigestOf(key)] = true
	}
	return slices.DeleteFunc(slices.Clone(records), func(r ban.Record) bool { return dropped[r.Key] })
}
