package client

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"

	"google.golang.org/grpc/metadata"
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
		// The only possible mismatch is the empty string key, which is listed as 0 and so is left empty.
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

func ifUnchanged(ctx context.Context, since Timestamp) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "if_unchanged_since", strconv.FormatUint(uint64(since), 10))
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
