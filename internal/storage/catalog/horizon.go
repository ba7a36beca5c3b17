package catalog

import (
	"cmp"
	"time"
)

const (
	// DefaultHorizon is far longer than any SDK goes on resending a call, and spans a week between backups.
	DefaultHorizon = 7 * 24 * time.Hour
	// MinHorizon is a few seals, and suits only tests.
	MinHorizon = 10 * time.Second
)

// Horizon returns how long the cluster remembers deletes and calls.
func (c *Catalog) Horizon() time.Duration { return cmp.Or(c.HorizonSetting, DefaultHorizon) }

// HorizonRaise says how far back the records reached when the horizon was raised.
type HorizonRaise struct {
	From      time.Duration `json:"From"`
	UnixMilli int64         `json:"UnixMilli"`
}

// SetHorizon changes the Horizon.
func (c *Catalog) SetHorizon(horizon time.Duration, now time.Time) {
	from := c.EffectiveHorizon(now)
	c.HorizonSetting, c.HorizonRaise = horizon, HorizonRaise{}
	if from < horizon {
		c.HorizonRaise = HorizonRaise{from, now.UnixMilli()}
	}
}

// EffectiveHorizon returns how far back the records are sure to reach. Raising
// the Horizon brings back nothing that has expired, so this follows it only as time passes.
func (c *Catalog) EffectiveHorizon(now time.Time) time.Duration {
	raise := c.HorizonRaise
	if raise.From == 0 {
		return c.Horizon()
	}
	elapsed := max(now.Sub(time.UnixMilli(raise.UnixMilli)), 0)
	return raise.From + min(elapsed, c.Horizon()-raise.From)
}
