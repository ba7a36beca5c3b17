package protocol

import "github.com/parcelbright/tidewater/internal/net/transport"

// KindFindSnapshot is the kind of FindSnapshotMethod.
const KindFindSnapshot transport.Kind = 171

// FindSnapshotMethod asks a gateway or a stream node whether it has pinned an iterator's snapshot, from compat.Fenced on.
var FindSnapshotMethod = Control[SnapshotPin, bool](KindFindSnapshot)
