package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"
)

func pair(t *testing.T) (a, b net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	a, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close() })
	b, err = listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.Close() })
	return a, b
}

func TestDirectCarriesEveryByte(t *testing.T) {
	a, b := pair(t)
	a.(*net.TCPConn).SetWriteBuffer(32 << 10) // so that writes are cut short, and must wait
	a, b = Direct(a), Direct(b)
	sent := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer a.Close()
		for piece := range slices.Chunk(sent, 60_000) {
			if n, err := a.Write(piece); n != len(piece) || err != nil {
				t.Errorf("wrote %d of %d bytes: %v", n, len(piece), err)
			}
		}
	}()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes, or the wrong ones: %v", len(got), len(sent), err)
	}
}

func TestDirectKeepsDeadlinesAndErrors(t *testing.T) {
	a, b := pair(t)
	a, p := Direct(a), make([]byte, 8)
	a.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := a.Read(p); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline: %v", err)
	}
	b.Close()
	for err := error(nil); err == nil; { // The first write only provokes the reset.
		_, err = a.Write(p)
	}
	a.SetReadDeadline(time.Time{})
	a.Close()
	if _, err := a.Read(p); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close: %v", err)
	}
}

func TestPacedWaitsOnlyAfterASmallRead(t *testing.T) {
	a, b := net.Pipe()
	defer a.Close()
	pauses := 0
	paced := Paced(b, func() time.Duration { pauses++; return 0 })
	for _, step := range []struct{ size, pauses int }{{smallRead, 0}, {10, 0}, {smallRead, 1}, {10, 1}} {
		go a.Write(make([]byte, step.size))
		if _, err := paced.Read(make([]byte, 2*smallRead)); err != nil || pauses != step.pauses {
			t.Fatalf("%d pauses, want %d: %v", pauses, step.pauses, err)
		}
	}
}
