// Package workload makes the vectors that tests and benchmarks insert and
// search for: a synthetic catalogue as hard as real embeddings, or a data set
// read from a file. A Market adds scalar fields, and filtered searches of several kinds.
//
// Invariant: a vector is a pure function of the seed and its number, so nobody
// stores a catalogue in order to check answers against it. (Processors with
// different SIMD widths may round the last bit differently.)
package workload

// Source is an endless catalogue and the queries that buyers put to it. It is
// safe for concurrent use.
type Source interface {
	// Dim returns the length of every vector.
	Dim() int
	// AppendRow appends the vector of row n to dst.
	AppendRow(dst []float32, n uint64) []float32
	// AppendQuery appends query n to dst, as asked when the catalogue has
	// reached row newest. Some topics are far more popular than others, but
	// no two queries are equal, so a result cache has nothing to answer.
	AppendQuery(dst []float32, n, newest uint64) []float32
}
