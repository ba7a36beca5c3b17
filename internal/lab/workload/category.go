package workload

// Categorised is a Source that knows what kind of thing each vector describes. A
// category is an interval of [0, 1), as long as its share of the rows.
type Categorised interface {
	// RowCategory returns a point in the category of row n.
	RowCategory(n uint64) float64
	// QueryCategory returns a point in the category that query n is about.
	QueryCategory(n uint64) float64
}

// RowCategory implements Categorised.
func (s *Synthetic) RowCategory(n uint64) float64 {
	r := newRandom(s.config.Seed, forRow, n)
	return r.uniform()
}

// QueryCategory implements Categorised.
func (s *Synthetic) QueryCategory(n uint64) float64 {
	r := newRandom(s.config.Seed, forQuery, n)
	topic := s.topic(&r)
	topic.uniform() // its lag
	return topic.uniform()
}
