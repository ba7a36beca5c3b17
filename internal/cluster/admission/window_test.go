package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

func TestACallStopsAtItsFirstFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failed := errors.New("failed")
		err := Each(t.Context(), 1000, 4, func(ctx context.Context, i int) error {
			if i == 3 {
				return failed
			}
			if i > 4 {
				t.Errorf("request %d was started", i)
			}
			<-ctx.Done()
			return ctx.Err()
		})
		if err != failed {
			t.Errorf("got %v", err)
		}
	})
}
