package workload

const (
	// copyShare of the listings are near-copies of a product, which has about
	// copiesPerProduct of them. The rest are one-off items.
	copyShare, copiesPerProduct = 0.5, 100
	// copyNoise is the deviation of a copy from its product in each dimension. The
	// deviation of a dimension over the whole catalogue is about 1.
	copyNoise = 0.05
	// A vague query is the mean of vagueItems unrelated items, plus noise that takes
	// it out of the few latent dimensions in which the listings lie.
	vagueItems, vagueNoise = 3, 0.3
)

// syntheticInventory adds products with near-copies to a Synthetic catalogue.
type syntheticInventory struct {
	*Synthetic
	// products is how many are being listed at any time. As with the categories,
	// each gives way to a new one once every Drift rows, so that churn does not pile
	// ever more copies on the same products.
	products uint64
}

// NewMarket returns a synthetic marketplace. A product has about 100 copies among
// config.Drift rows, so that should be the size of the catalogue.
func NewMarket(config Config) *Market {
	products := max(1, uint64(float64(config.Drift)*copyShare/copiesPerProduct))
	return &Market{syntheticInventory{New(config), products}, config.Seed}
}

// A design is what a listing's vector is made from, apart from a copy's own noise.
type design struct {
	random  random
	born    uint64 // the row as of which its category is placed
	product int64  // even for a product with copies, and odd for a one-off item
}

// productAt draws one of the products that are being listed as of row n.
func (s syntheticInventory) productAt(r *random, n uint64) design {
	id, born := r.next()%s.products, uint64(0)
	drift := s.config.Drift
	if drift > 0 && n >= drift {
		schedule := newRandom(s.config.Seed, forProductSchedule, id)
		phase := schedule.next() % drift
		generation := (n - phase) / drift
		if generation > 0 {
			id, born = id+generation*s.products, phase+generation*drift
		}
	}
	return design{newRandom(s.config.Seed, forProduct, id), born, int64(2 * id)}
}

// designOf returns the design of row n, and the randomness for its noise.
func (s syntheticInventory) designOf(n uint64) (design, random) {
	r := newRandom(s.config.Seed, forCopy, n)
	d := design{newRandom(s.config.Seed, forRow, n), n, int64(2*n + 1)}
	if r.uniform() < copyShare {
		d = s.productAt(&r, n)
	}
	return d, r
}

func (s syntheticInventory) appendListing(dst []float32, d design, noise *random) []float32 {
	dst = s.appendItem(dst, d.random, d.born)
	noise.addNormal(dst[len(dst)-s.Dim():], copyNoise)
	return dst
}

// categoryAt returns the marketplace category of the cluster that u picks. Each
// has 40 clusters, and about 2% of the rows.
func (s syntheticInventory) categoryAt(u float64) int64 {
	return int64(s.category(u) % marketCategories)
}

func (s syntheticInventory) describe(d design) item {
	return item{s.categoryAt(d.random.uniform()), d.product}
}

func (s syntheticInventory) AppendRow(dst []float32, n uint64) []float32 {
	d, noise := s.designOf(n)
	return s.appendListing(dst, d, &noise)
}

func (s syntheticInventory) item(n uint64) item {
	d, _ := s.designOf(n)
	return s.describe(d)
}

func (s syntheticInventory) query(origin origin, r *random, newest uint64) ([]float32, item) {
	if origin == vague {
		v := make([]float32, s.Dim())
		for range vagueItems {
			for i, x := range s.appendItem(nil, random(r.next()), newest) {
				v[i] += x / vagueItems
			}
		}
		r.addNormal(v, vagueNoise)
		return v, item{}
	}
	if origin == likeAProduct || r.uniform() < copyShare {
		age := min(newest, uint64(r.uniform()*float64(s.config.Drift)))
		d := s.productAt(r, newest-age)
		return s.appendListing(nil, d, r), s.describe(d)
	}
	n := r.next()
	return s.AppendQuery(nil, n, newest), item{category: s.categoryAt(s.QueryCategory(n))}
}
