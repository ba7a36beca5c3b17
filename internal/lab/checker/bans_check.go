package checker

import (
	"slices"
	"strings"
	"time"
)

// banTimes says when a key's one ban, and its lift, were first sent and first acknowledged. Any may be never.
type banTimes struct{ sent, acknowledged, liftSent, liftAcknowledged time.Duration }

// surely reports whether the ban was in force all through a call.
func (b *banTimes) surely(c *Call) bool {
	return b != nil && b.acknowledged < c.Sent && c.Returned < b.liftSent
}

// possibly reports whether the ban may have been in force at some moment of a call.
func (b *banTimes) possibly(c *Call) bool {
	return b != nil && b.sent <= c.Returned && c.Sent <= b.liftAcknowledged
}

func (c *Call) metBan() bool { return strings.Contains(c.Error, "banned key") }

// checkBans holds an episode, in which no key is banned twice, to promise 15.
func checkBans(calls []*Call) []Violation {
	bans := map[int64]*banTimes{}
	for _, c := range calls {
		if c.Kind != Ban && c.Kind != Lift || c.Outcome == Refused {
			continue
		}
		for _, key := range c.Keys {
			if bans[key] == nil {
				bans[key] = &banTimes{never, never, never, never}
			}
			sent, acknowledged := &bans[key].sent, &bans[key].acknowledged
			if c.Kind == Lift {
				sent, acknowledged = &bans[key].liftSent, &bans[key].liftAcknowledged
			}
			*sent = min(*sent, c.Sent)
			if c.Outcome == OK {
				*acknowledged = min(*acknowledged, c.Returned)
			}
		}
	}
	var f findings
	for _, c := range calls {
		if i := slices.IndexFunc(c.Rows, func(row Row) bool { return bans[row.Key].surely(c) }); i >= 0 {
			f.report(FinalBans, c, "returned key %d, whose ban was acknowledged at %v", c.Rows[i].Key, bans[c.Rows[i].Key].acknowledged)
		}
		if c.Kind != Insert {
			continue
		}
		if i := slices.IndexFunc(c.Keys, func(key int64) bool { return bans[key].surely(c) }); i >= 0 && c.Outcome == OK {
			f.report(FinalBans, c, "wrote key %d, whose ban was acknowledged at %v", c.Keys[i], bans[c.Keys[i]].acknowledged)
		}
		if c.metBan() && !slices.ContainsFunc(c.Keys, func(key int64) bool { return bans[key].possibly(c) }) {
			f.report(FinalBans, c, "has no banned key, but was told: %s", c.Error)
		}
	}
	return f.violations
}

// bansAsDeletes returns the calls that the rules for rows can judge.
func bansAsDeletes(calls []*Call) (plain []*Call) {
	for _, c := range calls {
		switch c.Kind {
		case Lift:
		case Ban:
			takedown := *c
			takedown.Kind = Delete
			plain = append(plain, &takedown)
		default:
			plain = append(plain, c)
		}
	}
	return plain
}
