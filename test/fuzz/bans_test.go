package fuzz

import (
	"fmt"
	"slices"
	"strings"
)

// keyBan is a ban of some keys. Its lift is nil while it is in force.
type keyBan struct {
	keys       []any
	made, lift *outcome
}

func isBanned(err error) bool { return codeOf(err) != 0 && strings.Contains(err.Error(), "banned key") }

// banAndLift bans some keys while both callers go on writing them, and then lifts the ban.
func (c *caller) banAndLift() error {
	m, b := c.model, &keyBan{keys: c.randomKeys(pick(c.Rand, 1, 10, 60))}
	body := object{"id": b.keys, "reason": "fuzzing"}
	if which := c.keyFilter(b.keys); oneIn(c.Rand, 2) {
		body = object{"filter": which.text, "exprParams": which.templates, "reason": "fuzzing"}
	}
	var reply data[struct{ BanID string }]
	b.made = c.write(call{text: fmt.Sprint("ban ", b.keys), route: "bans/create", body: body, reply: &reply}, deleteKeys, func(o *outcome) error {
		for _, key := range b.keys {
			markBanned(o, m.rows[key])
		}
		return nil
	})
	m.bans = append(m.bans, b)
	err := b.made.failure()
	withBanned := func() error { return c.put("upsert", append(c.randomKeys(10), pick(c.Rand, b.keys...))) }
	getBanned := func() error {
		check := selection{filter: c.keyFilter(b.keys), fields: []string{"*"}}
		k, result := c.queryCall(check)
		c.readRows(k, check, result, check.window)
		return nil
	}
	for i := 1 + c.IntN(12); i > 0 && err == nil; i-- {
		err = pick(c.Rand, withBanned, withBanned, getBanned, c.upsert, c.insert, c.repeatWrites, c.query, c.search, c.count, c.flush)()
	}
	if err != nil {
		return err
	}
	b.lift = c.send(call{text: "lift " + reply.Data.BanID, route: "bans/lift", body: object{"id": b.keys, "banIds": []string{reply.Data.BanID}, "reason": "done"}})
	if err := b.lift.failure(); err != nil {
		return err
	}
	return withBanned()
}

// markBanned is markDeleted for a ban, which also removes a version that raced it.
func markBanned(o *outcome, versions []*version) {
	for _, v := range versions {
		if v.call.sent <= o.ended {
			v.deletions = append(v.deletions, deletion{o, o.err == nil && v.call.ended <= o.ended})
		}
	}
}

// checkBans checks that a write was refused if one of its keys was surely banned, and only if one may have been.
func (m *model) checkBans(o *outcome, keys []any) error {
	excused := false
	for _, b := range m.bans {
		if o.ended < b.made.sent || b.lift != nil && b.lift.ended < o.sent {
			continue
		}
		i := slices.IndexFunc(keys, func(key any) bool { return slices.Contains(b.keys, key) })
		if i >= 0 && b.made.ended < o.sent && (b.lift == nil || o.ended < b.lift.sent) && (!isBanned(o.err) || codeOf(o.err) == codeUnknown) {
			return fmt.Errorf("%v\npromise 15: this should have been refused for key %#v, because of %v", o, keys[i], b.made)
		}
		excused = excused || i >= 0
	}
	if isBanned(o.err) && !excused {
		return fmt.Errorf("%v\npromise 15: none of these keys is banned", o)
	}
	return nil
}

// compareAndSet reads, writes some keys, and then deletes either those or others on the condition that they are unchanged.
func (c *caller) compareAndSet() error {
	c.stopBackground()
	defer c.startBackground()
	var read struct {
		Snapshot string `json:"session_ts"`
	}
	written, m := c.randomKeys(10), c.model
	err := c.require(call{text: "get a snapshot", route: "entities/get", body: object{"id": written, "consistencyLevel": "Strong", "return_session_ts": true}, reply: &read})
	if err != nil {
		return err
	}
	if c.putRows("upsert", c.randomRows("upsert", written)).err != nil {
		return nil // The model judges that error.
	}
	if oneIn(c.Rand, 4) {
		if err := c.flush(); err != nil {
			return err
		}
	}
	deleteIf := func(keys []any) call {
		which := c.keyFilter(keys)
		return call{
			text: fmt.Sprint("delete ", which, " if unchanged since ", read.Snapshot), route: "entities/delete",
			body: object{"filter": which.text, "exprParams": which.templates, "if_unchanged_since": read.Snapshot},
		}
	}
	if o := c.send(deleteIf(written)); !strings.Contains(fmt.Sprint(o.err), "refused") || !strings.Contains(fmt.Sprint(o.err), "have changed") {
		return fmt.Errorf("%v\nthis should have been refused, since its keys have changed", o)
	}
	if others := slices.DeleteFunc(c.randomKeys(10), func(key any) bool { return slices.Contains(written, key) }); len(others) > 0 {
		c.write(deleteIf(others), deleteKeys, func(o *outcome) error {
			for _, key := range others {
				markDeleted(o, m.rows[key], true)
			}
			return nil
		})
	}
	return nil
}
