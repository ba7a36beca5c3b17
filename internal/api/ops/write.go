package ops

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Gateway is what writes and deletes need of a *gateway.Gateway.
type Gateway interface {
	Read(ctx context.Context, id catalog.ID, q gateway.Query) (gateway.Answer, error)
	Write(ctx context.Context, id catalog.ID, m gateway.Mutation) (hlc.Timestamp, error)
	WriteIf(ctx context.Context, id catalog.ID, m gateway.Mutation, condition protocol.Condition) (hlc.Timestamp, []schema.Key, error)
	Upsert(ctx context.Context, id catalog.ID, m gateway.Mutation, condition protocol.Condition, reserve func(int64) error) (hlc.Timestamp, []schema.Key, error)
	Edit(ctx context.Context, id catalog.ID, e gateway.Edit) (hlc.Timestamp, []schema.Key, error)
	BanGuarded(ctx context.Context, id catalog.ID, keys []schema.Key, order *ban.Order, retry shardclient.Retry) (hlc.Timestamp, error)
	Bans(ctx context.Context, name string) (ban.Snapshot, error)
	ExpiryTime(*catalog.Collection) time.Time
}

// Collection is the definition to which a call's name has resolved, and under which its request was decoded.
// Its methods are the writes and deletes. Each takes its attempt's age as a shardclient.Retry, which the entry point works out.
type Collection struct {
	*catalog.Collection
	// CalledBy is the full name in the request, which may be an alias.
	CalledBy string
	Gateway  Gateway
}

// ErrRedefined has a call decoded again, since its collection is no longer as the call found it.
var ErrRedefined = gateway.DecodeAgainError(false)

// WriteIf applies the part of m that meets a condition, and returns the other keys.
// With keepPartitions, a row that exists stays in its partition.
func (c Collection) WriteIf(ctx context.Context, m gateway.Mutation, keepPartitions bool, condition protocol.Condition) (hlc.Timestamp, []schema.Key, error) {
	if keepPartitions {
		return c.Gateway.Upsert(ctx, c.ID, m, condition, From(ctx).ReserveScratch)
	}
	return c.Gateway.WriteIf(ctx, c.ID, m, condition)
}

// Put writes rows, each replacing any with its key.
func (c Collection) Put(ctx context.Context, rows schema.Rows, keepPartitions bool, retry shardclient.Retry) (hlc.Timestamp, error) {
	at, _, err := c.WriteIf(ctx, gateway.Mutation{Rows: rows, Retry: retry}, keepPartitions, protocol.Condition{})
	return at, err
}

// Edit applies a partial update, or whole rows under a version's test. It returns the keys that it skipped.
func (c Collection) Edit(ctx context.Context, edit schema.Edit, whole bool, retry shardclient.Retry) (hlc.Timestamp, []schema.Key, error) {
	// The gateway holds each row as it was read and as it is to be written.
	reserve := func(read int64) error { return From(ctx).ReserveScratch(2 * read) }
	return c.Gateway.Edit(ctx, c.ID, gateway.Edit{Edit: edit, Whole: whole, Retry: retry, Reserve: reserve})
}

// MayHaveApplied reports whether the logs have a record of a call with a fingerprint, or cannot say.
func (c Collection) MayHaveApplied(ctx context.Context, fingerprint uint64) bool {
	ask := shardclient.Retry{Fingerprint: fingerprint, GuardFlags: protocol.GuardFlags{Unique: true, DryRun: true}}
	_, err := c.Gateway.Write(ctx, c.ID, gateway.Mutation{Confirm: true, Retry: ask})
	return err != nil
}
