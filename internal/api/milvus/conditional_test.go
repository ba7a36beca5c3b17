package milvus

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/api/ops"
)

// Bug 2081.
func TestACallThatWouldIgnoreAConditionIsRefused(t *testing.T) {
	for _, c := range []struct {
		method, requestID string
		refused           bool
	}{
		{"Upsert", "if_unchanged_since:7", false},
		{"Ban", "if_unchanged_since:7", false},
		{"Search", "if_unchanged_since:7", false},
		{"Delete", "write_condition:v:gt:2", false},
		{"Upsert", "write_condition:v:gt:2", true},
		{"TruncateCollection", "if_unchanged_since:7", true},
		{"DropPartition", "if_unchanged_since:7", true},
	} {
		if err := checkConditions(incoming(t, "client-request-id", c.requestID), ops.ClientOp(c.method)); (err != nil) != c.refused {
			t.Errorf("%s with %s gave %v", c.method, c.requestID, err)
		}
	}
}
