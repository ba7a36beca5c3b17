package workload

import "math"

// The fields of a marketplace's listing, as indexes in Fields.
const (
	Price    = iota // in cents, and unrelated to the vector
	Category        // follows from the vector
	Seller          // Zipf-popular, and unrelated to the vector
	Product         // shared by near-copies of one item
)

const (
	marketCategories = 50
	sellers          = 1000
	// Prices are spread evenly on a logarithmic scale between these.
	lowestPrice, highestPrice = 100, 1_000_000
)

// An item is what a vector describes.
type item struct{ category, product int64 }

// An inventory supplies a Market's vectors, either synthetic or read from files.
type inventory interface {
	Dim() int
	AppendRow(dst []float32, n uint64) []float32
	// item describes row n.
	item(n uint64) item
	// query draws a query vector, as asked when the catalogue has reached row newest.
	query(origin origin, r *random, newest uint64) ([]float32, item)
}

// An origin says what a query's vector looks like.
type origin int

const (
	likeAListing origin = iota // drawn as the listings are, but not one of them
	likeAProduct               // a near-copy of a product that is on sale
	vague                      // like no listing, as a few typed words are
)

// Kind is one kind of search in a marketplace's traffic.
type Kind struct {
	Name string
	// Share is its fraction of all searches.
	Share float64
	// K is how many rows it asks for.
	K int

	origin origin
	filter func(about item, r *random) Predicate
}

// Kinds is a marketplace's traffic. The shares add up to 1.
var Kinds = []Kind{
	{"similar", 0.11, 10, likeAListing, noFilter},
	{"one-per-seller", 0.03, 10, likeAListing, noFilter},
	{"one-per-product", 0.01, 10, likeAProduct, noFilter},
	{"similar-100", 0.05, 100, likeAListing, noFilter},
	{"category", 0.14, 10, likeAListing, ownCategory},
	{"categories-100", 0.10, 100, likeAListing, threeCategories},
	{"price-10%", 0.12, 10, likeAListing, priceRange(0.1)},
	{"price-10%-100", 0.05, 100, likeAListing, priceRange(0.1)},
	{"price-1%", 0.06, 10, likeAListing, priceRange(0.01)},
	{"category-and-price", 0.12, 10, likeAListing, categoryAndPrice},
	{"seller", 0.05, 10, likeAListing, oneSeller},
	{"other-product", 0.08, 10, likeAProduct, otherProduct},
	{"other-category", 0.04, 10, likeAListing, otherCategory},
	{"vague", 0.02, 10, vague, noFilter},
	{"vague-price-100", 0.02, 100, vague, priceLimit},
}

// Grouping says that a search wants only the best row for each value of a field.
type Grouping struct {
	Set   bool
	Field int
}

var groupings = map[string]Grouping{"one-per-seller": {true, Seller}, "one-per-product": {true, Product}}

// Grouping returns how the kind's searches are grouped.
func (k Kind) Grouping() Grouping { return groupings[k.Name] }

// SampleFilter returns one of the kind's filters. They differ only in their values.
func (k Kind) SampleFilter() Predicate { return k.filter(item{}, new(random)) }

func noFilter(item, *random) Predicate { return nil }

func ownCategory(about item, _ *random) Predicate { return Where(Category, Equal, about.category) }

func otherProduct(about item, _ *random) Predicate { return Where(Product, NotEqual, about.product) }

func otherCategory(about item, r *random) Predicate {
	return Where(Category, Equal, (about.category+1+int64(r.next()%(marketCategories-1)))%marketCategories)
}

func threeCategories(about item, r *random) Predicate {
	step := 1 + int64(r.next()%(marketCategories/2-1))
	return Where(Category, In, about.category, (about.category+step)%marketCategories, (about.category+2*step)%marketCategories)
}

// priceRange returns filters that the given share of the rows pass.
func priceRange(share float64) func(item, *random) Predicate {
	return func(_ item, r *random) Predicate {
		low := r.uniform() * (1 - share)
		return Between(Price, priceAt(low), priceAt(low+share))
	}
}

// priceLimit passes between a fifth and a half of the rows.
func priceLimit(_ item, r *random) Predicate {
	return Where(Price, Below, priceAt(0.2+0.3*r.uniform()))
}

func categoryAndPrice(about item, r *random) Predicate {
	return append(ownCategory(about, r), priceRange(0.25)(about, r)...)
}

func oneSeller(_ item, r *random) Predicate {
	return Where(Seller, Equal, int64(Zipf(r.uniform(), sellers)))
}

// priceAt returns the price that the given share of the rows lie below.
func priceAt(share float64) int64 {
	return int64(lowestPrice * math.Pow(highestPrice/lowestPrice, share))
}

// Market is a Source whose rows have Fields, and whose searches are of several Kinds.
type Market struct {
	inventory
	seed uint64
}

// Search is one search of a Market.
type Search struct {
	Kind   int // an index in Kinds
	Vector []float32
	Filter Predicate
}

// Fields returns the fields of row n.
func (m *Market) Fields(n uint64) Fields {
	r, about := newRandom(m.seed, forFields, n), m.item(n)
	return Fields{
		Price: priceAt(r.uniform()), Category: about.category,
		Seller: int64(Zipf(r.uniform(), sellers)), Product: about.product,
	}
}

// Search returns search n, as asked when the catalogue has reached row newest.
func (m *Market) Search(n, newest uint64) Search {
	r := newRandom(m.seed, forSearch, n)
	kind := 0
	for u := r.uniform(); kind < len(Kinds)-1 && u >= Kinds[kind].Share; kind++ {
		u -= Kinds[kind].Share
	}
	vector, about := m.query(Kinds[kind].origin, &r, newest)
	return Search{kind, vector, Kinds[kind].filter(about, &r)}
}

// AppendQuery implements Source.
func (m *Market) AppendQuery(dst []float32, n, newest uint64) []float32 {
	return append(dst, m.Search(n, newest).Vector...)
}
