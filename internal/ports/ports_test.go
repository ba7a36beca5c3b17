package ports

import "testing"

func TestBlocksEndBelowTheOutgoingPorts(t *testing.T) {
	for outgoing, want := range map[string]int{
		"32768\t60999\n": 32000,
		"16384\t60999\n": 16384,
		"1024\t65535\n":  32000, // No port is safe, so the blocks are spread as widely as usual.
		"":               32000,
	} {
		if got := blockPorts * lastBlockBelow(outgoing); got != want {
			t.Errorf("with outgoing ports %q the blocks end at %d, want %d", outgoing, got, want)
		}
	}
}
