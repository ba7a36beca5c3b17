package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The calls that stream nodes serve. The coordinator makes them, unless another caller is named.
var (
	BacklogMethod   = Control[AskBacklog, Backlog](KindBacklog)
	SealMethod      = Control[Seal, struct{}](KindSeal)
	HandOverMethod  = Control[HandOver, struct{}](KindHandOver)
	StandingsMethod = Control[struct{}, Standings](KindStandings) // from gateways too
	FenceMethod     = Control[Fence, struct{}](KindFence)         // from gateways too
	// ArchivingSealMethod is SealMethod for a Seal that has a Segment. It needs compat.Retained.
	ArchivingSealMethod = Control[Seal, SealStored](KindArchivingSeal)
	// RecordDropMethod is from a shard's leader to its other replicas.
	RecordDropMethod = Control[RecordDrop, struct{}](KindRecordDrop)
)

// The calls that query nodes serve.
var (
	// PrepareMethod is from the coordinator.
	PrepareMethod = Control[Prepare, Prepared](KindPrepare)
	// PreloadMethod is from the coordinator.
	// The view is a draft, never served, of regions that the node is about to own.
	// The node loads them without holding up any Prepare, and keeps them for a
	// minute, so that a Prepare that names the same files has only to catch up. If
	// the draft has a number, the regions are moving, and that published view lists them.
	// They are then borrowed from their owners, in order, or read from the store if they have none.
	PreloadMethod = Control[view.View, struct{}](KindPreload)
	// PageMethod is from an index or query node.
	PageMethod = Binary[AskPage, Page](KindPage, transport.Bulk)
	// KeysMethod is from a gateway.
	KeysMethod = Binary[AskKeys, Keys](KindKeys, transport.Bulk)
)

// The calls that index nodes serve. The jobs are from the coordinator.
var (
	SealJobMethod    = Control[Abridged[SealJob, *SealJob], Sealed](KindSealJob)
	CompactJobMethod = Control[Abridged[CompactJob, *CompactJob], Compacted](KindCompactJob)
	MergeJobMethod   = Control[Abridged[MergeJob, *MergeJob], view.Delta](KindMergeJob)
	// ParcelMethod is from a query node, and returns the bytes that segment.Unpack reads.
	ParcelMethod = download[AskParcel](KindParcel)
	// RangeMethod is from any node, and returns part of a file.
	RangeMethod = download[AskRange](KindRange)
)

// The calls that gateways serve. Other gateways make them, unless another caller is named.
var (
	LocateMethod      = Binary[Locate, Located](KindLocate, transport.Fast)
	PinSnapshotMethod = Control[SnapshotPin, struct{}](KindPinSnapshot)
	ChallengeMethod   = Control[AskChallenge, ChallengeFound](KindChallenge)
	// AvailableMethod returns those of some collections that the receiver can read.
	AvailableMethod = Control[[]catalog.ID, []catalog.ID](KindAvailable)
	// UpToDateMethod is like AvailableMethod, but leaves out the collections in which the receiver is stuck on an old view.
	UpToDateMethod = Control[[]catalog.ID, []catalog.ID](KindUpToDate)
	// ProveReadMethod takes names of collections. It returns one that the receiver has
	// just read from the query nodes under the newest catalog, or none.
	ProveReadMethod = Control[[]string, []string](KindProveRead)
	// NewCollectionsMethod names the collections that were created after a version of the catalog.
	NewCollectionsMethod = Control[uint64, []string](KindNewCollections)
	// ChangedKeysMethod is from a query node.
	ChangedKeysMethod = Binary[AskChangedKeys, ChangedKeys](KindChangedKeys, transport.Bulk)
	// ReachMethod is from the coordinator. It fails unless the stream node at that address answers the gateway.
	ReachMethod = Control[transport.Addr, struct{}](KindReach)
)

// The calls that meta nodes serve.
var (
	// UpkeepMethod is from a gateway to the coordinator.
	UpkeepMethod = Control[Upkeep, UpkeepState](KindUpkeep)
	// ProbeMethod is from the coordinator. It fails unless the receiver can use the object store and reach the other roles.
	ProbeMethod = Control[catalog.ID, struct{}](KindProbe)
	// NewsMethod is from a query node.
	NewsMethod = Control[AskNews, News](KindNews)
	// ReadStoreMethod is from a gateway. Index nodes serve it too.
	ReadStoreMethod = Control[ReadStore, StoreData](KindReadStore)
)

// The calls that every node serves.
var (
	// PingMethod only answers.
	PingMethod = Control[struct{}, struct{}](KindPing)
	// RefreshMethod answers once the node has acted on the newest catalog.
	RefreshMethod = Control[struct{}, struct{}](KindRefresh)
)

// The calls that any node makes for an operator who is recovering a shard.
var (
	// InspectMethod fails with failure.NotServed if the stream node has no replica of the shard.
	InspectMethod = Control[AskInspection, Inspection](KindInspect)
	ResumeMethod  = Control[Resume, struct{}](KindResume)  // to a stream node
	ForceMethod   = Control[Force, struct{}](KindForce)    // to a stream node
	MirrorMethod  = Control[AskMirror, Mirror](KindMirror) // to a gateway
)
