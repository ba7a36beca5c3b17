package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// Bug 173: a read token could have a node gather its metrics without a pause.
func TestACostlyPageIsServedAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		page, start := rateLimited(100, http.NotFoundHandler()), time.Now()
		request := func(n int) time.Duration {
			for range n {
				page.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil))
			}
			return time.Since(start)
		}
		if burst, rest := request(10), request(100); burst != 0 || rest != time.Second {
			t.Errorf("the first 10 requests took %v, and the next 100 took %v", burst, rest)
		}
	})
}
