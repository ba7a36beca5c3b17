package milvus

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

// inCloud has the fields by which pymilvus names a hosted cluster. It sends them even if they are empty.
type inCloud struct{ ClusterID, ProjectID, RegionID string }

// cloudOption records only whether an option was given, so that no credential reaches the audit log.
type cloudOption bool

func (o *cloudOption) UnmarshalJSON(text []byte) error {
	*o = cloudOption(!slices.Contains([]string{`""`, "null", "[]"}, string(text)))
	return nil
}

// importOptions keeps the value of asOfOption, and only the names of the others, which may be credentials.
type importOptions map[string]string

func (o *importOptions) UnmarshalJSON(text []byte) error {
	var given map[string]json.RawMessage
	if err := json.Unmarshal(text, &given); err != nil {
		return err
	}
	*o = importOptions{}
	for name, raw := range given {
		var value string
		if name == asOfOption && json.Unmarshal(raw, &value) != nil {
			value = string(raw) // A timestamp may be a number.
		}
		(*o)[name] = value
	}
	return nil
}

type restImportRequest struct {
	inPartition
	inCloud
	Files   [][]string
	Options importOptions

	ObjectURL, ObjectURLs, AccessKey, SecretKey, Token, VolumeName, StageName, DataPaths cloudOption
}

func (s *server) restStartImport(ctx context.Context, r restImportRequest) (restReply, error) {
	if r.ObjectURL || r.ObjectURLs || r.AccessKey || r.SecretKey || r.Token || r.VolumeName || r.StageName || r.DataPaths {
		return restReply{}, unsupported("an import from outside the cluster's object store")
	}
	request := &milvuspb.ImportRequest{CollectionName: r.CollectionName, PartitionName: r.PartitionName, Files: slices.Concat(r.Files...)}
	for key, value := range r.Options {
		request.Options = append(request.Options, &commonpb.KeyValuePair{Key: key, Value: value})
	}
	reply, err := s.startImport(ctx, request)
	if err != nil {
		return restReply{}, err
	}
	return restReply{Data: record{"jobId": strconv.FormatInt(reply.Tasks[0], 10)}}, nil
}

type restImportJob struct {
	inDatabase
	inCloud
	JobID string
}

func (s *server) restDescribeImport(ctx context.Context, r restImportJob) (restReply, error) {
	id, err := strconv.ParseInt(r.JobID, 10, 64)
	if err != nil {
		return restReply{}, invalid("%.40q is not the jobId of an import", r.JobID)
	}
	report, err := s.findImport(ctx, id)
	if err != nil {
		return restReply{}, err
	}
	return restReply{Data: report.record()}, nil
}

type restImportListing struct {
	inCollection
	inCloud
	// pymilvus always sends these. As in Milvus, the reply has every job all the same.
	PageSize, CurrentPage int
}

func (s *server) restListImports(ctx context.Context, r restImportListing) (restReply, error) {
	reports, err := s.findImports(ctx, r.CollectionName)
	records := []record{}
	for _, report := range reports {
		records = append(records, report.record())
	}
	return restReply{Data: record{"records": records}}, err
}

func (r importReport) record() record {
	ended := ""
	if r.Ended != 0 {
		ended = r.Ended.Time().UTC().Format(time.RFC3339)
	}
	return record{
		"jobId": strconv.FormatInt(r.ID, 10), "collectionName": localName(r.collection.Name),
		"state": r.State, "progress": r.percent, "reason": r.Reason,
		"totalRows": r.Counts.Read, "importedRows": r.Counts.Imported, "bannedRows": r.Counts.Banned, "takenDownRows": r.Counts.TakenDown,
		"leftOutKeys": r.leftOut(),
		"createTime":  r.Created.Time().UTC().Format(time.RFC3339), "completeTime": ended,
	}
}
