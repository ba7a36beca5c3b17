package milvus

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

func (s *server) startImport(ctx context.Context, r *milvuspb.ImportRequest) (*milvuspb.ImportResponse, error) {
	asOf, err := importAsOf(r.Options)
	if err != nil {
		return nil, err
	}
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	job := catalog.Import{Paths: r.Files, AsOf: asOf}
	if r.PartitionName != "" {
		c, err = c.writing(r.PartitionName)
		if err != nil {
			return nil, err
		}
		job.Partition = c.target[0].ID
	}
	defaults, err := Defaults(c.Collection)
	if err != nil {
		return nil, err
	}
	values := make([]schema.Value, len(c.Schema.Attrs))
	for i, field := range c.Schema.Attrs {
		values[i] = defaults[field.Name]
	}
	job.Defaults = schema.AppendAttrs(nil, values)
	id, err := s.gateway.StartImport(ctx, c.ID, job)
	return &milvuspb.ImportResponse{Status: success, Tasks: []int64{id}}, err
}

// asOfOption says when an import's data was read.
const asOfOption = "as_of"

func importAsOf(options []*commonpb.KeyValuePair) (at hlc.Timestamp, err error) {
	for _, option := range options {
		if option.GetKey() != asOfOption {
			return 0, unsupported("the import option %.80q", option.GetKey())
		}
		at, err = dataset.ParseAsOf(option.GetValue())
		if err != nil {
			return 0, invalid("%s is %.80q; %v", asOfOption, option.GetValue(), err)
		}
	}
	return at, nil
}

// importReport is a job as clients see it.
type importReport struct {
	catalog.Import
	collection *catalog.Collection
	percent    int
}

// leftOut returns the folder of the object store that names the keys which were left out, if any were.
func (r importReport) leftOut() string {
	if r.Counts.Banned+r.Counts.TakenDown == 0 {
		return ""
	}
	return dataset.LeftOutFolder(r.ID)
}

func (s *server) reportImport(ctx context.Context, def *catalog.Collection, job catalog.Import) importReport {
	report := importReport{Import: job, collection: def}
	if job.Active() {
		progress := s.gateway.ImportProgress(ctx, def.ID, job.ID)
		report.percent, report.Reason, report.Counts = progress.Percent, progress.Obstacle, catalog.ImportCounts{Read: progress.Rows}
	} else if job.State == catalog.ImportCompleted {
		report.percent = 100
	}
	return report
}

func (s *server) findImport(ctx context.Context, id int64) (importReport, error) {
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return importReport{}, err
	}
	def, job := current.Import(id)
	if job == nil || !s.layer.Allows(ops.From(ctx), def) {
		return importReport{}, invalid("there is no import job %d; a job is forgotten when its collection is dropped", id)
	}
	return s.reportImport(ctx, def, *job), nil
}

// findImports returns the jobs of a collection, or of the call's database if the name is empty, oldest first.
func (s *server) findImports(ctx context.Context, name string) (reports []importReport, _ error) {
	all, err := s.collectionsInDatabase(ctx)
	if err != nil {
		return nil, err
	}
	if name != "" {
		c, err := s.described(ctx, name)
		if err != nil {
			return nil, err
		}
		all = slices.DeleteFunc(slices.Clone(all), func(def *catalog.Collection) bool { return def.ID != c.ID })
	}
	for _, def := range all {
		for _, job := range def.Imports {
			reports = append(reports, s.reportImport(ctx, def, job))
		}
	}
	slices.SortFunc(reports, func(a, b importReport) int { return cmp.Compare(a.ID, b.ID) })
	return reports, nil
}

var importStates = map[catalog.ImportState]commonpb.ImportState{
	catalog.ImportPending:   commonpb.ImportState_ImportPending,
	catalog.ImportRunning:   commonpb.ImportState_ImportStarted,
	catalog.ImportCompleted: commonpb.ImportState_ImportCompleted,
	catalog.ImportFailed:    commonpb.ImportState_ImportFailed,
}

func (r importReport) message() *milvuspb.GetImportStateResponse {
	return &milvuspb.GetImportStateResponse{
		Status: success, Id: r.ID, CollectionId: int64(r.collection.ID), State: importStates[r.State],
		RowCount: r.Counts.Imported, CreateTs: r.Created.Time().Unix(),
		Infos: []*commonpb.KeyValuePair{
			{Key: "files", Value: strings.Join(r.Paths, ",")},
			{Key: "collection", Value: localName(r.collection.Name)},
			{Key: "failed_reason", Value: r.Reason},
			{Key: "progress_percent", Value: strconv.Itoa(r.percent)},
			{Key: "banned_rows", Value: strconv.FormatInt(r.Counts.Banned, 10)},
			{Key: "taken_down_rows", Value: strconv.FormatInt(r.Counts.TakenDown, 10)},
			{Key: "left_out_keys", Value: r.leftOut()},
		},
	}
}

func (s *server) importState(ctx context.Context, r *milvuspb.GetImportStateRequest) (*milvuspb.GetImportStateResponse, error) {
	report, err := s.findImport(ctx, r.Task)
	if err != nil {
		return nil, err
	}
	return report.message(), nil
}

func (s *server) listImports(ctx context.Context, r *milvuspb.ListImportTasksRequest) (*milvuspb.ListImportTasksResponse, error) {
	reports, err := s.findImports(ctx, r.CollectionName)
	if r.Limit > 0 {
		reports = reports[max(0, int64(len(reports))-r.Limit):]
	}
	reply := &milvuspb.ListImportTasksResponse{Status: success}
	for _, report := range reports {
		reply.Tasks = append(reply.Tasks, report.message())
	}
	return reply, err
}
