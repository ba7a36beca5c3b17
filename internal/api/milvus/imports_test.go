package milvus

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func (*stub) StartImport(context.Context, catalog.ID, catalog.Import) (int64, error) { return 1, nil }

func (*stub) ImportProgress(context.Context, catalog.ID, int64) protocol.ImportProgress {
	return protocol.ImportProgress{}
}

func TestAnImportFromAURLIsRefusedAndItsSecretIsNotRecorded(t *testing.T) {
	var r restImportRequest
	if err := decodeJSON([]byte(`{"collectionName": "c", "objectUrl": "s3://b/f.parquet", "secretKey": "hunter2"}`), &r); err != nil {
		t.Fatal(err)
	}
	if _, err := new(server).restStartImport(t.Context(), r); !errors.Is(err, failure.Unsupported) {
		t.Errorf("the call gave %v", err)
	}
	if text := describeRequest(r); strings.Contains(text, "hunter2") {
		t.Errorf("the audit log would have %s", text)
	}
}
