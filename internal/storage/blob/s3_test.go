package blob

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
)

// openFakeS3 returns a store with an endpoint for each handler.
func openFakeS3(t *testing.T, handlers ...http.HandlerFunc) *s3Store {
	location := "s3://bucket?region=here"
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		location += "&endpoint=" + server.URL
	}
	return open(t, location).(*s3Store)
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func serveObject(w http.ResponseWriter, r *http.Request) {
	http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader([]byte("whole")))
}

func TestS3BelievesOnlyItsOwn404(t *testing.T) {
	ctx := t.Context()
	for _, page := range []string{"", "404 page not found\n", "<html><body>Not Found</body></html>"} {
		stray := func(w http.ResponseWriter, _ *http.Request) { http.Error(w, page, http.StatusNotFound) }
		store := openFakeS3(t, stray)
		_, get := store.Get(ctx, "a")
		_, list := store.List(ctx, "a/")
		for request, err := range map[string]error{"get": get, "list": list, "delete": store.Delete(ctx, "a")} {
			if err == nil || errors.Is(err, ErrNotFound) {
				t.Errorf("a %s that was answered with %q returned %v", request, page, err)
			}
		}
	}
	_, err := openFakeS3(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusNotFound, "NoSuchKey") }).Get(ctx, "a")
	wantError(t, err, ErrNotFound)
}

func TestS3RepeatsAnUploadThatIsDamagedOnItsWay(t *testing.T) {
	var attempts atomic.Int32
	stored := make(chan string, s3Attempts)
	store := openFakeS3(t, func(w http.ResponseWriter, r *http.Request) {
		data, _ := io.ReadAll(r.Body)
		if attempts.Add(1) == 1 {
			data[0] ^= 1
		}
		sum := md5.Sum(data)
		if sent := r.Header.Get("Content-MD5"); sent != "" && sent != base64.StdEncoding.EncodeToString(sum[:]) {
			refuse(w, http.StatusBadRequest, "BadDigest")
			return
		}
		stored <- string(data)
	})
	must(t, store.Put(t.Context(), "a", []byte("whole")))
	if got := <-stored; got != "whole" {
		t.Errorf("%q was stored", got)
	}
}

func TestS3GivesUpOnAReplyThatStalls(t *testing.T) {
	var attempts atomic.Int32
	store := openFakeS3(t, func(w http.ResponseWriter, r *http.Request) {
		if attempts.Add(1) > 1 {
			serveObject(w, r)
			return
		}
		w.Header().Set("Content-Length", "5")
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(w, "wh")
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	store.timeouts.read = time.Second
	if got, err := store.Get(t.Context(), "a"); err != nil || string(got) != "whole" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestS3AvoidsASilentEndpointUntilItRecovers(t *testing.T) {
	var recovered atomic.Bool
	store := openFakeS3(t, serveObject, func(w http.ResponseWriter, r *http.Request) {
		if recovered.Load() {
			serveObject(w, r)
		} else {
			<-r.Context().Done()
		}
	})
	store.timeouts.read, store.timeouts.probeEvery = time.Second, time.Millisecond
	silent := store.endpoints[1]
	waittest.Until(t, "the silent endpoint to be noticed", func() bool {
		_, err := store.Get(t.Context(), "a")
		must(t, err)
		return silent.slow.Load() && !store.endpoints[0].slow.Load()
	})
	for range 20 {
		if store.inOrder()[0] == silent {
			t.Fatal("the silent endpoint is tried first")
		}
	}
	recovered.Store(true)
	waittest.Until(t, "the endpoint to be used again", func() bool { return store.inOrder()[0] == silent })
}

func TestBoundS3PassesOverAnEndpointOfAnotherStore(t *testing.T) {
	// An endpoint shows the ID that it is given, and counts the puts that it takes.
	serve := func(id *atomic.Value, puts *atomic.Int32) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			switch id := id.Load().(string); {
			case r.Method == http.MethodPut:
				puts.Add(1)
			case id == "":
				refuse(w, http.StatusNotFound, "NoSuchKey")
			default:
				http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader(id))
			}
		}
	}
	for _, wrong := range []string{"", "theirs"} {
		var firstID, secondID atomic.Value
		var firstPuts, secondPuts atomic.Int32
		firstID.Store("ours")
		secondID.Store("ours")
		s3 := openFakeS3(t, serve(&firstID, &firstPuts), serve(&secondID, &secondPuts))
		s3.timeouts.probeEvery = time.Millisecond
		store := Bind(s3, "ours")
		usesSecond := func() bool {
			secondPuts.Store(0)
			return store.Put(t.Context(), "a", nil) == nil && secondPuts.Load() > 0
		}
		waittest.Until(t, "the second endpoint to be used", usesSecond)

		secondID.Store(wrong)
		waittest.Until(t, "the second endpoint to be reported", func() bool {
			before := firstPuts.Load()
			if err := store.Put(t.Context(), "a", nil); err == nil && firstPuts.Load() == before {
				t.Fatalf("a put was acknowledged that reached only the store with the ID %q", wrong)
			}
			return errors.Is(store.WrongEndpoint(), ErrWrongStore)
		})
		for range 20 {
			must(t, store.Put(t.Context(), "a", nil))
		}

		secondID.Store("ours")
		waittest.Until(t, "the second endpoint to be used again", usesSecond)
		must(t, store.WrongEndpoint())
	}
}

// Bug 515.
func TestAPlaceForBackupsNeedsItsBucket(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && r.URL.Path == "/bakcups/" {
			t.Error("the bucket was created")
		}
		refuse(w, http.StatusNotFound, "NoSuchBucket")
	}))
	defer server.Close()
	place, err := OpenPlace("s3://bakcups?endpoint=" + server.URL)
	must(t, err)
	if _, err := place.List(t.Context(), ""); err == nil {
		t.Error("a missing bucket was listed as empty")
	}
	if err := place.Put(t.Context(), "a", []byte("a")); err == nil {
		t.Error("a missing bucket took an object")
	}
}
