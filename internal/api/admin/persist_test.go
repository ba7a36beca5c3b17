package admin

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// Bug 687.
func TestACallThatKeepsBeingRefusedSaysWhy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := failure.Overloaded.Errorf("the store is full")
		var reported error
		err := persist(ReportingWaits(t.Context(), func(err error) { reported = err }), func(ctx context.Context) error {
			if reported == nil {
				return full
			}
			<-ctx.Done()
			return failure.Unknown.Errorf("the reply broke off")
		})
		if !errors.Is(reported, full) || !errors.Is(err, failure.Unknown) || !strings.Contains(err.Error(), "the store is full") {
			t.Fatalf("it reported %v, and failed with %v", reported, err)
		}
	})
}
