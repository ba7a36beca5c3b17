package catalog

import (
	"cmp"
	"time"
)

// The audit log keeps its records for DefaultAuditRetention, unless an operator sets another time of at least MinAuditRetention.
const (
	DefaultAuditRetention = 90 * 24 * time.Hour
	MinAuditRetention     = MinHorizon
)

// AuditRetention returns how long the audit log keeps a record.
func (c *Catalog) AuditRetention() time.Duration {
	return cmp.Or(c.AuditRetentionSetting, DefaultAuditRetention)
}
