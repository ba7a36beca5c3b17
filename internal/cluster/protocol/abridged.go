package protocol

import (
	"context"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Abridged is a job as it travels. Every job lists all of a collection's regions,
// which are nearly those of a published view, so it names that view instead.
type Abridged[J any, P JobPointer[J]] struct {
	Job        J // without its regions
	Collection catalog.ID
	Published  view.Number
	Diff       view.Diff // from that view to what Job lacks
}

// JobPointer is a pointer to any kind of job.
type JobPointer[J any] interface {
	*J
	Common() *Job
	// exchange swaps the bulky part of the job for another.
	exchange(*view.View) *view.View
}

// Abridge returns the Abridged form of a job, and any other request as it is.
func Abridge(request any, published *view.View) any {
	switch job := request.(type) {
	case SealJob:
		return abridge(job, published)
	case CompactJob:
		return abridge(job, published)
	case MergeJob:
		return abridge(job, published)
	case CheckpointJob:
		return abridge(job, published)
	}
	return request
}

func abridge[J any, P JobPointer[J]](job J, published *view.View) Abridged[J, P] {
	diff := P(&job).exchange(&view.View{}).Since(published)
	return Abridged[J, P]{job, published.Collection, published.Number, diff}
}

// Complete returns the job as it was before Abridge.
func (a Abridged[J, P]) Complete(ctx context.Context, views *view.Ledger) (J, error) {
	v, err := views.Get(ctx, a.Published)
	if err == nil {
		v, err = a.Diff.Apply(v)
	}
	if err == nil {
		P(&a.Job).exchange(v)
	}
	return a.Job, err
}

func (j *SealJob) exchange(v *view.View) (old *view.View) {
	old, j.Regions, j.Deltas = &view.View{Regions: j.Regions, Deltas: j.Deltas}, v.Regions, v.Deltas
	return old
}

func (j *MergeJob) exchange(v *view.View) (old *view.View) {
	old, j.Regions, j.Deltas = &view.View{Regions: j.Regions, Deltas: j.Deltas}, v.Regions, v.Deltas
	return old
}

func (j *CompactJob) exchange(v *view.View) (old *view.View) {
	old, j.View = j.View, v
	return old
}
