package blob

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"
)

// fakeBucket serves a Store over S3, with the flaws that its fields choose.
type fakeBucket struct {
	Store
	ignoresDigest bool
	keepsDamaged  bool // it reports a wrong digest, but stores the object
	losesReplies  bool // to each racer's first attempt
	attempted     sync.Map
}

func (b *fakeBucket) serve(w http.ResponseWriter, r *http.Request) {
	ctx, name := r.Context(), r.URL.Path[1:]
	switch r.Method {
	case http.MethodGet:
		if data, err := b.Get(ctx, name); err == nil {
			http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
		} else {
			refuse(w, http.StatusNotFound, "NoSuchKey")
		}
	case http.MethodDelete:
		_ = b.Delete(ctx, name)
		w.WriteHeader(http.StatusNoContent)
	case http.MethodPut:
		data, _ := io.ReadAll(r.Body)
		if !b.ignoresDigest && r.Header.Get("Content-MD5") != contentMD5(data) {
			if b.keepsDamaged {
				_ = b.Put(ctx, name, data)
			}
			refuse(w, http.StatusBadRequest, "BadDigest")
			return
		}
		err := b.Put(ctx, name, data)
		if _, again := b.attempted.LoadOrStore(name+string(data), true); b.losesReplies && !again {
			panic(http.ErrAbortHandler)
		}
		if err != nil {
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		}
	}
}

func TestVerifyJudgesRacesWhoseRepliesAreLost(t *testing.T) {
	bucket := &fakeBucket{Store: NewMemory(), losesReplies: true}
	must(t, Verify(t.Context(), openFakeS3(t, bucket.serve), 5))
	wantNames(t, bucket, "")
}

func TestVerifyTellsAnEndpointThatIgnoresDigests(t *testing.T) {
	good := &fakeBucket{Store: NewMemory()}
	for _, bad := range []*fakeBucket{{Store: good.Store, ignoresDigest: true}, {Store: good.Store, keepsDamaged: true}} {
		wantError(t, Verify(t.Context(), openFakeS3(t, good.serve, bad.serve), 2), errDigestIgnored)
		wantNames(t, good, "")
	}
}
