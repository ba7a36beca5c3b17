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
