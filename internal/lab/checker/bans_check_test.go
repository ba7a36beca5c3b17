package checker

import (
	"testing"
	"time"
)

func TestBansAreChecked(t *testing.T) {
	call := func(kind Kind, sent time.Duration, outcome Outcome) *Call {
		return &Call{Kind: kind, Keys: []int64{7}, Sent: sent, Returned: sent + 5, Outcome: outcome}
	}
	found := func(sent time.Duration) *Call {
		c := call(Get, sent, OK)
		c.Rows = []Row{{Key: 7}}
		return c
	}
	stopped := func(sent time.Duration) *Call {
		c := call(Insert, sent, Refused)
		c.Error = "a banned key cannot be written"
		return c
	}
	for name, c := range map[string]struct {
		call   *Call
		broken bool
	}{
		"a write that races the ban":    {call(Insert, 12, OK), false},
		"a write under the ban":         {call(Insert, 20, OK), true},
		"a write that races the lift":   {call(Insert, 48, OK), false},
		"a row under the ban":           {found(20), true},
		"a row after the lift":          {found(60), false},
		"a refusal before the ban":      {stopped(1), true},
		"a refusal under the ban":       {stopped(20), false},
		"a refusal after the lift":      {stopped(60), true},
		"a refusal that races the lift": {stopped(52), false},
	} {
		violations := checkBans([]*Call{call(Ban, 10, OK), call(Lift, 16, Refused), call(Lift, 50, OK), c.call})
		if (len(violations) > 0) != c.broken {
			t.Errorf("%s gives %v", name, violations)
		}
	}
}
