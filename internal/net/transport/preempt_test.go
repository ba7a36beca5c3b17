package transport

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// halfCopied reports whether one end of the body in b has been copied, and the other has not.
// It looks at memory that another goroutine is writing, which is its purpose.
//
//go:norace
func halfCopied(b []byte) bool { return b[1<<10] != b[len(b)-2<<10] }

// Bug 147: while one goroutine copied a large message, a collection waited for it, and the Raft goroutine for both.
// With one processor, the test can see a copy half done only if that copy has been preempted.
func TestCopyingALargeMessageCanBePreempted(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	text := strings.Repeat("x", 16<<20)
	body, floats := []byte(text), make([]float32, len(text)/4)
	copy(codec.FloatBytes(floats), body)
	for name, encode := range map[string]func(into []byte){
		"a frame": func(into []byte) { frame{body: body}.appendTo(into) },
		"bytes":   func(into []byte) { (&codec.Writer{Buf: into}).Bytes(body) },
		"text":    func(into []byte) { (&codec.Writer{Buf: into}).Text(text) },
		"floats":  func(into []byte) { (&codec.Writer{Buf: into}).Floats(floats) },
	} {
		buffer := make([]byte, len(body)+1<<10)
		var seen, ended atomic.Bool
		go func() {
			defer ended.Store(true)
			for i := 0; i < 2000 && !seen.Load(); i++ {
				buffer[1<<10], buffer[len(buffer)-2<<10] = 0, 0
				encode(buffer[:0])
			}
		}()
		for !ended.Load() {
			if halfCopied(buffer) {
				seen.Store(true)
			}
			runtime.Gosched()
		}
		if !seen.Load() {
			t.Errorf("%s: no other goroutine ran during any copy", name)
		}
	}
}
