package auth

import (
	"net"
	"net/http"
	"net/url"
	"strings"
)

// Loopback reports whether a host can only mean this machine, whatever DNS says.
func Loopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// RequireLoopbackHost serves next only for requests that are addressed to this machine.
// It is for a port that has no tokens because it listens on loopback. A web page whose
// name has been re-pointed at 127.0.0.1 (DNS rebinding) counts as that port's own origin
// in a browser, and only the Host header gives it away. Any other page can post a form
// to the port, so a browser's cross-origin requests are refused too, unless they only read.
func RequireLoopbackHost(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A browser always names a host. A health check in HTTP/1.0 may not.
		if r.Host != "" && !Loopback((&url.URL{Host: r.Host}).Hostname()) {
			http.Error(w, "this node has no --security, so it only answers requests for localhost or a loopback address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
