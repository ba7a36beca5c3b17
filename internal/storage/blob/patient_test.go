package blob

import (
	"context"
	"errors"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

// faulty fails the requests for which fault returns an error. If stores is set, such a put takes effect all the same.
type faulty struct {
	Store
	fault  func(name string) error
	stores bool
}

func (s faulty) Put(ctx context.Context, name string, data []byte) error {
	err := s.fault(name)
	if err == nil {
		return s.Store.Put(ctx, name, data)
	}
	if s.stores {
		_ = s.Store.Put(ctx, name, data)
	}
	return err
}

func (s faulty) Get(ctx context.Context, name string) ([]byte, error) {
	if err := s.fault(name); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name)
}

func (s faulty) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if err := s.fault(name); err != nil {
		return err
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}

func (s faulty) List(ctx context.Context, folder string) ([]Object, error) {
	if err := s.fault(folder); err != nil {
		return nil, err
	}
	return s.Store.List(ctx, folder)
}

func (s faulty) Delete(ctx context.Context, name string) error {
	if err := s.fault(name); err != nil {
		return err
	}
	return s.Store.Delete(ctx, name)
}

var errRefused = minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "ServiceUnavailable"}

// failingFor returns a fault that spares the store's ID.
func failingFor(outage time.Duration, err error) func(string) error {
	end := time.Now().Add(outage)
	return func(name string) error {
		if name != ClusterIDObject && time.Now().Before(end) {
			return err
		}
		return nil
	}
}

// Bug 2062.
func TestALongJobWaitsOnlyForWhatMayPass(t *testing.T) {
	requests := map[string]func(context.Context, Store) error{
		"put":     func(ctx context.Context, s Store) error { return s.Put(ctx, "new", nil) },
		"get":     func(ctx context.Context, s Store) error { _, err := s.Get(ctx, "old"); return err },
		"read at": func(ctx context.Context, s Store) error { return s.ReadAt(ctx, "old", make([]byte, 1), 0) },
		"list":    func(ctx context.Context, s Store) error { _, err := s.List(ctx, ""); return err },
		"delete":  func(ctx context.Context, s Store) error { return s.Delete(ctx, "old") },
	}
	for name, c := range map[string]struct {
		err            error
		outage, waits  time.Duration
		succeeds, call bool
	}{
		"an outage":           {err: errRefused, outage: 50 * time.Second, waits: 50 * time.Second, succeeds: true},
		"a store that's down": {err: errRefused, outage: time.Hour, waits: Patience},
		"a short call":        {err: errRefused, outage: time.Second, call: true},
		"wrong keys":          {err: minio.ErrorResponse{StatusCode: http.StatusForbidden}, outage: time.Hour},
		"a full disk":         {err: syscall.ENOSPC, outage: time.Hour},
		"no permission":       {err: syscall.EACCES, outage: time.Hour},
		"the wrong store":     {err: ErrWrongStore, outage: time.Hour},
	} {
		for verb, request := range requests {
			t.Run(name+"/"+verb, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					memory, reports, began := NewMemory(), 0, time.Now()
					ctx := t.Context()
					if err := memory.Put(ctx, "old", []byte("x")); err != nil {
						t.Fatal(err)
					}
					if !c.call {
						ctx = Patiently(ctx, func(error) { reports++ })
					}
					err := request(ctx, Patient(faulty{Store: memory, fault: failingFor(c.outage, c.err)}))
					if c.succeeds != (err == nil) || err != nil && !errors.Is(err, c.err) {
						t.Errorf("it gave %v", err)
					}
					if took := time.Since(began); took < c.waits || took > c.waits+2*patientLongestPause || (reports > 0) != (c.waits > 0) {
						t.Errorf("it took %v, and made %d reports", took, reports)
					}
				})
			})
		}
	}
}

// Bug 2063.
func TestALostReplyIsSettledByReadingBack(t *testing.T) {
	for _, lost := range []error{errOutcomeUnknown, syscall.ECONNRESET} {
		for theirs, want := range map[string]error{"": nil, "another's": ErrExists} {
			synctest.Test(t, func(t *testing.T) {
				ctx, memory, faults := Patiently(t.Context(), func(error) {}), NewMemory(), 0
				if theirs != "" {
					_ = memory.Put(ctx, "file", []byte(theirs))
				}
				store := Patient(faulty{memory, func(string) error {
					faults++
					if faults == 1 {
						return lost
					}
					return nil
				}, true})
				if err := store.Put(ctx, "file", []byte("mine")); !errors.Is(err, want) {
					t.Errorf("after %v, with %q stored, the put gave %v", lost, theirs, err)
				}
				if err := store.Put(ctx, "file", []byte("mine")); !errors.Is(err, ErrExists) {
					t.Errorf("a second put gave %v", err)
				}
			})
		}
	}
}

// Bug 2061.
func TestOnlyReadsThatShowNothingAreWatched(t *testing.T) {
	for fault, blamed := range map[error]bool{nil: false, ErrNotFound: false, context.Canceled: false, ErrUnreadable: true, errNoBucket: true, syscall.EIO: true} {
		ctx, failed := WatchReads(t.Context())
		_, _ = Patient(faulty{Store: NewMemory(), fault: func(string) error { return fault }}).Get(ctx, "file")
		if (failed() != nil) != blamed {
			t.Errorf("a read that gave %v is noted as %v", fault, failed())
		}
	}
}

// Bug 2065.
func TestAnObjectThatIsBrieflyRefusedIsNotBlamed(t *testing.T) {
	for outage, want := range map[time.Duration]error{2 * time.Second: nil, time.Hour: ErrUnreadable} {
		synctest.Test(t, func(t *testing.T) {
			memory := NewMemory()
			if err := errors.Join(memory.Put(t.Context(), ClusterIDObject, []byte("id")), memory.Put(t.Context(), "file", []byte("x"))); err != nil {
				t.Fatal(err)
			}
			_, err := Bind(faulty{Store: memory, fault: failingFor(outage, errRefused)}, "id").Get(t.Context(), "file")
			if !errors.Is(err, want) {
				t.Errorf("after 503 for %v, the read gave %v", outage, err)
			}
			time.Sleep(2 * probeTimeout) // for the probes to end
		})
	}
}

// Bug 2062.
func TestMinIOsThrottlingIsRecognised(t *testing.T) {
	for _, code := range []string{"SlowDown", "SlowDownRead", "SlowDownWrite"} {
		if !isThrottled(minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: code}) {
			t.Errorf("%s is taken for a failure", code)
		}
	}
}
