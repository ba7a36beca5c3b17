package workload

import "slices"

// Fields holds the scalar fields of one row.
type Fields [4]int64

// Operator says how a Condition compares a field with its values.
type Operator uint8

// The operators. In takes any number of values, and the others take one.
const (
	Equal Operator = iota
	NotEqual
	AtLeast
	Below
	In
)

// Condition tests one field, which it names by its index in Fields.
type Condition struct {
	Field    int
	Operator Operator
	Values   []int64
}

// Predicate is a search's filter. A row must meet all of its conditions, so an
// empty Predicate matches every row.
type Predicate []Condition

// Where returns a Predicate of one condition.
func Where(field int, operator Operator, values ...int64) Predicate {
	return Predicate{{field, operator, values}}
}

// Between returns a Predicate that matches low <= field < high.
func Between(field int, low, high int64) Predicate {
	return append(Where(field, AtLeast, low), Where(field, Below, high)...)
}

// Match reports whether a row with these fields passes.
func (p Predicate) Match(fields Fields) bool {
	for _, c := range p {
		if !c.match(fields[c.Field]) {
			return false
		}
	}
	return true
}

func (c Condition) match(value int64) bool {
	switch c.Operator {
	case NotEqual:
		return value != c.Values[0]
	case AtLeast:
		return value >= c.Values[0]
	case Below:
		return value < c.Values[0]
	}
	return slices.Contains(c.Values, value)
}
