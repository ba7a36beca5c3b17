package shardclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// ErrBanned is matched by the error of a write that some shard refused because it has a banned key.
// If that is a failure.Unknown, other shards may have applied their parts.
var ErrBanned = errors.New("a banned key cannot be written until its ban is lifted")

// BannedError is an ErrBanned with its keys.
type BannedError struct {
	// Keys lists the write's banned keys in order, up to protocol.MaxNamedBans for each shard.
	Keys []schema.Key
	// KeyType is that of the collection. It is not encoded, so whoever passes on a decoded error must set it.
	KeyType schema.Type
}

func (e *BannedError) Error() string {
	return fmt.Sprintf("%v: %s", ErrBanned, schema.NameKeys(e.KeyType, e.Keys))
}

func (e *BannedError) Unwrap() error { return ErrBanned }

// noteBanned adds the keys that one shard has refused to those of the others, and returns the error that names them all.
func (c *Call) noteBanned(keyType schema.Type, keys []schema.Key) error {
	c.banned = append(c.banned, keys...)
	slices.SortFunc(c.banned, schema.Key.Compare)
	c.banned = slices.Compact(c.banned)
	return failure.Invalid.Errorf("%w", &BannedError{c.banned, keyType})
}

// MayHaveBans reports whether some shard is known to have had a ban, or not to know. It is safe for concurrent use.
// A gateway that holds the leases hears of a collection's first ban before that is acknowledged.
func (m *Machine) MayHaveBans() bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return !l.withoutBans.Load() })
}

// noteBans takes a leader's word on whether the shard may have bans. A reply may be older than the replication stream, so a ban in the stream prevails.
func (l *link) noteBans(mayHave bool) { l.withoutBans.Store(!mayHave && !l.streamedBans) }

func (l *link) errLoadingBans() error {
	return failure.Unavailable.Errorf("shard %s takes no rows until its leader has read its bans from the object store; "+
		"retry later, and see tidewater status", l.name)
}

// CheckBans fails if a write that spans shards has a banned key. Without it, the shards that have none would apply
// their parts. A ban that overtakes the write after this check is still enforced, but leaves the call's outcome unknown.
func (f *Follower) CheckBans(ctx context.Context, parts []schema.Write, retry Retry) error {
	if !SpansShards(parts) || f.Leased() && !f.machine.MayHaveBans() {
		return nil
	}
	// With the ID, a shard that applied an earlier attempt before the ban says so.
	check := Retry{ID: retry.ID, Expiry: retry.Expiry, Name: retry.Name}
	check.DryRun = true
	_, _, err := f.Write(ctx, Write{Parts: parts, BanMode: protocol.CheckBanned, Retry: check})
	return err
}

// SpansShards reports whether more than one of a write's parts has any keys.
func SpansShards(parts []schema.Write) bool {
	written := 0
	for i := range parts {
		written += min(parts[i].Rows.Len()+len(parts[i].Deletes), 1)
	}
	return written > 1
}
