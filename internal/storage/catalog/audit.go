package catalog

import (
	"cmp"
	"maps"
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

// AuditedSince returns the time from which the audit log has every record.
func (c *Catalog) AuditedSince(now time.Time) time.Time {
	retained := now.Add(-c.AuditRetention()).UTC()
	if c.AuditFloor.After(retained) {
		return c.AuditFloor
	}
	return retained
}

// SetAuditRetention changes the retention. A longer one brings back nothing that has expired.
func (c *Catalog) SetAuditRetention(retention time.Duration, now time.Time) {
	c.AuditFloor, c.AuditRetentionSetting = c.AuditedSince(now), retention
}

// NoteDropCause adds to the DropCauses of a definition that is being altered.
func (c *Collection) NoteDropCause(partition int64, cause string) {
	causes := map[int64]string{partition: cause}
	maps.Copy(causes, c.DropCauses)
	c.DropCauses = causes
}

// importsOutline returns the fewest imports that have the same BulkImportBase.
func (c *Collection) importsOutline() []Import {
	if base := c.BulkImportBase(); base != 0 {
		return []Import{{State: ImportCompleted, Base: base}}
	}
	return nil
}
