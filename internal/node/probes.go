package node

import (
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// readinessLife is how long one finding answers /readyz, so that strangers cannot make the roles work.
const readinessLife = 100 * time.Millisecond

// withProbes answers /livez and /readyz without a token, since Kubernetes and many load balancers cannot send one.
func withProbes(isReady func() bool, next http.Handler) http.Handler {
	var ready atomic.Bool
	refresh := &rate.Sometimes{Interval: readinessLife}
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { answerProbe(w, http.StatusOK) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		refresh.Do(func() { ready.Store(isReady()) })
		if ready.Load() {
			answerProbe(w, http.StatusOK)
		} else {
			answerProbe(w, http.StatusServiceUnavailable)
		}
	})
	return mux
}

func answerProbe(w http.ResponseWriter, status int) {
	w.WriteHeader(status)
	_, _ = io.WriteString(w, http.StatusText(status)+"\n") // fails only if the asker has gone
}
