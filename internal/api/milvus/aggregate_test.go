package milvus

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestAHugeDoubleIsNotShownAsAnInteger(t *testing.T) {
	got, err := scalarAsJSON(schema.Value{Type: schema.Double, Float: 1 << 63})
	if string(got.Bytes) != "9.223372036854776e+18" || err != nil {
		t.Errorf("got %s and %v", got.Bytes, err)
	}
}
