package protocol

import "github.com/parcelbright/tidewater/internal/net/transport"

// From compat.Audited on, each step of a seal may offer its file from memory while that is being uploaded, so that the next
// step can begin. The step's own call still ends only when all is durable, and no view is published before then.

// The kinds of the calls below.
const (
	KindSealOffer  transport.Kind = 237
	KindSealRange  transport.Kind = 238
	KindDeltaOffer transport.Kind = 239
)

var (
	// SealOfferMethod is from the coordinator to a stream node. It returns once the file of a Seal can be read there.
	SealOfferMethod = Control[AwaitOffer, struct{}](KindSealOffer)
	// SealRangeMethod is from an index node to that stream node, and returns part of the file.
	SealRangeMethod = download[AskRange](KindSealRange)
	// DeltaOfferMethod is from the coordinator to an index node. It returns the result of a SealJob once its delta can be read there.
	DeltaOfferMethod = Control[AwaitOffer, Sealed](KindDeltaOffer)
)

// AwaitOffer waits for the work that has this Ticket. It may arrive before that work does.
type AwaitOffer struct{ Ticket string }
