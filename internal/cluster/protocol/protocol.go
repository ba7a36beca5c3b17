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
	// KindReadSealed is a call from a gateway to a query node: ReadSealed, read.Result.
	// It is no Method, because both ends encode and decode it in memory that they reuse.
	KindReadSealed transport.Kind = 21
	// KindRenewSnapshot is a message between gateways: SnapshotPin.
	KindRenewSnapshot transport.Kind = 28
	// KindKeepViews is a message from a gateway to a query node: KeepViews.
	KindKeepViews transport.Kind = 29
	// KindAwaitingStore is a message from a query node to a gateway, with no body. It is sent every
	// StoreNoticeEvery while one of that gateway's reads waits for the object store.
	KindAwaitingStore transport.Kind = 111
	// KindGreeting is a message with which ca3a802a and earlier keep a link warm. Nobody handles it, so its number stays reserved.
	KindGreeting transport.Kind = 63
)

// The kinds of the calls in methods.go.
const (
	KindFence          transport.Kind = 19
	KindPage           transport.Kind = 22
	KindChangedKeys    transport.Kind = 23
	KindParcel         transport.Kind = 24
	KindKeys           transport.Kind = 25
	KindLocate         transport.Kind = 26
	KindPinSnapshot    transport.Kind = 27
	KindBacklog        transport.Kind = 30
	KindSeal           transport.Kind = 31
	KindPrepare        transport.Kind = 32
	KindPreload        transport.Kind = 33
	KindStandings      transport.Kind = 34
	KindHandOver       transport.Kind = 35
	KindReach          transport.Kind = 36
	KindSealJob        transport.Kind = 40
	KindCompactJob     transport.Kind = 41
	KindMergeJob       transport.Kind = 42
	KindRange          transport.Kind = 47
	KindViewDiff       transport.Kind = 48
	KindBaseHead       transport.Kind = 49
	KindUpkeep         transport.Kind = 50
	KindRefresh        transport.Kind = 51
	KindPing           transport.Kind = 56
	KindProbe          transport.Kind = 57
	KindVitals         transport.Kind = 60  // declared with its types, in package console
	KindHistory        transport.Kind = 198 // likewise
	KindNews           transport.Kind = 61
	KindMembers        transport.Kind = 62 // declared with its types, in package cluster
	KindAvailable      transport.Kind = 68
	KindChallenge      transport.Kind = 77
	KindInspect        transport.Kind = 80
	KindResume         transport.Kind = 81
	KindForce          transport.Kind = 82
	KindMirror         transport.Kind = 83
	KindUpToDate       transport.Kind = 95
	KindReadStore      transport.Kind = 112
	KindRecordDrop     transport.Kind = 117
	KindProveRead      transport.Kind = 118
	KindNewCollections transport.Kind = 139
	KindServedRegions  transport.Kind = 146
	KindArchivingSeal  transport.Kind = 250
)
