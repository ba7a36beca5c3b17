// Package protocol holds the messages through which the roles meet. No role
// imports another.
package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// StoreNoticeEvery is a quarter of the time after which a gateway gives up on a silent query node.
const StoreNoticeEvery = 100 * time.Millisecond

// The kinds of message. The numbers are part of the wire format.
const (
	// KindRaft is a message between stream nodes: Raft.
	KindRaft transport.Kind = 1

	// KindRequest is a message from a gateway to a stream node: Request.
	KindRequest transport.Kind = 10
	// KindReply is a message from a stream node to a gateway: Reply.
	KindReply transport.Kind = 11
	// KindFeed is a message from a stream node to a gateway: Feed.
	KindFeed transport.Kind = 12
	// KindAskVouch is a message from a gateway to a stream node: AskVouch.
	KindAskVouch transport.Kind = 14
	// KindVouch is a message from a stream node to a gateway: Vouch.
	KindVouch transport.Kind = 15
	// KindFence is a call from a gateway or the coordinator to a stream node: Fence, struct{}.
	KindFence transport.Kind = 19
	// KindRecordDrop is a call from a shard's leader to its other replicas: RecordDrop, struct{}.
	KindRecordDrop transport.Kind = 117

	// KindReadSealed is a call from a gateway to a query node: ReadSealed, read.Result.
	KindReadSealed transport.Kind = 21
	// KindPage is a call from an index or query node to a query node: AskPage, Page.
	KindPage transport.Kind = 22
	// KindChangedKeys is a call from a query node to a gateway: AskChangedKeys, ChangedKeys.
	KindChangedKeys transport.Kind = 23
	// KindParcel is a call from a query node to an index node: AskParcel, and the bytes
	// that segment.Unpack reads.
	KindParcel transport.Kind = 24
	// KindKeys is a call from a gateway to a query node: AskKeys, Keys.
	KindKeys transport.Kind = 25
	// KindLocate is a call between gateways: Locate, Located.
	KindLocate transport.Kind = 26
	// KindPinSnapshot is a call between gateways: SnapshotPin, struct{}.
	KindPinSnapshot transport.Kind = 27
	// KindRenewSnapshot is a message between gateways: SnapshotPin.
	KindRenewSnapshot transport.Kind = 28
	// KindChallenge is a call between gateways: AskChallenge, ChallengeFound.
	KindChallenge transport.Kind = 77
	// KindKeepViews is a message from a gateway to a query node: KeepViews.
	KindKeepViews transport.Kind = 29
	// KindAwaitingStore is a message from a query node to a gateway, with no body. It is sent every
	// StoreNoticeEvery while one of that gateway's reads waits for the object store.
	KindAwaitingStore transport.Kind = 111

	// KindBacklog is a call from the coordinator to a stream node: AskBacklog, Backlog.
	KindBacklog transport.Kind = 30
	// KindSeal is a call from the coordinator to a stream node: Seal, struct{}.
	KindSeal transport.Kind = 31
	// KindPrepare is a call from the coordinator to a query node: Prepare, Prepared.
	KindPrepare transport.Kind = 32
	// KindPreload is a call from the coordinator to a query node: view.View, struct{}.
	// The view is a draft, never served, of regions that the node is about to own.
	// The node loads them without holding up any Prepare, and keeps them for a
	// minute, so that a Prepare that names the same files has only to catch up. If
	// the draft has a number, the regions are moving, and that published view lists them.
	// They are then borrowed from their owners, in order, or read from the store if they have none.
	KindPreload transport.Kind = 33
	// KindStandings is a call from the coordinator or a gateway to a stream node: struct{}, Standings.
	KindStandings transport.Kind = 34
	// KindHandOver is a call from the coordinator to a stream node: HandOver, struct{}.
	KindHandOver transport.Kind = 35
	// KindReach is a call from the coordinator to a gateway: transport.Addr, struct{}.
	// It fails unless the stream node at that address answers the gateway.
	KindReach transport.Kind = 36

	// KindSealJob is a call from the coordinator to an index node: an Abridged SealJob, Sealed.
	KindSealJob transport.Kind = 40
	// KindCompactJob is a call from the coordinator to an index node: an Abridged CompactJob, Compacted.
	KindCompactJob transport.Kind = 41
	// KindMergeJob is a call from the coordinator to an index node: an Abridged MergeJob, view.Delta.
	KindMergeJob transport.Kind = 42
	// KindRange is a call from any node to an index node: AskRange, and bare bytes.
	KindRange transport.Kind = 47

	// KindUpkeep is a call from a gateway to the coordinator: Upkeep, UpkeepState.
	KindUpkeep transport.Kind = 50
	// KindRefresh is a call to any node, which replies once it has acted on the
	// newest catalog. Neither has a body.
	KindRefresh transport.Kind = 51
	// KindPing is a call from a meta node to any node, which only answers: struct{}, struct{}.
	KindPing transport.Kind = 56
	// KindProbe is a call from the coordinator to another meta node: catalog.ID, struct{}.
	// It fails unless that node can use the object store and reach the other roles.
	KindProbe transport.Kind = 57

	// KindVitals is a call from any node's console to any node: nothing, console.Vitals.
	KindVitals transport.Kind = 60
	// KindNews is a call from a query node to a meta node: AskNews, News.
	KindNews transport.Kind = 61
	// KindMembers is a call from a query node to a meta node: nothing, []meta.Member.
	KindMembers transport.Kind = 62
	// KindAvailable is a call between gateways: []catalog.ID, and those of them that the receiver can read.
	KindAvailable transport.Kind = 68
	// KindUpToDate is like KindAvailable, but leaves out the collections in which the receiver is stuck on an old view.
	KindUpToDate transport.Kind = 95
	// KindProveRead is a call between gateways: names of collections, and one of them that the receiver has
	// just read from the query nodes under the newest catalog, or none.
	KindProveRead transport.Kind = 118
	// KindReadStore is a call from a gateway to a meta or an index node: ReadStore, StoreData.
	KindReadStore transport.Kind = 112
	// KindGreeting is a message that only opens a link, or keeps it warm. Nobody handles it.
	KindGreeting transport.Kind = 63

	// KindInspect is a call from any node to a stream node, for an operator: AskInspection, Inspection.
	// It fails with failure.NotServed if the node has no replica of the shard.
	KindInspect transport.Kind = 80
	// KindResume is a call from any node to a stream node, for an operator: Resume, struct{}.
	KindResume transport.Kind = 81
	// KindForce is a call from any node to a stream node, for an operator: Force, struct{}.
	KindForce transport.Kind = 82
	// KindMirror is a call from any node to a gateway, for an operator: AskMirror, Mirror.
	KindMirror transport.Kind = 83
)
