package shardclient

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

func TestOnlyAMajorityOfOneElectorateVouches(t *testing.T) {
	three, rival := protocol.Electorate{Term: 1, Index: 1, Voters: 3}, protocol.Electorate{Term: 2, Index: 1, Voters: 3}
	four := protocol.Electorate{Term: 1, Index: 9, Voters: 4}
	for name, c := range map[string]struct {
		vouchers []voucher
		want     time.Duration
	}{
		"two of three":         {[]voucher{{"a", 5, three}, {"b", 5, three}}, 5},
		"one, twice":           {[]voucher{{"a", 5, three}, {"a", 6, three}}, 0},
		"two electorates":      {[]voucher{{"a", 5, three}, {"b", 5, rival}}, 0},
		"two of four":          {[]voucher{{"a", 5, four}, {"b", 5, four}, {"c", 5, three}}, 0},
		"the earlier counts":   {[]voucher{{"a", 9, three}, {"b", 5, three}}, 5},
		"a third moves it on":  {[]voucher{{"a", 9, three}, {"b", 5, three}, {"c", 7, three}}, 7},
		"a word that was slow": {[]voucher{{"a", 9, three}, {"a", 5, three}, {"b", 9, three}}, 9},
	} {
		var l link
		for _, v := range c.vouchers {
			l.count(v)
		}
		if l.unrevoked != c.want {
			t.Errorf("%s: vouched for at %d, want %d", name, l.unrevoked, c.want)
		}
	}
}
