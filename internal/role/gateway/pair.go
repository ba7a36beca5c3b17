package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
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
	// switched says that next has taken a name from old. Copies are since partial updates, so a version vouches for no other field.
	switched bool
	// fields names those that either collection declares, except for vectors.
	fields []string
	// vectors names the further vector fields whose values may be made from an original's. Each model
	// has its own, so only a stamp can show that a copy's are current, unless they are equal.
	vectors []string
	// defaults has what next stores in place of a null, by field.
	defaults map[string]schema.Value
	// shorterLife, unless nil, passes the rows of next that its TTL has yet to expire. That TTL is shorter than old's.
	shorterLife *filter.Expr
	// partitions maps the IDs of old's partitions to those of the same names in next.
	partitions map[int64]int64
}

// side is one collection of a pair.
type side struct {
	*catalog.Collection
	visible *filter.Expr
	added   map[string]int // the positions of the fields that it gained after its creation
}

func sideOf(def *catalog.Collection, now time.Time) side {
	s := side{def, def.Visible(now), map[string]int{}}
	for i, f := range def.Schema.Attrs {
		if def.WasAdded(f.Name) {
			s.added[f.Name] = i
		}
	}
	return s
}

func (g *Gateway) pairOf(old, next catalog.ID) (*pair, error) {
	current := g.State.Catalog()
	if current.Get(old) == nil || current.Get(next) == nil || current.Closed(old) || current.Closed(next) {
		return nil, failure.NotFound.Errorf("%w", ErrDropped)
	}
	present := func(id catalog.ID) side { return sideOf(current.Get(id), g.ExpiryTime(current.Get(id))) }
	defaults, err := g.Defaults(current.Get(next))
	if err != nil {
		return nil, err
	}
	p := &pair{g: g, old: present(old), next: present(next), defaults: defaults, partitions: map[int64]int64{}}
	p.onlyCopies = current.OriginalOf(p.next.Collection) == p.old.Collection
	p.switched = current.LastSwitch(p.old.Collection, p.next.Collection).Version != 0
	for _, f := range slices.Concat(p.old.Schema.Attrs, p.next.Schema.Attrs) {
		if !f.Hidden() && f.Name != schema.DynamicField && !slices.Contains(p.fields, f.Name) {
			p.fields = append(p.fields, f.Name)
		}
	}
	p.fields = slices.DeleteFunc(p.fields, func(name string) bool { return p.old.hasVector(name) || p.next.hasVector(name) })
	p.vectors = copiedVectors(p.old, p.next)
	if p.sharesAge() && p.old.Properties.TTL.Relaxes(p.next.Properties.TTL) {
		p.shorterLife = p.next.WithinTTL(g.ExpiryTime(p.next.Collection))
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

// hasVector reports whether a name is that of a further vector field, or of a BM25 function's output.
func (s side) hasVector(name string) bool {
	attr := s.Schema.Attr(name)
	return attr >= 0 && s.Schema.Attrs[attr].Type.IsVector()
}

// copiedVectors returns the further vector fields that both sides have. It adds the others if each side has some, since one may replace another.
func copiedVectors(old, next side) (shared []string) {
	var own [2][]string
	for i, s := range []side{old, next} {
		for _, f := range s.Schema.Attrs {
			switch {
			case !f.Type.IsVector() || f.Computed() || slices.Contains(shared, f.Name):
			case old.hasVector(f.Name) && next.hasVector(f.Name):
				shared = append(shared, f.Name)
			default:
				own[i] = append(own[i], f.Name)
			}
		}
	}
	if len(own[0]) == 0 || len(own[1]) == 0 {
		return shared
	}
	return slices.Concat(shared, own[0], own[1])
}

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

// livesFrom returns the time from which a TTL counts a row's age.
func (s side) livesFrom(row *schema.Row) schema.Value {
	return schema.Value{Type: schema.Int64, Int: s.AgedFrom(s.field(row, schema.WrittenField).Int)}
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
	case !shown && (!lives || p.tooOld(original)):
		return alike
	case !lives:
		return surplus
	case !shown || !p.sameFields(original, copied):
		return outdated
	case p.sharesAge() && p.old.livesFrom(original).Int != p.next.field(copied, schema.WrittenField).Int:
		return misdated
	}
	return alike
}

// sharesAge reports whether a copy must keep its original's time of writing.
func (p *pair) sharesAge() bool {
	return p.onlyCopies && p.old.Properties.TTL.Seconds > 0 && p.next.Properties.TTL.Seconds > 0
}

// tooOld reports whether the successor's TTL would have expired any copy of a row.
func (p *pair) tooOld(original *schema.Row) bool {
	return p.shorterLife != nil && !p.shorterLife.Match(original.Key, p.dated(schema.Row{}, original).Attrs)
}

// versionField returns the field that the conditions of copies between these two collections have named, if any has had one.
func (p *pair) versionField() string {
	if p.next.Naming.Successor == p.old.ID { // This may be a switch back.
		return cmp.Or(p.next.Naming.VersionField, p.old.Naming.VersionField)
	}
	return p.next.Naming.VersionField
}

// sameFields compares two rows' partitions and versions, and every other value that nothing vouches for.
func (p *pair) sameFields(original, copied *schema.Row) bool {
	partition, mapped := p.partitions[p.old.field(original, schema.PartitionField).Int]
	if len(p.partitions) > 0 && (!mapped || partition != p.next.field(copied, schema.PartitionField).Int) {
		return false
	}
	version, known := p.old.version(original, p.versionField())
	copiedVersion, alsoKnown := p.next.version(copied, p.versionField())
	if known && alsoKnown && !sameValue(version, copiedVersion) {
		return false
	}
	if p.hasStamps() {
		return p.sameValues(original, copied, p.leewayByStamps(original, copied))
	}
	// Below compat.Stamped, only a version can vouch for a copy.
	return p.sameValues(original, copied, func(name string) leeway {
		if known && alsoKnown && !p.switched && !p.next.mayPredate(copied, name) {
			return anyValue
		}
		return ownValue
	})
}

// leeway is how far a copy's value in a field may differ from its original's.
type leeway int

const (
	noLeeway leeway = iota // A missing dynamic field counts as null.
	ownValue               // The application may have filled or left out a field that only one row has, or converted its value.
	anyValue               // It may have changed the value on purpose.
)

// sameValues compares the values that two rows have under each name. The dynamic fields
// that neither schema declares go by schema.DynamicField. A copy may never change its expiry.
func (p *pair) sameValues(original, copied *schema.Row, leewayOf func(name string) leeway) bool {
	for _, name := range p.fields {
		allowed := leewayOf(name)
		if name == p.old.Properties.TTL.Field && name == p.next.Properties.TTL.Field {
			allowed = min(allowed, ownValue)
		}
		if allowed != anyValue && !p.sameField(original, copied, name, allowed) {
			return false
		}
	}
	for _, name := range p.vectors {
		if leewayOf(name) == noLeeway && !p.sameVector(original, copied, name) {
			return false
		}
	}
	a, b := p.old.field(original, schema.DynamicField), p.next.field(copied, schema.DynamicField)
	if leewayOf(schema.DynamicField) == anyValue || !p.old.Schema.Dynamic || !p.next.Schema.Dynamic || bytes.Equal(a.Bytes, b.Bytes) {
		return true
	}
	// This leaves out each dynamic field that the other schema declares.
	return sameValue(p.next.Schema.WithDynamicFields(schema.Value{}, a), p.old.Schema.WithDynamicFields(schema.Value{}, b))
}

func (p *pair) sameVector(original, copied *schema.Row, name string) bool {
	return sameValue(p.old.field(original, name), p.next.field(copied, name))
}

// sameField also returns true if a collection can have no such field.
func (p *pair) sameField(original, copied *schema.Row, name string, allowed leeway) bool {
	was, from := p.old.named(original, name)
	is, to := p.next.named(copied, name)
	switch {
	case from == nil:
		return allowed == ownValue || !p.old.Schema.Dynamic || p.isUnset(name, is)
	case to == nil:
		return allowed == ownValue || !p.next.Schema.Dynamic || was.Null()
	case was.Null() && !to.Nullable && from.Type != to.Type && allowed == ownValue:
		return true
	case was.Null() && name != p.next.Properties.TTL.Field && p.isUnset(name, is): // A default expiry would end a row that had none.
		return true
	}
	forth, converts := to.Convert(was, from)
	if !converts {
		return allowed == ownValue && !p.next.mayPredate(copied, name)
	}
	if sameValue(to.Filled(forth), is) {
		return true
	}
	back, convertsBack := from.Convert(is, to) // A client may have read a Float with more digits, or fewer.
	return convertsBack && sameValue(was, back)
}

// isUnset reports whether a value is what the successor has in a field that a write leaves out.
func (p *pair) isUnset(name string, v schema.Value) bool {
	return v.Null() || sameValue(v, p.defaults[name])
}

// mayPredate reports whether a row may have been written before s declared a field.
func (s side) mayPredate(row *schema.Row, name string) bool {
	attr, added := s.added[name]
	return added && schema.Attr(row.Attrs, attr).Null()
}

// named returns a row's value in a declared or dynamic field, and that field, which is nil if the row has none.
func (s side) named(row *schema.Row, name string) (schema.Value, *schema.Field) {
	if attr := s.Schema.Attr(name); attr >= 0 {
		return s.value(row, attr), &s.Schema.Attrs[attr]
	}
	text, dynamic := s.dynamicField(row, name), &schema.Field{Type: schema.JSON, Nullable: true}
	switch string(text) {
	case "":
		return schema.Value{}, nil
	case "null":
		return schema.Value{}, dynamic
	}
	return schema.Value{Type: schema.JSON, Bytes: text}, dynamic
}

// dynamicField returns the JSON of one of a row's dynamic fields, or nil.
func (s side) dynamicField(row *schema.Row, name string) []byte {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(s.field(row, schema.DynamicField).Bytes, &members) // A null has none.
	return members[name]
}

// version returns a row's version, which may be a dynamic field, and whether it has such a field.
func (s side) version(row *schema.Row, name string) (_ schema.Value, known bool) {
	if attr := s.Schema.Attr(name); attr >= 0 || name == "" {
		return s.value(row, attr), attr >= 0
	}
	n, err := strconv.ParseInt(string(s.dynamicField(row, name)), 10, 64)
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
		row.Attrs = schema.WithAttr(row.Attrs, attr, v)
	}
	return row
}

// dated gives a copy the time from which its life counts.
func (p *pair) dated(copied schema.Row, original *schema.Row) schema.Row {
	if p.sharesAge() {
		return p.next.withField(copied, schema.WrittenField, p.old.livesFrom(original))
	}
	one := schema.Rows{Keys: []schema.Key{copied.Key}, Attrs: [][]byte{copied.Attrs}}
	p.g.date(p.next.Collection, &one)
	copied.Attrs = one.Attrs[0]
	return copied
}
