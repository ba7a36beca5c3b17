package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// The kinds of the calls below.
const (
	KindAskBroken    transport.Kind = 180
	KindCloseLog     transport.Kind = 181
	KindRecordClosed transport.Kind = 182
)

// The calls to stream nodes that drop a shard whose replicas keep panicking. They are safe to repeat, and need compat.Attributed.
var (
	// BrokenMethod reports whether the replica keeps panicking, or has been closed.
	BrokenMethod = Control[catalog.ShardID, bool](KindAskBroken)
	// CloseLogMethod stops a replica for good, and describes its log. The catalog must mark the collection as being dropped.
	CloseLogMethod = Control[catalog.ShardID, raftlog.Report](KindCloseLog)
	// RecordClosedMethod closes a replica, and stores the unsealed deletes and bans in its files.
	RecordClosedMethod = Control[catalog.ShardID, struct{}](KindRecordClosed)
)
