package catalog

// Unit is what a quota, or a record of use, counts. Its values are sent between gateways.
type Unit int

// The units. DeletedKeys has no quota, since nothing may refuse a takedown.
const (
	SearchedVectors Unit = iota
	Queries
	InsertedBytes
	DeletedKeys
	Units // their number
)

func (u Unit) String() string {
	return [...]string{"searched vectors", "queries", "inserted bytes", "deleted keys"}[u]
}

// Quota limits what a user, or all callers of a collection, may ask of the whole cluster in a second.
// Zero means no limit. It needs compat.Retained.
type Quota struct {
	SearchedVectors float64 `json:"SearchedVectors,omitempty"`
	Queries         float64 `json:"Queries,omitempty"`
	InsertedBytes   float64 `json:"InsertedBytes,omitempty"`
}

// Rate returns the limit on a unit, or zero.
func (q Quota) Rate(u Unit) float64 {
	return [Units]float64{SearchedVectors: q.SearchedVectors, Queries: q.Queries, InsertedBytes: q.InsertedBytes}[u]
}
