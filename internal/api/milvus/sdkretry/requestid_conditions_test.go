package sdkretry

import (
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"
)

func TestAConditionInAReasonReachesItsParser(t *testing.T) {
	for _, name := range []string{"if_unchanged_since", "write_condition"} {
		for form, want := range map[string]int{
			"reason:x NAME: 7": 1, "reason:x NAME = 7": 1, "reason:x NAME 7": 1, "reason:x (NAME:7)": 1, "reason:x/NAME:7": 1,
			`reason:{"NAME": "7"}`: 1, "reason:NAME:7": 1, "reason:the NAME was wrong": 0,
		} {
			text := strings.Replace(form, "NAME", name, 1)
			ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("client-request-id", text))
			if got := Conditions(ctx, name); len(got) != want {
				t.Errorf("%q has the conditions %q, want %d", text, got, want)
			}
		}
	}
}
