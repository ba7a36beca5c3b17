package schema

import "strconv"

// Convert returns what stands for k in a collection with another type of key. An integer and its plain decimal text stand for each other.
func (k Key) Convert(from, to Type) (_ Key, exists bool) {
	switch {
	case from == to:
		return k, true
	case to == String:
		return Key{Str: strconv.FormatInt(k.Int, 10)}, true
	}
	n, err := strconv.ParseInt(k.Str, 10, 64)
	return Key{Int: n}, err == nil && strconv.FormatInt(n, 10) == k.Str
}

// OfOtherType converts k from its own type to the other.
func (k Key) OfOtherType(own Type) (_ Key, exists bool) {
	if own == String {
		return k.Convert(own, Int64)
	}
	return k.Convert(own, String)
}
