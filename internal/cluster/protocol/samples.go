package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// KindRecallSamples is the kind of RecallSamplesMethod.
const KindRecallSamples transport.Kind = 200

// RecallSamplesMethod asks a gateway that has its own read replica for the samples of recall that it has taken, from compat.Retained on.
var RecallSamplesMethod = Control[AskRecallSamples, RecallSamples](KindRecallSamples)

// AskRecallSamples names the first sample that the caller lacks, by the last answer's Next, or zero.
type AskRecallSamples struct {
	Collection catalog.ID
	Next       uint64
}

// RecallSamples is as many of those samples as the gateway still has. See recall.Calibrator.Export.
type RecallSamples struct {
	Next    uint64
	Samples [][]byte
}
