package indexer

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var importStages = map[protocol.ImportStage]func(*Worker, context.Context, protocol.ImportTask) (protocol.ImportResult, error){
	protocol.ImportInspect: (*Worker).inspectFile,
	protocol.ImportScan:    (*Worker).scanSplit,
	protocol.ImportDedupe:  (*Worker).dedupeBucket,
	protocol.ImportGroup:   (*Worker).trainGroups,
	protocol.ImportSample:  (*Worker).sampleChunk,
	protocol.ImportTrain:   (*Worker).trainCells,
	protocol.ImportRoute:   (*Worker).routeChunk,
	protocol.ImportBuild:   (*Worker).buildRegion,
}

// Import runs one task of a bulk import. The stages pass rows on in files of the delta format,
// with a section for each task that will read them.
func (w *Worker) Import(ctx context.Context, task protocol.ImportTask) (result protocol.ImportResult, err error) {
	run := importStages[task.Stage]
	if run == nil {
		return result, failure.Unsupported.Errorf("an import has no stage %q", task.Stage)
	}
	if err := failpoint.Hit("import/" + string(task.Stage)); err != nil {
		return result, err
	}
	result, err = run(w, ctx, task)
	if errors.Is(err, segment.ErrDamaged) {
		err = failure.NotFound.Errorf("%w", err)
	}
	return result, err
}

// gathersAtOnce files are read together, to hide the store's latency.
const gathersAtOnce = 8

// gather passes one section of each file that has it to visit, in order, with the file's position.
func (w *Worker) gather(ctx context.Context, files []string, section view.RegionID, visit func(file int, rows *segment.Block) error) error {
	fetch := func(ctx context.Context, file string) (*segment.Share, error) {
		return segment.ReadShare(ctx, w.store, file, func(id view.RegionID) bool { return id == section })
	}
	position := -1
	return segment.Ahead(ctx, files, gathersAtOnce, fetch, func(_ string, share *segment.Share, err error) error {
		position++
		if err != nil || len(share.Sections) == 0 {
			return err
		}
		return visit(position, &share.Sections[0].Block)
	})
}

// scatter stores a task's sections for the next stage.
func (w *Worker) scatter(ctx context.Context, task protocol.ImportTask, sections []segment.Section) (result protocol.ImportResult, _ error) {
	for i := range sections {
		sections[i].Precision = task.Precision
		if sections[i].Len() > 0 {
			result.Parts = append(result.Parts, sections[i].Region)
		}
	}
	result.Files = []string{task.Prefix + ".shuffle"}
	return result, segment.WriteDelta(ctx, w.store, result.Files[0], nil, sections)
}

func numberedSections(n int) []segment.Section {
	sections := make([]segment.Section, n)
	for i := range sections {
		sections[i].Region = view.RegionID(i)
	}
	return sections
}

func randomFor(task protocol.ImportTask) *rand.Rand {
	return rand.New(rand.NewPCG(xxhash.Sum64String(task.Prefix), 0))
}
