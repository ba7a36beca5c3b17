// Package filter parses and evaluates Milvus's boolean expressions over a row's
// key and attributes.
package filter

import (
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/schema"
)

// Expr is a parsed filter, bound to a schema. It is immutable. A nil *Expr
// matches every row.
type Expr struct{}

// Match reports whether a row passes.
func (e *Expr) Match(key schema.Key, attrs []byte) bool { return true }

// Keys reports whether only rows with certain keys can pass, and which, without
// repeats. If sufficient is true, every row with one of those keys passes.
func (e *Expr) Keys() (keys []schema.Key, limited, sufficient bool) { return nil, false, false }

// Encode writes e, nil too, so that it can be decoded without the schema.
func (e *Expr) Encode(w *codec.Writer) {}

// Decode reads what Encode wrote.
func Decode(r *codec.Reader) *Expr { return nil }
