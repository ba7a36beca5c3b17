package transport

import (
	"slices"
	"sync"
	"time"
)

const (
	// A strand is in doubt once doubtfulLetters have waited for doubtAfter. That is two
	// of a shard's rounds, so on a busy link the acknowledgements ride for nothing.
	doubtAfter      = 20 * time.Millisecond
	doubtfulLetters = 3
	// scoutPatience is how long the path in use has to answer before all are tried.
	// Each further try waits that much longer, up to maxTries.
	scoutPatience = 15 * time.Millisecond
	maxTries      = 16
	// lastChance is how long the path in use still has once a relay has answered. A peer
	// that wakes from a pause answers the relay first, whose scout is behind no letters.
	lastChance = 8 * time.Millisecond
	// homeEvery is how often a strand on a detour tries the direct path, which must
	// answer within that time.
	homeEvery = 100 * time.Millisecond
	// maxKept bounds what a detour sends again: a quarter of a second of two shards'
	// replication streams at full load. A peer that lacks more has to wait for the direct path.
	maxKept = 4 << 20
	// bulkFlow is more bytes a second than four shards' replication streams at full load. Keeping a bulk
	// load's would cost its leaders a tenth more, and a second's stall does it no harm.
	bulkFlow = 40 << 20
	// A full link stalls again and again, and each detour adds to its load. So none begins while over freeResends
	// bytes have been sent twice. Each new byte excuses 1/resendShare of one, and resendMemory without a resend excuses all.
	freeResends, resendShare, resendMemory = 256 << 10, 16, 5 * time.Second
)

// scouting says which paths to try.
type scouting uint8

const (
	scoutNone   scouting = iota
	scoutInUse           // the one that the letters are taking
	scoutDirect          // the direct one
	scoutAll             // the direct one, and every relay
)

// letter is a steered message that has not been acknowledged.
type letter struct {
	number uint64
	kind   Kind
	body   []byte
}

var spareLetters = sync.Pool{New: func() any { return new(letter) }}

// strand chooses the path of the messages steered to one peer on one lane. It has no
// clock: it looks at the time when there is a message to send, so an idle one costs nothing.
//
// Letters go again only by a path that has just answered a scout. A peer that is dead or
// paused therefore costs a few small frames, and no burst.
type strand struct {
	via         Addr // the relay in use, or empty
	sent, acked uint64
	kept        []*letter // consecutive, and ending at sent
	keptBytes   int
	flow        int // bytes added since counted
	counted     time.Duration
	bulky       bool // they reached bulkFlow in the second before that

	resent   int // bytes sent twice, and not yet excused
	resentAt time.Duration

	waiting time.Duration // since when the oldest letter has been the oldest
	tries   int           // scouts sent since then
	scouted time.Duration // when the last one was
	race    time.Duration // the first answer to a scout sent since then sets the path; 0 if none would
	winner  Addr          // a relay that gave that answer, and has yet to be used
	won     time.Duration // when
	homing  time.Duration // when the detour began, or the direct path was last tried
}

// add numbers a message, and as a rule keeps a copy.
func (s *strand) add(now time.Duration, kind Kind, body []byte) letter {
	if s.sent == s.acked {
		s.waiting = now
	}
	if now >= s.counted+time.Second {
		s.bulky, s.flow, s.counted = s.flow >= bulkFlow && now < s.counted+2*time.Second, 0, now
	}
	s.sent, s.flow = s.sent+1, s.flow+len(body)
	s.resent = max(s.resent-len(body)/resendShare, 0)
	if s.bulky || len(body) > maxKept {
		s.forget(s.sent)
		return letter{s.sent, kind, body}
	}
	for len(s.kept) > 0 && s.keptBytes+len(body) > maxKept {
		s.forget(s.kept[0].number)
	}
	l := spareLetters.Get().(*letter)
	l.number, l.kind, l.body = s.sent, kind, append(l.body[:0], body...)
	s.kept, s.keptBytes = append(s.kept, l), s.keptBytes+headerSize+len(body)
	return *l
}

func (s *strand) forget(through uint64) {
	n := 0
	for ; n < len(s.kept) && s.kept[n].number <= through; n++ {
		s.keptBytes -= headerSize + len(s.kept[n].body)
		spareLetters.Put(s.kept[n])
	}
	s.kept = slices.Delete(s.kept, 0, n)
}

// whole reports whether all that the peer may lack is kept. Otherwise a detour would
// overtake letters that are still on their way, and so lose them.
func (s *strand) whole() bool { return uint64(len(s.kept)) == s.sent-s.acked }

// acknowledge notes that the peer wants nothing at or below number.
func (s *strand) acknowledge(now time.Duration, number uint64) {
	if number <= s.acked || number > s.sent {
		return
	}
	if s.tries > 0 {
		s.race = 0
	}
	s.acked, s.waiting, s.tries, s.winner = number, now, 0, ""
	s.forget(number)
}

// scout returns the paths that are due to be tried.
func (s *strand) scout(now time.Duration) scouting {
	switch {
	case s.via != "" && now >= s.homing+homeEvery:
		s.homing = now
		return scoutDirect
	case s.tries == 0 && len(s.kept) >= doubtfulLetters && now >= s.waiting+doubtAfter:
		s.tries, s.scouted, s.race = 1, now, now
		return scoutInUse
	case s.tries > 0 && s.tries < maxTries && s.whole() && now >= s.scouted+time.Duration(s.tries)*scoutPatience:
		s.tries, s.scouted = s.tries+1, now
		return scoutAll
	}
	return scoutNone
}

// answered takes the answer to a scout, with its acknowledgement. It reports whether the
// strand is back on the direct path, by which the kept letters must then be sent again.
func (s *strand) answered(now, scouted time.Duration, via Addr, number uint64) (home bool) {
	first := s.race != 0 && scouted >= s.race
	home = via == "" && s.via != "" && scouted >= s.homing
	if s.acknowledge(now, number); !first && !home {
		return false
	}
	s.race, s.waiting, s.tries, s.winner = 0, now, 0, ""
	if home {
		s.via = ""
		s.noteResend(now)
	} else if via != s.via {
		s.winner, s.won = via, now
	}
	return home
}

func (s *strand) recentResends(now time.Duration) int {
	if now >= s.resentAt+resendMemory {
		return 0
	}
	return s.resent
}

func (s *strand) noteResend(now time.Duration) {
	s.resent, s.resentAt = s.recentResends(now)+s.keptBytes, now
}

// turn reports whether the strand has just taken a detour, by which the kept letters
// must then be sent again.
func (s *strand) turn(now time.Duration) bool {
	if s.winner == "" || now < s.won+lastChance || !s.whole() || s.recentResends(now) > freeResends {
		return false
	}
	s.noteResend(now)
	s.via, s.winner, s.waiting, s.homing = s.winner, "", now, now
	return true
}
