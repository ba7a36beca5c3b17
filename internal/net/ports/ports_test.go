package ports

import (
	"net"
	"os/exec"
	"testing"
)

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

// A child process has copies of its parent's sockets until it has started its program.
func TestATakenPortIsFreeWhileProcessesStart(t *testing.T) {
	var claimed Claims
	defer claimed.Release()
	port := claimed.Take(1, func(int) bool { return false })
	started := make(chan struct{})
	go func() {
		defer close(started)
		for range 50 {
			_ = exec.Command("true").Run()
		}
	}()
	defer func() { <-started }()
	for {
		select {
		case <-started:
			return
		default:
			if !canListen(port) {
				t.Fatal("trying the port left it in use")
			}
		}
	}
}

func TestAPortWithAListenerIsNotTaken(t *testing.T) {
	var claimed Claims
	defer claimed.Release()
	none := func(int) bool { return false }
	port := claimed.Take(1, none)
	l, err := net.Listen("tcp", Loopback(port))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if claimed.Take(1, none) == port {
		t.Errorf("port %d was taken while something listened on it", port)
	}
}
