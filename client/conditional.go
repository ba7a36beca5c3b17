package client

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
)

// The entries of a Status's extra_info that list keys.
const (
	infoBannedKeys  = "banned_keys"
	infoChangedKeys = "changed_keys"
)

// ErrChanged means that a conditional write left some keys alone, which ChangedKeys lists. If it
// does not also match ErrRefused, the call's other keys were written or deleted.
var ErrChanged = errors.New("a key has changed")

// ChangedKeys returns the keys that caused an ErrChanged.
func ChangedKeys[K Key](err error) []K { return keysOfError[K](err, infoChangedKeys) }

func keysOfError[K Key](err error, entry string) (keys []K) {
	if failed, ok := errors.AsType[*callError](err); ok {
		// The only possible mismatch is the empty string key, which older servers list as 0, and so is left empty.
		_ = json.Unmarshal([]byte(failed.info[entry]), &keys)
	}
	return keys
}

// InsertIfUnchanged is Insert for only those rows whose keys have been neither written nor deleted since the Snapshot of
// a read. A key also counts as changed if the snapshot is too old to check. After ErrChanged, read those keys again.
func (c *Collection[K]) InsertIfUnchanged(ctx context.Context, since Timestamp, rows ...Row[K]) (Timestamp, error) {
	return c.observePartial(c.Insert(ifUnchanged(ctx, since), rows...))
}

// DeleteIfUnchanged is to Delete what InsertIfUnchanged is to Insert.
func (c *Collection[K]) DeleteIfUnchanged(ctx context.Context, since Timestamp, keys ...K) (Timestamp, error) {
	return c.observePartial(c.Delete(ifUnchanged(ctx, since), keys...))
}

// ifUnchanged gives the condition as the request ID, since nginx drops metadata that has an underscore in its name.
// It goes before any ID of the caller's, because a gateway of 9f9d0494 reads only the first.
func ifUnchanged(ctx context.Context, since Timestamp) context.Context {
	sent, _ := metadata.FromOutgoingContext(ctx)
	condition := metadata.Pairs("client-request-id", "if_unchanged_since:"+strconv.FormatUint(uint64(since), 10))
	return metadata.NewOutgoingContext(ctx, metadata.Join(condition, sent))
}

// observePartial makes the session reflect the part of a write that met its condition.
func (c *Collection[K]) observePartial(at Timestamp, err error) (Timestamp, error) {
	if failed, ok := errors.AsType[*callError](err); ok {
		partial, _ := strconv.ParseUint(failed.info["timestamp"], 10, 64)
		at = Timestamp(partial)
		c.Observe(at)
	}
	return at, err
}

// Version is the version of a delete, as an event stream gives it.
type Version struct {
	Field string // an integer field of the schema, which the rows' edits name as EditOptions.Version
	Value int64
	// OrEqual deletes a row of the same version too.
	OrEqual bool
}

// DeleteVersioned deletes the rows whose versions are lower, and spares the others. Within the cluster's horizon, an Edit
// with InsertMissing then lists one of the keys again only with a higher version. It is safe to repeat at any time.
// It needs cluster version 38. A gateway of an earlier release refuses it.
func (c *Collection[K]) DeleteVersioned(ctx context.Context, version Version, keys ...K) (Timestamp, error) {
	op := "gt"
	if version.OrEqual {
		op = "gte"
	}
	// In the request itself, no proxy can drop it and no older gateway can overlook it.
	const versionField = 1001
	condition := version.Field + ":" + op + ":" + strconv.FormatInt(version.Value, 10)
	request := c.deleteRequest(keys)
	request.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, versionField, protowire.BytesType), condition))
	return c.write(c.client.identified(byKey(ctx)), "Delete", repeatable, request)
}
