package blob

import (
	"bytes"
	"context"
	"io"
	"time"
)

// A gentle put sends gentleBurst bytes at a time, at gentleRate bytes a second:
// about what one request to S3 averages anyway, but without its first rush.
const gentleBurst, gentleRate = 128 << 10, 40 << 20

type gentleKey struct{}

// Gently has a Put to S3 spread its bytes over time, for a machine whose other
// traffic must not queue or be dropped behind them. An object that goes in parts
// is part of a bulk load, and goes at full speed.
func Gently(ctx context.Context) context.Context {
	return context.WithValue(ctx, gentleKey{}, true)
}

// requestBody returns what a put sends.
func requestBody(ctx context.Context, data []byte) io.Reader {
	if ctx.Value(gentleKey{}) == nil {
		return bytes.NewReader(data)
	}
	return &gentleReader{data: data}
}

type gentleReader struct {
	data   []byte
	credit int       // what is left of this burst
	next   time.Time // when another may begin
}

func (g *gentleReader) Read(p []byte) (int, error) {
	if len(g.data) == 0 {
		return 0, io.EOF
	}
	if g.credit == 0 {
		time.Sleep(time.Until(g.next))
		g.credit, g.next = gentleBurst, time.Now().Add(time.Second*gentleBurst/gentleRate)
	}
	n := copy(p[:min(len(p), g.credit)], g.data)
	g.data, g.credit = g.data[n:], g.credit-n
	return n, nil
}
