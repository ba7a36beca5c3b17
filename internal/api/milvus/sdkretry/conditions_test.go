package sdkretry

import (
	"slices"
	"testing"

	"google.golang.org/grpc/metadata"
)

// Bug 2081. A value that is malformed must reach its parser too, which refuses it.
func TestNoConditionInARequestIDIsLost(t *testing.T) {
	const fields = "0123456789abcdef0123456789abcdef:20:10"
	const id = RequestIDPrefix + fields
	for _, c := range []struct{ text, name, value, retry, reason string }{
		{id + " if_unchanged_since:7", "if_unchanged_since", "7", fields, ""},
		{id + ":if_unchanged_since:7", "if_unchanged_since", "7", fields, ""},
		{"if_unchanged_since:7, " + id, "if_unchanged_since", "7", fields, ""},
		{id + " reason:sold if_unchanged_since:7", "if_unchanged_since", "7", fields, "sold"},
		{"reason:sold " + id + " if_unchanged_since:7", "if_unchanged_since", "7", fields, "sold"},
		{"reason:sold if_unchanged_since:7 " + id, "if_unchanged_since", "7", fields, "sold"},
		{"trace-9 If-Unchanged-Since:7", "if_unchanged_since", "7", "", ""},
		{"if_unchanged_since=7", "if_unchanged_since", "=7", "", ""},
		{id + " write_condition:v:gt:2", "write_condition", "v:gt:2", fields, ""},
		{"reason:sold write_condition:v:gt:2", "write_condition", "v:gt:2", "", "sold"},
	} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("client-request-id", c.text))
		retry, _ := ownRetryID(ctx)
		reason, _ := Reason(ctx)
		if values := Conditions(ctx, c.name); !slices.Equal(values, []string{c.value}) || retry != c.retry || reason != c.reason {
			t.Errorf("%q has the conditions %q, the retry ID %q and the reason %q", c.text, values, retry, reason)
		}
		ctx = metadata.NewIncomingContext(t.Context(), metadata.Pairs("client-request-id", "trace", "client-request-id", c.text))
		if values := Conditions(ctx, c.name); !slices.Equal(values, []string{c.value}) {
			t.Errorf("after another request ID, %q has the conditions %q", c.text, values)
		}
	}
}
