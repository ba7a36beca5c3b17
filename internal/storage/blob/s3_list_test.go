package blob

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

func TestS3ListingGoesOnFromAPageThatFailedAndReportsItsProgress(t *testing.T) {
	var firstPages, refusals atomic.Int32
	store := openFakeS3(t, func(w http.ResponseWriter, r *http.Request) {
		page, _ := strconv.Atoi(r.URL.Query().Get("continuation-token"))
		if page == 0 {
			firstPages.Add(1)
		}
		if page == 2 && refusals.Add(1) <= s3ThrottledAttempts {
			refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable")
			return
		}
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
			"<Contents><Key>f/%d</Key></Contents></ListBucketResult>", page < 3, page+1, page)
	})
	ctx, meter := wait.WithMeter(t.Context())
	if objects, err := store.List(ctx, "f/"); err != nil || len(objects) != 4 || firstPages.Load() != 1 || meter.Bytes() == 0 {
		t.Errorf("it began %d times, reported %d bytes, and listed %v: %v", firstPages.Load(), meter.Bytes(), objects, err)
	}
}
