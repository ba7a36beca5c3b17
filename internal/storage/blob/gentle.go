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

const (
	gentleGap = time.Second * gentleBurst / gentleRate
	// leastBurst keeps the wake-ups of a slower put few, so that their lateness adds little to its time.
	leastBurst = 32 << 10
)

type (
	gentleKey      struct{}
	gentlePartsKey struct{}
	spreadKey      struct{}
)

// Gently has a Put to S3 spread its bytes over time, for a machine whose other
// traffic must not queue or be dropped behind them. An object that goes in parts
// is part of a bulk load, and goes at full speed, unless WithGentleParts says otherwise.
func Gently(ctx context.Context) context.Context {
	return context.WithValue(ctx, gentleKey{}, true)
}

// WithGentleParts has Gently apply to objects of any size.
func WithGentleParts(ctx context.Context) context.Context {
	return context.WithValue(ctx, gentlePartsKey{}, true)
}

// SpreadOver has a gentle put take about so long, if it would otherwise be quicker. No fixed rate suits
// every link, but a caller may know how long its bytes took to arrive. It does not apply to an object that goes in parts.
func SpreadOver(ctx context.Context, period time.Duration) context.Context {
	return context.WithValue(ctx, spreadKey{}, period)
}

// SpreadRate returns the bytes a second at which SpreadOver has an object sent, or 0 if it does not slow that object.
func SpreadRate(ctx context.Context, size int) float64 {
	period, _ := ctx.Value(spreadKey{}).(time.Duration)
	if size <= gentleBurst || float64(size) >= gentleRate*period.Seconds() {
		return 0
	}
	return float64(size) / period.Seconds()
}

// partBody returns what is sent for one of so many parts that go at once, and share the rate.
func partBody(ctx context.Context, part []byte, atOnce int) io.Reader {
	if ctx.Value(gentleKey{}) == nil || ctx.Value(gentlePartsKey{}) == nil {
		return bytes.NewReader(part)
	}
	return &gentleReader{data: part, burst: gentleBurst / atOnce, gap: gentleGap}
}

// requestBody returns what a put sends.
func requestBody(ctx context.Context, data []byte) io.Reader {
	if ctx.Value(gentleKey{}) == nil {
		return bytes.NewReader(data)
	}
	if rate := SpreadRate(ctx, len(data)); rate > 0 {
		burst := max(leastBurst, int(rate*gentleGap.Seconds()))
		return &gentleReader{data: data, burst: burst, gap: time.Duration(float64(burst) / rate * float64(time.Second))}
	}
	return &gentleReader{data: data, burst: gentleBurst, gap: gentleGap}
}

type gentleReader struct {
	data   []byte
	burst  int
	gap    time.Duration // from one burst to the next
	credit int           // what is left of this burst
	next   time.Time     // when another may begin
}

func (g *gentleReader) Read(p []byte) (int, error) {
	if len(g.data) == 0 {
		return 0, io.EOF
	}
	if g.credit == 0 {
		time.Sleep(time.Until(g.next))
		g.credit, g.next = g.burst, time.Now().Add(g.gap)
	}
	n := copy(p[:min(len(p), g.credit)], g.data)
	g.data, g.credit = g.data[n:], g.credit-n
	return n, nil
}
