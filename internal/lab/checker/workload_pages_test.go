package checker

import "testing"

func TestTheFormsOfReadsAreJudged(t *testing.T) {
	form := func(c *Call, f Form, earlier ...int64) *Call {
		c.Form, c.Earlier, c.Opened = f, earlier, c.Sent
		return c
	}
	ordered := func(key, version int64) *Call {
		return with(form(call(Get, 100, 9), Ordered), func(c *Call) { c.Level, c.To, c.K, c.Rows = Strong, 9, 1, []Row{{Key: key, Version: version}} })
	}
	for name, c := range map[string]struct {
		calls []*Call
		right bool
	}{
		"a group's best row":           {[]*Call{form(find(Exact, 2, 1), Grouped)}, true},
		"a group twice":                {[]*Call{form(find(Exact, 2, 1, 2), Grouped)}, false},
		"a group left out":             {[]*Call{put(30, 2, 3), form(find(Exact, 2, 1), Grouped)}, false},
		"a second page":                {[]*Call{form(find(Exact, 1, 2), Iterated, 1)}, true},
		"a page that repeats":          {[]*Call{form(find(Exact, 1, 1), Iterated, 1)}, false},
		"a retained page that repeats": {[]*Call{form(find(Exact, 1, 1), Retained, 1)}, false},
		"an early end":                 {[]*Call{form(find(Exact, 1), Iterated, 1)}, false},
		"the highest version":          {[]*Call{put(30, 2, 3), ordered(3, 30)}, true},
		"a lower version":              {[]*Call{put(30, 2, 3), ordered(1, 10)}, false},
	} {
		report := Check(&History{Gateways: []string{"g"}, Calls: append([]*Call{put(10, 1, 1, 2)}, c.calls...)})
		if right := report.Broken() == 0; right != c.right {
			t.Errorf("%s: %v", name, report)
		}
	}
}
