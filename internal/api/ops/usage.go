package ops

import (
	"cmp"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// maxUsageRows bounds a gateway's pairs of a caller and a collection. Further ones are counted together, as overflowRow.
	maxUsageRows = 256
	// A row that has been idle for usageLife leaves the metrics, and makes room.
	usageLife = 10 * time.Minute
)

// No caller or collection has parentheses in its name.
var overflowRow = usageKey{"(others)", "(others)"}

const anonymous = "(anybody)"

// Usage counts what each caller uses of each collection. It is a prometheus.Collector.
type Usage struct {
	directory Directory

	mu   sync.Mutex // guards rows, and all in them
	rows map[usageKey]*usageRow
}

type usageKey struct{ caller, collection string }

type usageRow struct {
	used, refused [catalog.Units]int64
	id            catalog.ID // zero in overflowRow
	last          time.Time
}

func (u *Usage) count(c *Call, def *catalog.Collection, unit catalog.Unit, used, refused int) {
	key, id := usageKey{cmp.Or(c.Principal.Name, anonymous), def.RecordName()}, def.ID
	u.mu.Lock()
	defer u.mu.Unlock()
	row := u.rows[key]
	if row == nil && len(u.rows) >= maxUsageRows {
		key, id, row = overflowRow, 0, u.rows[overflowRow]
	}
	if row == nil {
		row = &usageRow{}
		u.rows[key] = row
	}
	row.used[unit] += int64(used)
	row.refused[unit] += int64(refused)
	row.id, row.last = id, c.Opened
}

var (
	usageLabels = []string{"caller", "collection", "unit"}
	usedDesc    = prometheus.NewDesc("tidewater_api_used_total", "What callers have asked of collections, and were not refused by a quota.", usageLabels, nil)
	refusedDesc = prometheus.NewDesc("tidewater_api_quota_refusals_total", "Calls refused for a quota, or for their caller's share.", usageLabels, nil)
)

// Describe implements prometheus.Collector.
func (u *Usage) Describe(out chan<- *prometheus.Desc) {
	out <- usedDesc
	out <- refusedDesc
}

// Collect implements prometheus.Collector.
func (u *Usage) Collect(out chan<- prometheus.Metric) {
	for key, row := range u.sweep() {
		for unit := range catalog.Units {
			if row.used[unit]+row.refused[unit] > 0 {
				out <- prometheus.MustNewConstMetric(usedDesc, prometheus.CounterValue, float64(row.used[unit]), key.caller, key.collection, unit.String())
				out <- prometheus.MustNewConstMetric(refusedDesc, prometheus.CounterValue, float64(row.refused[unit]), key.caller, key.collection, unit.String())
			}
		}
	}
}

// sweep forgets the rows that are idle or whose collections are gone, and returns a copy of the rest.
func (u *Usage) sweep() map[usageKey]usageRow {
	u.mu.Lock()
	defer u.mu.Unlock()
	rows, current := make(map[usageKey]usageRow, len(u.rows)), u.directory.CachedCatalog()
	for key, row := range u.rows {
		if time.Since(row.last) > usageLife || row.id != 0 && current.Get(row.id) == nil {
			delete(u.rows, key)
		} else {
			rows[key] = *row
		}
	}
	return rows
}
