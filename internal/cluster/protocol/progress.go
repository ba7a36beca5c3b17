package protocol

import "github.com/parcelbright/tidewater/internal/net/transport"

// KindProgress is that of ProgressMethod.
const KindProgress transport.Kind = 254

// ProgressMethod is from the coordinator to a node that is taking long over a seal or a job, from compat.Retained on.
// It tells an attempt that is waiting for its share of the store from one that has stopped.
var ProgressMethod = Control[AskProgress, Progress](KindProgress)

// AskProgress names an attempt by its Seal.File or Job.Prefix.
type AskProgress struct{ Attempt string }

// Progress has the bytes that an attempt has sent to the store or received from it, or 0 if it is not under way.
type Progress struct{ Bytes int64 }

// AttemptOf returns the name by which AskProgress knows a request, or "" if it has none.
func AttemptOf(request any) string {
	switch r := request.(type) {
	case Seal:
		return r.File
	case SealJob:
		return r.Prefix
	case CompactJob:
		return r.Prefix
	case MergeJob:
		return r.Prefix
	case CheckpointJob:
		return r.Prefix
	}
	return ""
}
