package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// A call is reported once it has failed for longer than a failover takes, and then from time to time.
const reportAfter, reportEvery = 3 * time.Second, 15 * time.Second

type reporterKey struct{}

// ReportingWaits returns a context in which a call that keeps being repeated tells report why.
func ReportingWaits(ctx context.Context, report func(error)) context.Context {
	return context.WithValue(ctx, reporterKey{}, report)
}

// persist repeats an idempotent call for as long as it fails in a way that may pass, up to writePatience.
func persist(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	report, _ := ctx.Value(reporterKey{}).(func(error))
	due := time.Now().Add(reportAfter)
	var earlier error
	for {
		err := call(ctx)
		if err != nil && earlier != nil && ctx.Err() != nil { // An attempt that is cut short does not say why the others failed.
			return fmt.Errorf("%v; and at the last attempt: %w", earlier, err)
		}
		passing := []failure.Code{failure.Overloaded, failure.Unavailable, failure.Unknown}
		if !slices.Contains(passing, failure.CodeOf(err)) || wait.Sleep(ctx, pause) != nil {
			return err
		}
		earlier = err
		if report != nil && time.Now().After(due) {
			due = time.Now().Add(reportEvery)
			report(err)
		}
	}
}
