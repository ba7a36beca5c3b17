package console

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// definition is a collection's schema and settings, in words.
type definition struct {
	Fields   []field  `json:"fields"`
	Settings []string `json:"settings"`
}

type field struct {
	Name  string   `json:"name"`
	Type  string   `json:"type"`
	Notes []string `json:"notes"`
}

func define(all *catalog.Catalog, def *catalog.Collection) (d definition) {
	s := &def.Schema
	add := func(name, kind string, notes map[string]bool) {
		for indexName, index := range def.Indexes {
			notes["index "+indexName] = index.Field == name
		}
		d.Fields = append(d.Fields, field{name, kind, thoseThatHold(notes)})
	}
	add(s.Key.Name, typeOf(&s.Key), map[string]bool{"primary key": true, "set by the server": s.AutoID})
	if !s.PlacedByKey() {
		add(s.Vector, fmt.Sprintf("%v (%d)", s.Precision, s.Dim), map[string]bool{"metric " + def.Metric.String(): true})
	}
	for _, f := range s.Attrs {
		if dynamic := f.Name == schema.DynamicField; !f.Hidden() {
			add(f.Name, typeOf(&f), map[string]bool{"holds the dynamic fields": dynamic, "nullable": f.Nullable && !dynamic && !f.Computed(), "BM25 of " + f.BM25Of: f.Computed()})
		}
	}
	ttl := def.Properties.TTL
	d.Settings = thoseThatHold(map[string]bool{
		"Every delete is a ban.":            def.Properties.DeletesAreBans,
		"It is released, so reads fail.":    def.Released,
		"Rows expire at " + ttl.Field + ".": ttl.Field != "",
		fmt.Sprintf("Rows expire %v after they are written.", time.Duration(ttl.Seconds)*time.Second): ttl.Seconds > 0,
		fmt.Sprintf("It has %d partitions.", len(def.Partitions)):                                     len(def.Partitions) > 1,
		"Takedowns are forwarded to " + all.NameOf(def.Naming.Successor) + ".":                        all.Get(def.Naming.Successor) != nil,
	})
	return d
}

func thoseThatHold(statements map[string]bool) []string {
	maps.DeleteFunc(statements, func(_ string, holds bool) bool { return !holds })
	return append([]string{}, slices.Sorted(maps.Keys(statements))...)
}

func typeOf(f *schema.Field) string {
	switch f.Type {
	case schema.String:
		return fmt.Sprintf("%v of up to %d bytes", f.Type, f.MaxLength)
	case schema.Dense:
		return fmt.Sprintf("%v (%d)", f.Precision, f.Dim)
	case schema.Binary:
		return fmt.Sprintf("%v (%d)", f.Type, f.Dim)
	case schema.Array:
		return fmt.Sprintf("%v of up to %d × %v", f.Type, f.MaxCapacity, f.Element)
	}
	return f.Type.String()
}
