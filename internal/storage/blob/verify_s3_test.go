package blob

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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

	overwritesByParts, ignoresPartDigest bool
	ignoresRanges, endsAtOnePage         bool
	keepsDeleted                         bool
	throttledPage                        int64 // one page in so many
	pages                                atomic.Int64
}

// The buckets share their multipart uploads, since the requests of one may go to any endpoint.
var (
	fakeUploads atomic.Int64
	fakeParts   sync.Map // by upload and number
)

func (b *fakeBucket) serve(w http.ResponseWriter, r *http.Request) {
	ctx, name := r.Context(), r.URL.Path[1:]
	if r.URL.Query().Has("list-type") {
		b.servePage(w, r)
		return
	}
	if r.URL.Query().Has("uploads") || r.URL.Query().Has("uploadId") {
		b.serveMultipart(w, r)
		return
	}
	switch r.Method {
	case http.MethodGet:
		if b.ignoresRanges {
			r.Header.Del("Range")
		}
		if data, err := b.Get(ctx, name); err == nil {
			http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
		} else {
			refuse(w, http.StatusNotFound, "NoSuchKey")
		}
	case http.MethodDelete:
		if !b.keepsDeleted {
			_ = b.Delete(ctx, name)
		}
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

func (b *fakeBucket) servePage(w http.ResponseWriter, r *http.Request) {
	if page := b.pages.Add(1); b.throttledPage > 0 && page%b.throttledPage == 0 {
		refuse(w, http.StatusServiceUnavailable, "SlowDown")
		return
	}
	all, _ := b.List(r.Context(), "bucket/"+r.FormValue("prefix"))
	first, _ := strconv.Atoi(r.FormValue("continuation-token"))
	end := min(first+1000, len(all))
	fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", end < len(all) && !b.endsAtOnePage, end)
	for _, o := range all[first:end] {
		fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", strings.TrimPrefix(o.Name, "bucket/"), o.Size)
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func (b *fakeBucket) serveMultipart(w http.ResponseWriter, r *http.Request) {
	name, upload := r.URL.Path[1:], r.URL.Query().Get("uploadId")
	data, _ := io.ReadAll(r.Body)
	switch {
	case upload == "":
		fmt.Fprintf(w, "<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>", fakeUploads.Add(1))
	case r.Method == http.MethodDelete:
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut && !b.ignoresPartDigest && r.Header.Get("Content-MD5") != contentMD5(data):
		refuse(w, http.StatusBadRequest, "BadDigest")
	case r.Method == http.MethodPut:
		fakeParts.Store(upload+"/"+r.URL.Query().Get("partNumber"), data)
	default:
		var whole []byte
		for n := range bytes.Count(data, []byte("<Part>")) {
			part, _ := fakeParts.LoadAndDelete(fmt.Sprint(upload, "/", n+1))
			whole = append(whole, part.([]byte)...)
		}
		if b.overwritesByParts {
			_ = b.Delete(r.Context(), name)
		}
		if b.Put(r.Context(), name, whole) != nil && !b.overwritesByParts {
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
			return
		}
		fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
	}
}

func TestVerifyTellsEachFlawOfAStore(t *testing.T) {
	for want, bucket := range map[string]*fakeBucket{
		"If-None-Match on multipart": {overwritesByParts: true}, "wrong digest": {ignoresPartDigest: true}, "a range": {ignoresRanges: true},
		"a listing gave 1000": {endsAtOnePage: true}, "was deleted": {keepsDeleted: true},
	} {
		bucket.Store = NewMemory()
		if err := Verify(t.Context(), openFakeS3(t, bucket.serve), 2); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAListingGoesOnAfterAThrottledPage(t *testing.T) {
	bucket := &fakeBucket{Store: NewMemory(), throttledPage: 2}
	for i := range 10_000 {
		must(t, bucket.Put(t.Context(), fmt.Sprint("bucket/rows/", i), nil))
	}
	store := openFakeS3(t, bucket.serve)
	listed, err := store.List(t.Context(), "rows/")
	if err != nil || len(listed) != 10_000 || bucket.pages.Load() != 19 {
		t.Errorf("%d requests listed %d objects, and the error is %v", bucket.pages.Load(), len(listed), err)
	}
	store = openFakeS3(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusForbidden, "AccessDenied") })
	if _, err = store.List(t.Context(), ""); err == nil || !strings.Contains(err.Error(), "listing s3://bucket/") {
		t.Errorf("the error %q does not name the place and the action", err)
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
