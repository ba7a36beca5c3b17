package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// pair is a collection and its successor, as they are defined at one moment. It judges whether a row is a true copy.
type pair struct {
	g         *Gateway
	old, next side
	// onlyCopies says that the application does not use the successor yet, so its rows may be mended.
	onlyCopies bool
	// shared has the positions, in old and in next, of the fields with the same name and type.
	shared [][2]int
	// partitions maps the IDs of old's partitions to those of the same names in next.
	partitions map[int64]int64
	// repeatGuard goes with the writes of repeatDeletes.
	repeatGuard shardclient.Retry
}

// side is one collection of a pair.
type side struct {
	*catalog.Collection
	visible *filter.Expr
}

func (g *Gateway) pairOf(old, next catalog.ID) (*pair, error) {
	current := g.State.Catalog()
	if current.Get(old) == nil || current.Get(next) == nil || current.Closed(old) || current.Closed(next) {
		return nil, failure.NotFound.Errorf("%w", ErrDropped)
	}
	sideOf := func(def *catalog.Collection) side { return side{def, def.Visible(g.ExpiryTime(def))} }
	p := &pair{g: g, old: sideOf(current.Get(old)), next: sideOf(current.Get(next)), partitions: map[int64]int64{}}
	p.onlyCopies = current.OriginalOf(p.next.Collection) == p.old.Collection
	for i, f := range p.old.Schema.Attrs {
		if j := p.next.Schema.Attr(f.Name); j >= 0 && !f.Hidden() && sameType(&f, &p.next.Schema.Attrs[j]) {
			p.shared = append(p.shared, [2]int{i, j})
		}
	}
	if !p.old.Keyed() && !p.next.Keyed() && len(p.old.AllPartitions()) > 1 {
		for _, from := range p.old.AllPartitions() {
			if to, found := p.next.Partition(from.Name); found {
				p.partitions[from.ID] = to.ID
			}
		}
	}
	return p, nil
}

func sameType(a, b *schema.Field) bool { return a.Type == b.Type && a.Element == b.Element }

// shows reports whether there is a row, and clients can see it.
func (s side) shows(row *schema.Row) bool { return row != nil && s.visible.Match(row.Key, row.Attrs) }

// value returns a row's value in a field, or null if the position is negative.
func (s side) value(row *schema.Row, attr int) schema.Value {
	if attr < 0 {
		return schema.Value{}
	}
	return s.Schema.Attrs[attr].Filled(schema.Attr(row.Attrs, attr))
}

func (s side) field(row *schema.Row, name string) schema.Value {
	return s.value(row, s.Schema.Attr(name))
}

// likeness is how a key's row in the successor compares with its original.
type likeness int

const (
	alike    likeness = iota
	outdated          // The original lives, and its copy is missing or differs. Only the application can make the vector.
	surplus           // Only the copy lives.
	misdated          // The copy would expire at another time, since it was written later.
)

// compare takes nil for a row that does not exist.
func (p *pair) compare(original, copied *schema.Row) likeness {
	lives, shown := p.old.shows(original), p.next.shows(copied)
	switch {
	case !lives && !shown:
		return alike
	case !lives:
		return surplus
	case !shown || !p.sameFields(original, copied):
		return outdated
	case p.sharesAge() && p.old.field(original, schema.WrittenField).Int != p.next.field(copied, schema.WrittenField).Int:
		return misdated
	}
	return alike
}

// sharesAge reports whether a copy must keep its original's time of writing.
func (p *pair) sharesAge() bool {
	return p.onlyCopies && p.old.Properties.TTL.Seconds > 0 && p.next.Properties.TTL.Seconds > 0
}

// sameFields lets a copy that has its original's version change any other field but its expiry.
// Without a version, only the fields show whether a row is outdated.
func (p *pair) sameFields(original, copied *schema.Row) bool {
	partition, mapped := p.partitions[p.old.field(original, schema.PartitionField).Int]
	if len(p.partitions) > 0 && (!mapped || partition != p.next.field(copied, schema.PartitionField).Int) {
		return false
	}
	field := cmp.Or(p.next.Naming.VersionField, p.old.Naming.VersionField)
	version, known := p.old.version(original, field)
	if copiedVersion, alsoKnown := p.next.version(copied, field); known && alsoKnown {
		ends := p.old.Properties.TTL.Field
		return sameValue(version, copiedVersion) &&
			(ends != p.next.Properties.TTL.Field || sameValue(p.old.field(original, ends), p.next.field(copied, ends)))
	}
	return !slices.ContainsFunc(p.shared, func(attrs [2]int) bool {
		a, b := p.old.value(original, attrs[0]), p.next.value(copied, attrs[1])
		if attrs[0] == p.old.Schema.DynamicAttr() && !bytes.Equal(a.Bytes, b.Bytes) {
			// This leaves out each dynamic field that the other schema declares.
			a, b = p.next.Schema.WithDynamicFields(schema.Value{}, a), p.old.Schema.WithDynamicFields(schema.Value{}, b)
		}
		return !sameValue(a, b)
	})
}

// version returns a row's version, which may be a dynamic field, and whether it has such a field.
func (s side) version(row *schema.Row, name string) (_ schema.Value, known bool) {
	if attr := s.Schema.Attr(name); attr >= 0 || name == "" {
		return s.value(row, attr), attr >= 0
	}
	var members map[string]json.RawMessage
	_ = json.Unmarshal(s.field(row, schema.DynamicField).Bytes, &members) // A null has none.
	n, err := strconv.ParseInt(string(members[name]), 10, 64)
	return schema.Value{Type: schema.Int64, Int: n}, err == nil
}

// sameValue allows for a client that has spelt some JSON in another way.
func sameValue(a, b schema.Value) bool {
	if a.Type == b.Type && a.Int == b.Int && a.Float == b.Float && bytes.Equal(a.Bytes, b.Bytes) {
		return true
	}
	return (a.Type == schema.JSON || b.Type == schema.JSON) && reflect.DeepEqual(parsedJSON(a), parsedJSON(b))
}

// parsedJSON returns nil for both a null and an empty object, which are two ways to have no dynamic field.
func parsedJSON(v schema.Value) (parsed any) {
	decoder := json.NewDecoder(bytes.NewReader(v.Bytes))
	decoder.UseNumber()
	if !v.Null() && decoder.Decode(&parsed) != nil {
		return v.Bytes
	}
	if object, ok := parsed.(map[string]any); ok && len(object) == 0 {
		return nil
	}
	return withNumbers(parsed)
}

// withNumbers makes a float64 of each json.Number, except for the integers that none equals.
func withNumbers(parsed any) any {
	switch v := parsed.(type) {
	case map[string]any:
		for name, member := range v {
			v[name] = withNumbers(member)
		}
	case []any:
		for i, element := range v {
			v[i] = withNumbers(element)
		}
	case json.Number:
		if f, _ := v.Float64(); strings.ContainsAny(string(v), ".eE") || strconv.FormatFloat(f, 'f', 0, 64) == string(v) {
			return f
		}
	}
	return parsed
}

// withField returns a row of s with another value in one field, if s has that field.
func (s side) withField(row schema.Row, name string, v schema.Value) schema.Row {
	if attr := s.Schema.Attr(name); attr >= 0 {
		one := schema.Rows{Attrs: [][]byte{row.Attrs}}
		one.SetAttr(attr, v)
		row.Attrs = one.Attrs[0]
	}
	return row
}

// dated gives a copy the time from which its life counts.
func (p *pair) dated(copied schema.Row, original *schema.Row) schema.Row {
	if p.sharesAge() {
		return p.next.withField(copied, schema.WrittenField, p.old.field(original, schema.WrittenField))
	}
	one := schema.Rows{Keys: []schema.Key{copied.Key}, Attrs: [][]byte{copied.Attrs}}
	p.g.stamp(p.next.Collection, &one)
	copied.Attrs = one.Attrs[0]
	return copied
}
