package sdkretry

import (
	"cmp"
	"context"
	"net/url"
	"regexp"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// The request ID is the only metadata that pymilvus and the Node and Java SDKs let a call set. It may have a retry ID,
// a condition, a version and a reason, in any order. gRPC lets it have only printable ASCII.
//
// Invariant: text that names a condition is handed to that condition's parser, however it is spelt or placed, and so is either obeyed or refused.

const (
	separators     = " ,;:|&"
	conditionNames = `if[-_]unchanged[-_]since|write[-_]condition`
)

// requestIDHeaders are the SDKs' two spellings.
var requestIDHeaders = [...]string{"client-request-id", "client_request_id"}

var (
	partMarker        = regexp.MustCompile(`(?i)` + RequestIDPrefix + `|` + conditionNames)
	reasonMarker      = regexp.MustCompile(`(?i)(?:^|[` + separators + `])reason(-encoded)?:`)
	conditionInReason = regexp.MustCompile(`(?i)[` + separators + `]*((?:` + conditionNames + `)(?:["']?\s*[:=]\s*\S|\W+\d))`)
	retryIDInReason   = regexp.MustCompile(`[` + separators + `]+(` + RequestIDPrefix + `\w+(?::\d+){1,2})$`)
)

// requestID is one, split from its reason.
type requestID struct {
	id, reason string
	encoded    bool
}

func requestIDOf(ctx context.Context) requestID {
	return parseRequestID(cmp.Or(header(ctx, requestIDHeaders[0]), header(ctx, requestIDHeaders[1])))
}

func parseRequestID(text string) requestID {
	if !strings.Contains(text, "eason") && !strings.Contains(text, "EASON") { // Every write gets here.
		return requestID{id: text}
	}
	marker := reasonMarker.FindStringSubmatchIndex(text)
	if marker == nil {
		return requestID{id: text}
	}
	r := requestID{id: strings.TrimRight(text[:marker[0]], separators), reason: text[marker[1]:], encoded: marker[2] >= 0}
	r.endReasonAt(conditionInReason)
	if !strings.Contains(r.id, RequestIDPrefix) {
		r.endReasonAt(retryIDInReason)
	}
	return r
}

// endReasonAt moves what follows the reason into the ID. That begins at a pattern's first group.
func (r *requestID) endReasonAt(pattern *regexp.Regexp) {
	if found := pattern.FindStringSubmatchIndex(r.reason); found != nil {
		r.id, r.reason = strings.TrimLeft(r.id+" "+r.reason[found[2]:], " "), r.reason[:found[0]]
	}
}

// values returns the value of each part that has a name. A value runs to the next part.
func (r requestID) values(name string) (values []string) {
	if r.id == "" {
		return nil
	}
	markers := partMarker.FindAllStringIndex(r.id, -1)
	for i, marker := range markers {
		value := r.id[marker[1]:]
		if i+1 < len(markers) {
			value = strings.TrimRight(r.id[marker[1]:markers[i+1][0]], separators)
		}
		if strings.EqualFold(strings.ReplaceAll(r.id[marker[0]:marker[1]], "-", "_"), strings.ReplaceAll(name, "-", "_")) {
			values = append(values, strings.TrimPrefix(value, ":"))
		}
	}
	return values
}

// retryID returns the fields of the retry ID, if there is one.
func (r requestID) retryID() (fields string, ok bool) {
	values := r.values(RequestIDPrefix)
	return cmp.Or(values...), len(values) > 0
}

// RequestID returns a call's request ID, less any reason.
func RequestID(ctx context.Context) string { return requestIDOf(ctx).id }

// Conditions returns every value that a call gives "if_unchanged_since" or "write_condition", as metadata of that name or in a request ID.
func Conditions(ctx context.Context, name string) []string {
	values := metadata.ValueFromIncomingContext(ctx, name)
	for _, key := range requestIDHeaders {
		for _, text := range metadata.ValueFromIncomingContext(ctx, key) {
			values = append(values, parseRequestID(text).values(name)...)
		}
	}
	return values
}

// Reason returns the reason in a call's request ID, or "".
func Reason(ctx context.Context) (string, error) {
	r := requestIDOf(ctx)
	if !r.encoded {
		return r.reason, nil
	}
	reason, err := url.QueryUnescape(r.reason)
	if err != nil {
		return "", failure.Invalid.Errorf("the text after reason-encoded: must be percent-encoded, as in a URL: %v", err)
	}
	return reason, nil
}
