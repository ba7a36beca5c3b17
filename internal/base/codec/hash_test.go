package codec

import "testing"

func TestTheHashesGiveTheirPublishedValues(t *testing.T) {
	if got := ExtendChecksum(Checksum([]byte("1234")), []byte("56789")); got != 0xe3069283 {
		t.Errorf("the checksum is %#x", got)
	}
	if got := Mix(0x9e3779b97f4a7c15); got != 0xe220a8397b1dcdaf {
		t.Errorf("SplitMix64 begins with %#x", got)
	}
}
