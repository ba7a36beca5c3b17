package recall

import (
	"maps"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// Many gateways that each calibrated alone would each take all the samples that one needs, and each be slow to
// notice a change. So they pool their samples: a calibrator learns from another's as from its own.

const (
	// fullSamplers is how many gateways' worth of sampling a pool does, however many are in it.
	fullSamplers = 6
	// samplerLife is how long a gateway counts as sampling after its last sample.
	samplerLife = 10 * time.Minute
	// maxUnshared bounds the samples that wait to be exported.
	maxUnshared = 256
)

// pool is a Calibrator's part in one. The zero value is in none.
type pool struct {
	self     uint64
	unshared [][]byte
	samplers map[uint64]time.Duration // when each of the others was last heard from
}

// sample is what one search's check found.
type sample struct {
	origin                  uint64
	kind                    Kind
	class                   classKey
	missed, allowed, budget float64 // for a blend, allowed is the caution of the gateway that searched it
	audited, blend          bool
	sort                    blendSort
	unseen                  float64 // by the near reference, if it was audited
}

// learn takes a sample, in a pool with so many other samplers.
func (k *kind) learn(c *class, s *sample, others int) {
	if s.blend {
		k.blends.learn(k.Kind, s.sort, s.missedAt(k.blends.caution()))
		return
	}
	c.shortfall.add(s.missed, k.Kind)
	for _, c := range [...]*class{c, &k.pooled} {
		if s.audited {
			c.audits.add(s.unseen)
		}
		c.addSample(s.missed, s.allowed, s.budget, k.riseThreshold(others))
	}
}

// missedAt estimates what a blend would have missed at another caution. Without that, gateways
// that began with different cautions would all move alike, and stay as far apart.
func (s *sample) missedAt(caution float64) float64 {
	if s.allowed < 1 { // It is from a program that does not say.
		return s.missed
	}
	return s.missed * (s.allowed / caution)
}

func (p *pool) offer(s *sample) {
	if p.self != 0 && len(p.unshared) < maxUnshared {
		s.origin = p.self
		p.unshared = append(p.unshared, codec.Marshal(s))
	}
}

// JoinPool has the calibrator keep its samples for Export. No other may have the ID, which is not zero.
func (c *Calibrator) JoinPool(id uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pool = pool{self: id, samplers: map[uint64]time.Duration{}}
}

// Export returns the samples taken since the last call, encoded. It does no harm if some are lost.
func (c *Calibrator) Export() (samples [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	samples, c.pool.unshared = c.pool.unshared, nil
	return samples
}

// Import learns from what the pool's calibrators have exported, leaving out its own samples.
func (c *Calibrator) Import(samples [][]byte, now time.Duration) {
	for _, encoded := range samples {
		var s sample
		if codec.Unmarshal(encoded, &s) == nil {
			c.importOne(&s, now)
		}
	}
}

func (c *Calibrator) importOne(s *sample, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.kinds[s.kind]
	if s.origin == c.pool.self || k == nil && len(c.kinds) == maxKinds {
		return
	}
	if k == nil {
		k = c.addKind(s.kind)
	}
	if k.classes[s.class] == nil {
		k.classes[s.class] = &class{}
	}
	c.pool.samplers[s.origin] = now
	if !s.blend {
		k.sampled++
		k.classes[s.class].sampledAt, k.pooled.sampledAt = now, now
	}
	k.learn(k.classes[s.class], s, len(c.pool.samplers))
}

// Slowdown returns how many times longer than usual this gateway should rest between samples.
func (c *Calibrator) Slowdown(now time.Duration) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.pool.samplers, func(_ uint64, heard time.Duration) bool { return now-heard > samplerLife })
	return max(1, float64(len(c.pool.samplers)+1)/fullSamplers)
}

// Encode implements codec.Encoder.
func (s *sample) Encode(w *codec.Writer) {
	w.Uint64(s.origin)
	w.Text(s.kind.Metric)
	w.Text(s.kind.Filter)
	w.Uint(uint64(s.kind.Limit))
	w.Float32(s.kind.Target)
	w.Bool(s.class.ranked)
	limit := s.class.limit
	if s.sort == strangerBlend {
		limit = 0 // No search has that limit, and a blend's class is not used. So 9c5d3a5 reads a stranger as a mean.
	}
	w.Raw([]byte{byte(s.class.depth), byte(s.class.slope), limit, s.class.outlier})
	w.Bool(s.audited)
	w.Bool(s.blend)
	for _, x := range [...]float64{s.missed, s.allowed, s.budget, s.unseen} {
		w.Float64(x)
	}
}

// Decode implements codec.Decoder.
func (s *sample) Decode(r *codec.Reader) {
	s.origin, s.kind = r.Uint64(), Kind{r.Text(), r.Text(), int(r.Uint()), r.Float32()}
	s.class, s.audited = classKey{r.Bool(), int8(r.Byte()), int8(r.Byte()), r.Byte(), r.Byte()}, r.Bool()
	s.blend = r.Bool()
	if s.blend && s.class.limit == 0 {
		s.sort = strangerBlend
	}
	s.missed, s.allowed, s.budget, s.unseen = r.Float64(), r.Float64(), r.Float64(), r.Float64()
}
