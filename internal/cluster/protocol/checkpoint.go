package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// KindCheckpointJob is the kind of CheckpointJobMethod.
const KindCheckpointJob transport.Kind = 43

// CheckpointJobMethod is from the coordinator to an index node.
var CheckpointJobMethod = Control[Abridged[CheckpointJob, *CheckpointJob], Checkpointed](KindCheckpointJob)

// CheckpointJob asks for a checkpoint of some regions as they are in View.
type CheckpointJob struct {
	Job
	View    *view.View
	Regions []view.RegionID // in the order in which to store them
}

func (j *CheckpointJob) exchange(v *view.View) (old *view.View) {
	old, j.View = j.View, v
	return old
}

// Checkpointed is the result of a CheckpointJob.
type Checkpointed struct {
	Checkpoint view.Checkpoint
	// Regions has the number and the digest of the live rows that the file gives each of the job's regions.
	// They were worked out from the files alone, and must equal the owners'.
	Regions []RegionState
}
