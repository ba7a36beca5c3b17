package milvus

import (
	"testing"
)

func TestPageRetainOrderMakesASearchExact(t *testing.T) {
	for params, exact := range map[string]bool{`{"page_retain_order":true,"radius":5}`: true, `{"page_retain_order":false}`: false} {
		g, s := newStub(t)
		if _, err := s.search(t.Context(), validSearch(nil, "params", params)); err != nil {
			t.Fatal(err)
		}
		if got := g.query.Requests[0].Exact; got != exact {
			t.Errorf("with %s, the search is exact: %t", params, got)
		}
	}
}
