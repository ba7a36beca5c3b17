package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

const (
	// Patience is how long one request of a long job may keep failing. It outlasts the failover of a store's server.
	Patience = time.Minute
	// The longest pause is short, so that a job makes use of brief spells between outages.
	patientFirstPause, patientLongestPause = 50 * time.Millisecond, time.Second
	// A wait is reported once it is longer than a blip, and then from time to time.
	reportWaitAfter, reportWaitEvery = 3 * time.Second, 15 * time.Second
)

type patientKey struct{}

// Patiently marks the requests of a long job, which has too much to lose to end at the store's first errors.
// Several goroutines may tell report at once what they are waiting for.
func Patiently(ctx context.Context, report func(error)) context.Context {
	return context.WithValue(ctx, patientKey{}, report)
}

// WaitReporter returns the function that Patiently was given, or nil if ctx is not a long job's.
func WaitReporter(ctx context.Context) func(error) {
	report, _ := ctx.Value(patientKey{}).(func(error))
	return report
}

// Patient returns a store that repeats each request that Patiently has marked, for up to Patience.
// So a job goes on for as long as it makes progress. Other requests pass straight through.
func Patient(store Store) Store { return patient{store} }

type patient struct{ Store }

// Put settles an attempt whose outcome is unknown by reading the object back. One that has the same bytes counts as its own.
func (p patient) Put(ctx context.Context, name string, data []byte) error {
	if WaitReporter(ctx) == nil {
		return p.Store.Put(ctx, name, data)
	}
	maybeStored := false
	return repeat(ctx, "store", name, func() error {
		err := p.Store.Put(ctx, name, data)
		taken := errors.Is(err, errOutcomeUnknown) || maybeStored && errors.Is(err, ErrExists)
		maybeStored = true
		if !taken {
			return err
		}
		switch stored, err := p.Store.Get(ctx, name); {
		case errors.Is(err, ErrNotFound): // The write that was in the way has failed.
			return fmt.Errorf("%s had a conflicting write, %w", name, errOutcomeUnknown)
		case err != nil:
			return err
		case !bytes.Equal(stored, data):
			return exists(name)
		}
		return nil
	})
}

func (p patient) Get(ctx context.Context, name string) (data []byte, err error) {
	err = repeat(ctx, "read", name, func() (err error) {
		data, err = p.Store.Get(ctx, name)
		return err
	})
	return data, noteRead(ctx, err)
}

func (p patient) ReadAt(ctx context.Context, name string, data []byte, offset int64) error {
	return noteRead(ctx, repeat(ctx, "read", name, func() error { return p.Store.ReadAt(ctx, name, data, offset) }))
}

func (p patient) List(ctx context.Context, folder string) (objects []Object, err error) {
	err = repeat(ctx, "list", folder, func() (err error) {
		objects, err = p.Store.List(ctx, folder)
		return err
	})
	return objects, noteRead(ctx, err)
}

func (p patient) Delete(ctx context.Context, name string) error {
	return repeat(ctx, "delete", name, func() error { return p.Store.Delete(ctx, name) })
}

// repeat makes a request until it has an answer or, if it is a long job's, until it has failed for Patience.
func repeat(ctx context.Context, verb, name string, request func() error) error {
	err := request()
	if err == nil {
		return nil
	}
	report := WaitReporter(ctx)
	if report == nil {
		return err
	}
	pauses := backoff.ExponentialBackOff{InitialInterval: patientFirstPause, MaxInterval: patientLongestPause, Multiplier: 2, RandomizationFactor: 0.5}
	began := time.Now()
	for due := began.Add(reportWaitAfter); mayPass(err) && ctx.Err() == nil; err = request() {
		if time.Since(began) >= Patience {
			return fmt.Errorf("the object store has failed to %s %q for %v: %w", verb, name, Patience, err)
		}
		if time.Now().After(due) {
			due = time.Now().Add(reportWaitEvery)
			report(fmt.Errorf("the object store fails to %s %q: %w", verb, name, err))
		}
		if stopped := wait.Sleep(ctx, pauses.NextBackOff()); stopped != nil {
			return fmt.Errorf("%w, after: %v", stopped, err)
		}
	}
	return err
}

// lasting has the errors that are answers, or that need an operator. An object that hangs has been waited for already.
var lasting = []error{
	ErrNotFound, ErrExists, ErrShort, ErrWrongStore, errNoBucket, errHung,
	fs.ErrPermission, fs.ErrNotExist, syscall.EROFS, syscall.ENOTDIR, syscall.EISDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EFBIG,
}

// mayPass reports whether a request has failed in a way that may end by itself.
func mayPass(err error) bool {
	if err == nil || IsFull(err) || slices.ContainsFunc(lasting, func(target error) bool { return errors.Is(err, target) }) {
		return false
	}
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return reply.StatusCode/100 != 4 || isTransient(reply)
}
