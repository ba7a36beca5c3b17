package protocol

import "github.com/parcelbright/tidewater/internal/net/transport"

// The calls from a gateway to a read replica on another node. Package replicarpc has their bodies.
const (
	KindPollReplica   transport.Kind = 120
	KindFinish        transport.Kind = 121
	KindForwardRead   transport.Kind = 122
	KindForwardInsert transport.Kind = 123
	KindForwardDelete transport.Kind = 124 // apart from inserts, so that those cannot take all its slots
	KindTakeAutoIDs   transport.Kind = 125
	KindRecentChanges transport.Kind = 126
	KindUnsealedRows  transport.Kind = 127
	KindUnsealedBans  transport.Kind = 128
)

// KindForwardedDeletes is the kind of ForwardedDeletesMethod.
const KindForwardedDeletes transport.Kind = 129

// ForwardedDeletesMethod is MirrorMethod for a gateway without mirrors. It lists only the deletes and bans that the gateway itself has forwarded.
var ForwardedDeletesMethod = Control[AskMirror, Mirror](KindForwardedDeletes)
