package transport

import (
	"testing"
	"time"
)

// Bug 347: a full link stalls again and again, and each detour sent its queue twice more.
func TestDetoursAddLittleToALinkThatKeepsStalling(t *testing.T) {
	var s strand
	body := make([]byte, 32<<10)
	sent, resent := 0, 0
	for now := time.Second; now < 30*time.Second; now += 200 * time.Millisecond {
		for range 10 {
			s.add(now, 0, body)
			sent += len(body)
		}
		s.winner, s.won = "relay", now
		if s.turn(now + lastChance) {
			resent += s.keptBytes
		}
		if s.answered(now+homeEvery, now+homeEvery, "", s.acked) {
			resent += s.keptBytes
		}
		s.acknowledge(now+homeEvery, s.sent)
	}
	if resent == 0 || resent > sent/8 {
		t.Errorf("%d of %d bytes were sent again", resent, sent)
	}
}
