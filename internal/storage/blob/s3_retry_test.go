package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// s3Reply is a scripted refusal. The status 0 breaks the connection instead.
type s3Reply struct {
	status int
	code   string
}

var (
	replyLost     = s3Reply{}
	replyConflict = s3Reply{409, "ConditionalRequestConflict"}
	replyTaken    = s3Reply{412, "PreconditionFailed"}
	replySlowDown = s3Reply{503, "SlowDown"}
)

// scripted gives the replies in turn, and then accepts every request.
func scripted(replies ...s3Reply) http.HandlerFunc {
	var calls atomic.Int32
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		switch i := int(calls.Add(1)) - 1; {
		case i >= len(replies):
			fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
		case replies[i] == replyLost:
			panic(http.ErrAbortHandler)
		default:
			refuse(w, replies[i].status, replies[i].code)
		}
	}
}

func TestS3PutOutcomes(t *testing.T) {
	for _, c := range []struct {
		replies []s3Reply
		want    error
	}{
		{[]s3Reply{{400, "RequestTimeout"}, {408, ""}}, nil},
		{[]s3Reply{replySlowDown, replySlowDown, {429, ""}, replySlowDown}, nil},
		{[]s3Reply{replyConflict, replyTaken}, ErrExists},
		{[]s3Reply{{400, "ExpiredToken"}, replyTaken}, ErrExists},
		{[]s3Reply{replyLost, replyConflict, replyTaken}, errOutcomeUnknown},
		{[]s3Reply{replySlowDown, replyTaken}, errOutcomeUnknown},
		{[]s3Reply{{408, ""}, replyTaken}, errOutcomeUnknown},
		{[]s3Reply{{409, ""}, replyTaken}, errOutcomeUnknown},
	} {
		err := openFakeS3(t, scripted(c.replies...)).Put(t.Context(), "a", []byte("x"))
		if !errors.Is(err, c.want) || errors.Is(err, ErrExists) != (c.want == ErrExists) {
			t.Errorf("after %v: got %v, want %v", c.replies, err, c.want)
		}
	}
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestS3PutThatWasStoredIsNotALossWhenItsEndpointThenRefusesConnections(t *testing.T) {
	var stored, refused atomic.Bool
	store := openFakeS3(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			serveObject(w, r)
		} else if stored.Swap(true) {
			refuse(w, replyTaken.status, replyTaken.code)
		}
	})
	store.cluster = "whole"
	transport := store.endpoints[0].transport
	store.endpoints[0].transport = roundTripFunc(func(r *http.Request) (*http.Response, error) {
		if stored.Load() && !refused.Swap(true) {
			return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
		}
		return transport.RoundTrip(r)
	})
	wantError(t, store.Put(t.Context(), "a", []byte("x")), errOutcomeUnknown)
}

func TestS3ReadsNewKeysAfterATokenExpires(t *testing.T) {
	file := filepath.Join(t.TempDir(), "keys")
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	write := func(key string) error {
		return os.WriteFile(file, []byte("[default]\naws_secret_access_key=test\naws_access_key_id="+key), 0o600)
	}
	must(t, write("old"))
	must(t, openFakeS3(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=new/") {
			_ = write("new") // If this fails, so does the put.
			refuse(w, http.StatusBadRequest, "ExpiredToken")
		}
	}).Put(t.Context(), "a", nil))
}

func TestS3GivesUpSoonUnlessThrottled(t *testing.T) {
	for reply, want := range map[s3Reply]int32{{503, "ServiceUnavailable"}: 3, {403, "AccessDenied"}: 1, replySlowDown: 8} {
		var calls atomic.Int32
		start := time.Now()
		err := openFakeS3(t, func(w http.ResponseWriter, _ *http.Request) {
			calls.Add(1)
			refuse(w, reply.status, reply.code)
		}).Delete(t.Context(), "a")
		if took := time.Since(start); err == nil || calls.Load() != want || reply == replySlowDown && took < time.Second {
			t.Errorf("%v: got %v after %d attempts in %v, want an error after %d", reply, err, calls.Load(), took, want)
		}
	}
}

func TestS3BackoffEndsWithTheContext(t *testing.T) {
	store := openFakeS3(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, replySlowDown.status, replySlowDown.code) })
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	wantError(t, store.Delete(ctx, "a"), context.DeadlineExceeded)
}

func TestS3BeginsAnUploadAgainAfterAConflict(t *testing.T) {
	for _, c := range []struct {
		completions []s3Reply
		uploads     int32
		want        error
	}{
		{[]s3Reply{replyConflict}, 2, nil},
		{[]s3Reply{replyConflict, replyTaken}, 2, ErrExists},
		{[]s3Reply{replyLost, replyConflict, replyTaken}, 1, errOutcomeUnknown},
		{[]s3Reply{replyConflict, replyConflict, replyConflict}, 3, errUploadConflict},
	} {
		var uploads, parts atomic.Int32
		complete := scripted(c.completions...)
		err := openFakeS3(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Query().Has("uploads"):
				fmt.Fprintf(w, "<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>", uploads.Add(1))
			case r.Method == http.MethodPut:
				parts.Add(1)
				_, _ = io.Copy(io.Discard, r.Body)
			case r.Method == http.MethodPost:
				complete(w, r)
			default:
				w.WriteHeader(http.StatusNoContent)
			}
		}).Put(t.Context(), "a", make([]byte, 2*partBytes+1))
		if !errors.Is(err, c.want) || uploads.Load() != c.uploads || parts.Load() != 3*c.uploads {
			t.Errorf("after %v: got %v with %d uploads and %d parts, want %v with %d uploads", c.completions, err, uploads.Load(), parts.Load(), c.want, c.uploads)
		}
	}
}

func TestS3RetriesOnANewConnection(t *testing.T) {
	var used sync.Map
	var arrived, callers sync.WaitGroup
	arrived.Add(s3Attempts)
	store := openFakeS3(t, func(w http.ResponseWriter, r *http.Request) {
		if _, again := used.LoadOrStore(r.RemoteAddr, true); again {
			panic(http.ErrAbortHandler)
		}
		if r.Method == http.MethodDelete { // These overlap, so each leaves a connection in the pool.
			arrived.Done()
			arrived.Wait()
			w.WriteHeader(http.StatusNoContent)
		}
	})
	for range s3Attempts {
		callers.Go(func() { _ = store.Delete(t.Context(), "a") })
	}
	callers.Wait()
	must(t, store.Put(t.Context(), "a", []byte("x")))
}
